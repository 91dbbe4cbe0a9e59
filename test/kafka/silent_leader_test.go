package kafka_test

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kgo"

	"pacelog/internal/expectedtest"
	"pacelog/internal/ids"
	"pacelog/test/testcluster"
)

// Without the proxy, nothing closes a connection to a silent node, and the client waits for its own timeout.
func TestProducerLeavesASilentLeaderWithoutTheProxy(t *testing.T) {
	t.Parallel()
	const maxFailoverTime = 5 * time.Second
	cluster := testcluster.Start(t, testcluster.Options{})
	cluster.MustRun("", "topic", "create", "events", "--policy", "delete", "--groups", "1")
	client := cluster.NewKafkaClient(kgo.DefaultProduceTopic("events"))
	require.NoError(t, client.ProduceSync(newContext(t), kgo.StringRecord("first")).FirstErr())
	leader, _, err := client.PartitionLeader("events", 0)
	require.NoError(t, err)
	cluster.Pause(ids.Node(leader))
	defer cluster.Resume(ids.Node(leader))

	results := make(chan error, 1)
	client.Produce(newContext(t), kgo.StringRecord("second"), func(_ *kgo.Record, err error) { results <- err })
	select {
	case err = <-results:
	case <-time.After(maxFailoverTime):
		err = errors.New("the producer still waits for the silent node")
	}
	expectedtest.RequireFailure(t, err, "still waits for the silent node")
}

package test

import (
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kgo"

	"pacelog/internal/api"
	"pacelog/test/testcluster"
)

func TestTopicSettingRefusesKeyLookups(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{})
	cluster.CreateTopic(api.CreateTopicRequest{Name: "shipments", GroupCount: 1})
	record := &kgo.Record{Topic: "shipments", Key: []byte("a"), Value: []byte("first")}
	require.NoError(t, cluster.NewKafkaClient().ProduceSync(t.Context(), record).FirstErr())

	cluster.MustRun("", "topic", "alter", "shipments", "--set", "key.lookup.enable=false")
	requireCommandError(t, cluster.Run("", "get", "shipments", "a"), `topic "shipments" has key.lookup.enable=false`)
	cluster.MustRun("", "topic", "alter", "shipments", "--unset", "key.lookup.enable")
	require.Equal(t, "first\n", cluster.MustRun("", "get", "shipments", "a"))
}

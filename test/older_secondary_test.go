package test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kgo"

	"pacelog/internal/api"
	"pacelog/test/testcluster"
)

// The older secondary has the segments with the value, and neither the tombstone nor the result of its purge.
func TestRecoveryWithAnOlderSecondaryReturnsNoDeletedKey(t *testing.T) {
	if testing.Short() {
		t.Skip("waits for compactions, and recovers a cluster")
	}
	t.Parallel()
	const groupCount = 4
	c := testcluster.Start(t, testcluster.Options{NodeCount: 1})
	secondary, snapshot := t.TempDir(), t.TempDir()
	c.Kill(1)
	c.GetNode(1).Arguments = []string{"--data-dir", secondary}
	c.Restart(1)
	c.WaitUntilHealthy()
	c.CreateTopic(api.CreateTopicRequest{Name: "keys", GroupCount: groupCount, ReplicaCount: 1, Config: map[string]string{
		"cleanup.policy": "compact", "delete.retention.ms": "0", "max.compaction.lag.ms": "4000",
	}})
	client := c.NewKafkaClient(kgo.DefaultProduceTopic("keys"), kgo.RecordPartitioner(kgo.ManualPartitioner()))
	produceToAll := func(key string, value []byte) {
		for partition := range int32(groupCount) {
			require.NoError(t, client.ProduceSync(t.Context(), &kgo.Record{Partition: partition, Key: []byte(key), Value: value}).FirstErr())
		}
	}
	produceToAll("deleted", []byte("old"))
	produceToAll("kept", []byte("replaced"))
	produceToAll("kept", []byte("live"))
	c.WaitUntil("the segments are compacted", func(context.Context) error {
		if strings.Contains(c.MustRun("", "consume", "keys"), "replaced") {
			return errors.New("a replaced value is served")
		}
		return nil
	})
	c.Terminate(1)
	segments, err := filepath.Glob(secondary + "/data-*/groups/*/*.seg")
	require.NoError(t, err)
	require.NotEmpty(t, segments)
	require.NoError(t, os.CopyFS(snapshot, os.DirFS(secondary)))
	c.Restart(1)
	produceToAll("deleted", nil)
	produceToAll("last", []byte("live"))
	waitForOutput(c, strings.Repeat("live\n", 2*groupCount), "consume", "keys")
	produceToAll("later", []byte("live"))
	c.Terminate(1)
	require.NoError(t, errors.Join(os.RemoveAll(secondary), os.CopyFS(secondary, os.DirFS(snapshot))))
	c.Restart(1)
	recoverWithLoss(c, "metadata")
	for partition := range groupCount {
		recoverWithLoss(c, fmt.Sprint("keys:", partition))
	}
	output := c.MustRun("", "consume", "keys")
	require.Contains(t, output, "live")
	require.NotContains(t, output, "old")
}

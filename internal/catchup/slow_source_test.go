package catchup

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// checkLargeBatchBackfill has two receivers fetch from a source whose disk serves one read at a time, at bytesPerSecond.
// It allows twice the time of reading the log once for each receiver.
func checkLargeBatchBackfill(t *testing.T, bytesPerSecond int) error {
	const batchBytes, batchCount = 4 << 20, 3
	cluster, log := newTestCluster(t, 3, Options{DisablePacing: true}), buildLog(testGroup, batchCount, batchBytes, batchCount)
	source, receivers := cluster.nodes[leaderID], []*testNode{cluster.receiver, cluster.nodes[followerID]}
	diskQueue := link{bytesPerSecond: float64(bytesPerSecond)}
	source.loop.GetDoneDelay = func() time.Duration { return diskQueue.enqueueBytes(cluster.clock.Now(), batchBytes) }
	source.openReplica(testGroup, batchCount).writeBatches(log)
	for _, node := range receivers {
		node.openReplica(testGroup, batchCount)
		node.engine.AddGroup(testGroup)
	}
	timeout := 2 * time.Duration(len(receivers)*batchCount*batchBytes) * time.Second / time.Duration(bytesPerSecond)
	if !cluster.clock.RunUntil(func() bool { return !receivers[0].engine.IsReceiving() && !receivers[1].engine.IsReceiving() }, timeout) {
		return fmt.Errorf("the backfill is unfinished after %v, with %d and %d bytes received", timeout,
			receivers[0].engine.GetStatus().ReceivedBytes, receivers[1].engine.GetStatus().ReceivedBytes)
	}
	return nil
}

func TestBackfillOfLargeBatchesFromASlowDiskDoesNotStall(t *testing.T) {
	require.NoError(t, checkLargeBatchBackfill(t, 1_500_000))
	require.NoError(t, checkLargeBatchBackfill(t, 300_000))
	require.NoError(t, checkLargeBatchBackfill(t, 100_000))
}

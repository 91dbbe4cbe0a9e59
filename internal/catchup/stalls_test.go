package catchup

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/storage/segment"
)

func TestRangeWithoutASourceBlocksNoLaterBackfill(t *testing.T) {
	cluster, log := newTestCluster(t, 3, Options{}), buildLog(testGroup, 500, recordBytes, 500)
	cluster.logs[testGroup] = log
	for _, node := range cluster.nodes {
		if replica := node.openReplica(testGroup, int64(len(log))); node != cluster.receiver {
			replica.writeBatches(slices.Concat(log[:100], log[200:300], log[400:]))
		}
	}
	cluster.receiver.engine.AddGroup(testGroup)
	cluster.clock.RunFor(20 * time.Second)
	require.Equal(t, []segment.Range{{Start: 100, End: 200}, {Start: 300, End: 400}}, cluster.receiver.replicas[testGroup].GetGaps())
	require.Equal(t, NoOfferDecision, cluster.receiver.engine.GetProgress(testGroup).Decision)

	cluster.nodes[leaderID].replicas[testGroup].writeBatches(log)
	cluster.runUntilIdle()
	cluster.requireComplete()
}

func TestChunksOfTimedOutStreamsCountAgainstTheCap(t *testing.T) {
	checkCapOnSlowLink(t, 4*mebibyte)
	checkCapOnSlowLink(t, mebibyte)
}

// checkCapOnSlowLink transfers blocks of nearly capBytes, each of which takes 3 s.
func checkCapOnSlowLink(t *testing.T, capBytes int64) {
	cluster := newTestCluster(t, 5, Options{})
	cluster.receiver.engine.SetMaxInflightBytes(capBytes)
	ingress := &cluster.receiver.ingress
	ingress.bytesPerSecond = float64(capBytes) / 3
	replica := cluster.addLog(testGroup, buildLog(testGroup, 3, int(capBytes)*19/20, 3))
	require.True(t, cluster.clock.RunUntil(func() bool {
		require.Less(t, (ingress.idleTime-cluster.clock.Now()).Seconds()*ingress.bytesPerSecond, float64(capBytes))
		return len(replica.GetGaps()) == 0
	}, 2*time.Minute))
}

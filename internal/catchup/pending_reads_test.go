package catchup

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// newClusterWithReadDelay has one source. It is unpaced, because no WAL write releases overdue reads from the window.
func newClusterWithReadDelay(t *testing.T, delay time.Duration) (*testCluster, *testNode) {
	cluster := newTestCluster(t, 2, Options{DisablePacing: true})
	cluster.nodes[leaderID].jobTime = delay
	cluster.addGroup(testGroup, mebibyte)
	return cluster, cluster.nodes[leaderID]
}

func TestHungReadIsRepeatedWithBackoff(t *testing.T) {
	const hangDuration = 3 * time.Minute // the abandoned requests stay below the cap of the receiver
	cluster, source := newClusterWithReadDelay(t, hangDuration)
	source.loop.GetDoneDelay = func() time.Duration { return max(0, hangDuration-cluster.clock.Now()) }
	cluster.clock.RunFor(hangDuration - time.Second)
	require.Equal(t, 2, source.replicas[testGroup].acquiredCount, "pending reads")
	require.True(t, cluster.clock.RunUntil(func() bool { return !cluster.receiver.engine.IsReceiving() }, 3*time.Second))
	cluster.requireComplete()
	require.Empty(t, source.engine.sender.pendingReads)
}

func TestBackfillFinishesWhileAnEarlierReadIsHung(t *testing.T) {
	cluster, source := newClusterWithReadDelay(t, time.Hour)
	cluster.clock.RunFor(10 * time.Second)
	source.jobTime = 0
	otherReplica := cluster.addGroup(testGroup+1, mebibyte)
	require.True(t, cluster.clock.RunUntil(func() bool { return len(otherReplica.GetGaps()) == 0 }, time.Second))
	require.True(t, cluster.clock.RunUntil(func() bool { return !cluster.receiver.engine.IsReceiving() }, time.Minute))
	cluster.requireComplete()
}

func TestSlowReadsServeTwoReceiversOfTheSameRange(t *testing.T) {
	for delay := 2 * time.Second; delay < minStreamTimeout<<maxTimeoutDoublings; delay += time.Second {
		cluster, log := newTestCluster(t, 3, Options{DisablePacing: true}), buildLog(testGroup, 10, recordBytes, 10)
		source, follower := cluster.nodes[leaderID], cluster.nodes[followerID]
		source.jobTime = delay
		source.openReplica(testGroup, int64(len(log))).writeBatches(log)
		for _, node := range []*testNode{cluster.receiver, follower} {
			node.openReplica(testGroup, int64(len(log)))
			node.engine.AddGroup(testGroup)
			cluster.clock.RunFor(delay / 2)
		}
		require.True(t, cluster.clock.RunUntil(func() bool {
			return !cluster.receiver.engine.IsReceiving() && !follower.engine.IsReceiving()
		}, 5*time.Minute), "read delay %v", delay)
	}
}

func TestRequestsForAHungReadDoNotFillTheCap(t *testing.T) {
	cluster, source := newClusterWithReadDelay(t, time.Hour)
	cluster.clock.RunFor(5 * time.Minute)
	source.jobTime = 0
	otherReplica := cluster.addGroup(testGroup+1, mebibyte)
	require.True(t, cluster.clock.RunUntil(func() bool { return len(otherReplica.GetGaps()) == 0 }, time.Second))
}

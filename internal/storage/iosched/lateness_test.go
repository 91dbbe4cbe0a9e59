package iosched

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/load"
)

// reportCommits passes commits to the scheduler in each tick of duration, and peer's lateness unless that is zero.
func (n *testNode) reportCommits(duration time.Duration, commits load.CommitCounts, peer Lateness) Status {
	const tickInterval = 25 * time.Millisecond
	for range duration / tickInterval {
		n.clock.RunFor(tickInterval)
		if peer.CommitsPerSecond > 0 {
			n.scheduler.TakeLateness()
			n.scheduler.ObservePeerLateness(2, peer)
		}
		n.scheduler.ObserveLoad(load.Load{Budget: load.DivideTarget(defaultLatencyTarget), Commits: commits})
	}
	return n.scheduler.GetStatus()
}

func TestBackfillYieldsOnlyToTheLateCommitsThatItAdds(t *testing.T) {
	t.Parallel()
	node := newTestNode(newQueueDevice(100*mebibyte, time.Millisecond), getConstant(mebibyte))
	ambient := load.CommitCounts{Total: 100, Late: 10, Missed: 4}
	require.InDelta(t, guaranteedShare, node.reportCommits(8*time.Second, ambient, Lateness{}).Allowance, 0.01)
	node.saturateClass(BackfillRead)
	require.Greater(t, node.reportCommits(8*time.Second, ambient, Lateness{}).Allowance, 0.95)
	added := load.CommitCounts{Total: 100, Late: 60, Missed: 40}
	require.InDelta(t, guaranteedShare, node.reportCommits(3*time.Second, added, Lateness{}).Allowance, 0.01)
}

func TestSourceYieldsToTheLateCommitsOfALeaderThatItFollows(t *testing.T) {
	t.Parallel()
	node := newTestNode(newQueueDevice(100*mebibyte, time.Millisecond), getConstant(mebibyte))
	node.saturateClass(BackfillRead)
	prompt := load.CommitCounts{Total: 100}
	status := node.reportCommits(3*time.Second, prompt, Lateness{CommitsPerSecond: 4000, Excess: maxDecreaseFactor})
	require.Less(t, status.Allowance, 0.2)
	require.Less(t, status.LatencyShare, 0.2)
	require.Greater(t, node.reportCommits(10*time.Second, prompt, Lateness{}).Allowance, 0.95, "the reports have ended")
}

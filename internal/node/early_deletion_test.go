package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSlowClockOfAStoppedNodeBackdatesNoRecord(t *testing.T) {
	t.Parallel()
	s := newScenarioWithRetention(t)
	s.third.loop.SetWallOffset(-wrongClockOffset)
	s.runFor(70 * time.Second) // the first record expires
	s.cutPower(s.third)
	s.runFor(3 * time.Second)
	s.leader.loop.SetWallOffset(-wrongClockOffset)
	s.runFor(time.Second)
	s.appendRandomValue(testGroup, "key", "kept")
	require.WithinDuration(t, s.second.loop.GetWallTime(), s.leader.node.GetLatestClusterTime(), time.Second, "dates offset commits")
	s.runFor(time.Second)
	s.leader.loop.SetWallOffset(0)
	s.runFor(50 * time.Second)
	require.EqualValues(t, 1, s.leader.getGroup().GetState().LogStart)
}

func TestFastClockOfTheOnlyLivePeerStopsNoRetention(t *testing.T) {
	t.Parallel()
	s := newScenarioWithRetention(t)
	s.second.loop.SetWallOffset(wrongClockOffset)
	s.cutPower(s.third)
	s.runFor(3 * time.Second)
	s.appendRandomValue(testGroup, "key", "future")
	s.start(s.third)
	s.runFor(55 * time.Second)
	require.Less(t, s.leader.getGroup().GetState().LogStart, int64(2))
	s.runFor(10 * time.Second)
	require.EqualValues(t, 2, s.leader.getGroup().GetState().LogStart)
}

func TestRetentionContinuesWhileTheOnlyLivePeersClockIsFast(t *testing.T) {
	t.Parallel()
	s := newScenarioWithRetention(t)
	s.cutPower(s.third)
	s.second.loop.SetWallOffset(wrongClockOffset)
	s.runFor(3 * time.Second)
	s.appendRandomValue(testGroup, "key", "future")
	s.runFor(55 * time.Second)
	s.appendRandomValue(testGroup, "key", "later")
	s.runFor(4 * time.Second)
	require.Less(t, s.leader.getGroup().GetState().LogStart, int64(2))
	s.runFor(10 * time.Second)
	require.EqualValues(t, 2, s.leader.getGroup().GetState().LogStart)
	s.runFor(time.Minute)
	require.EqualValues(t, 3, s.leader.getGroup().GetState().LogStart)
}

func TestRestartedLeaderWaitsForItsFollowersPasses(t *testing.T) {
	t.Parallel()
	s := newScenario(t)
	s.appendKeys("a", "a")
	resumeCompaction := suspendCompaction([]*testMember{s.leader, s.third})
	suspendCompaction([]*testMember{s.second})
	s.awaitCall(func(done func(error)) { s.leader.node.CompactGroup(testGroup, 0, done) })
	require.Error(t, s.alterTopicSetting("cleanup.policy", "delete"))
	s.cutPower(s.second)
	s.start(s.second)
	s.runFor(3 * time.Second)
	s.awaitCall(func(done func(error)) { s.leader.node.TransferLeader(testGroup, s.second.id, true, done) })
	s.waitUntil("the restarted node leads", func() bool { return s.findLeader() == s.second })
	for range 2 {
		require.ErrorContains(t, s.alterTopicSetting("cleanup.policy", "delete"), "has not finished a compaction")
		s.runFor(70 * time.Second) // longer than the leader's own wait for followers
	}
	resumeCompaction()
	require.NoError(t, s.alterTopicSetting("cleanup.policy", "delete"))
	require.Equal(t, []string{"", "a"}, readValues(t, s.third.node, Local, s.awaitCall))
}

func TestDeletePolicyWaitsForAFollowersPassOfOverAMinute(t *testing.T) {
	t.Parallel()
	s := newScenario(t)
	s.appendKeys("a", "a")
	suspendCompaction([]*testMember{s.third})
	s.awaitCall(func(done func(error)) { s.leader.node.CompactGroup(testGroup, 0, done) })
	for range 2 {
		require.ErrorContains(t, s.alterTopicSetting("cleanup.policy", "delete"), "has not finished a compaction")
		s.runFor(70 * time.Second)
	}
	s.cutPower(s.third)
	require.NoError(t, s.alterTopicSetting("cleanup.policy", "delete"), "a follower that is down")
}

package node

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/controller"
)

// alterTopicSetting changes the topic of testGroup, and returns the command's result.
func (s *scenario) alterTopicSetting(name, value string) (result error) {
	command := controller.Command{AlterTopic: &controller.AlterTopic{Name: "topic", SetConfig: map[string]string{name: value}}}
	s.awaitCall(func(done func(error)) {
		s.leader.node.Execute(command, 10*time.Second, func(err error) { result = err; done(nil) })
	})
	return result
}

func TestSettingsThatKeepMoreRecordsWaitForPendingPasses(t *testing.T) {
	t.Parallel()
	for name, value := range map[string]string{
		"cleanup.policy": "delete", "compaction.retain.bytes": "9000000000", "min.compaction.lag.ms": "86400000",
	} {
		for _, role := range []string{"leader", "follower"} {
			t.Run(name+" with a late "+role, func(t *testing.T) {
				s := newScenario(t)
				s.appendKeys("a", "a")
				resumeCompaction := suspendCompaction([]*testMember{map[string]*testMember{"leader": s.leader, "follower": s.second}[role]})
				s.awaitCall(func(done func(error)) { s.leader.node.CompactGroup(testGroup, 0, done) })
				require.NoError(t, s.alterTopicSetting("compaction.retain.bytes", "1000000"), "a lower setting protects nothing")
				for range 2 {
					require.ErrorContains(t, s.alterTopicSetting(name, value), "has not finished a compaction")
				}
				resumeCompaction()
				require.NoError(t, s.alterTopicSetting(name, value))
				for _, m := range s.members {
					require.Equal(t, []string{"", "a"}, readValues(t, m.node, Local, s.awaitCall), "node %d", m.id)
				}
			})
		}
	}
}

func TestRestartedReplicasFinishACompactionBeforeTheDeletePolicySucceeds(t *testing.T) {
	t.Parallel()
	s := newScenario(t)
	s.appendKeys("a", "a")
	suspendCompaction(s.members)
	s.awaitCall(func(done func(error)) { s.leader.node.CompactGroup(testGroup, 0, done) })
	require.Error(t, s.alterTopicSetting("cleanup.policy", "delete"))
	s.cutPower(s.members...)
	s.start(s.members...)
	resumeCompaction := suspendCompaction(s.members)
	s.runFor(10 * time.Second)
	require.ErrorContains(t, s.alterTopicSetting("cleanup.policy", "delete"), "has not finished a compaction")
	resumeCompaction()
	require.NoError(t, s.alterTopicSetting("cleanup.policy", "delete"))
	for _, m := range s.members {
		require.Equal(t, []string{"", "a"}, readValues(t, m.node, Local, s.awaitCall), "node %d", m.id)
	}
	s.appendKeys("a", "a")
	s.requireLocalValuesAfterPasses("", "a", "a", "a")
}

func TestRestartedFollowerBlocksNoChangeOfSettingsForGood(t *testing.T) {
	t.Parallel()
	s := newScenario(t)
	s.appendKeys("a", "a")
	suspendCompaction([]*testMember{s.third})
	s.awaitCall(func(done func(error)) { s.leader.node.CompactGroup(testGroup, 0, done) })
	require.Error(t, s.alterTopicSetting("cleanup.policy", "delete"))
	s.cutPower(s.third)
	s.start(s.third)
	s.runFor(time.Minute)
	require.NoError(t, s.alterTopicSetting("cleanup.policy", "delete"))
}

func TestReplicaThatWasDownFinishesACompactionUnderTheDeletePolicy(t *testing.T) {
	t.Parallel()
	checkValuesAcrossLeaderChange := func(name, value string) error {
		s := newScenario(t)
		s.appendKeys("a", "a")
		s.runFor(5 * time.Second)
		s.cutPower(s.third)
		s.runFor(5 * time.Second)
		s.awaitCall(func(done func(error)) { s.leader.node.CompactGroup(testGroup, 0, done) })
		require.NoError(t, s.alterTopicSetting(name, value))
		s.start(s.third)
		s.runFor(time.Minute)
		s.awaitCall(func(done func(error)) { s.findLeader().node.TransferLeader(testGroup, s.third.id, true, done) })
		before := readValues(t, s.third.node, Local, s.awaitCall)
		s.runFor(time.Second)
		s.awaitCall(func(done func(error)) { s.third.node.TransferLeader(testGroup, s.second.id, true, done) })
		if after := readValues(t, s.second.node, Local, s.awaitCall); !slices.Equal(before, after) {
			return fmt.Errorf("the leader change replaced the values %q by %q", before, after)
		}
		return nil
	}
	require.NoError(t, checkValuesAcrossLeaderChange("min.compaction.lag.ms", "86400000"), "under the compact policy")
	require.NoError(t, checkValuesAcrossLeaderChange("cleanup.policy", "delete"))
}

func TestReturningReplicaRemovesOnlyWhatItsPeersHaveRemoved(t *testing.T) {
	t.Parallel()
	for _, policy := range []string{"delete", "compact"} {
		s := newScenario(t)
		s.appendKeys("a", "a")
		s.runFor(5 * time.Second)
		s.cutPower(s.third)
		s.awaitCall(func(done func(error)) { s.leader.node.CompactGroup(testGroup, 0, done) })
		s.runFor(5 * time.Second)

		s.appendKeys("a", "b", "b")
		resumeCompaction := suspendCompaction([]*testMember{s.leader, s.second})
		s.awaitCall(func(done func(error)) { s.leader.node.CompactGroup(testGroup, 0, done) })
		s.storeEarlierCancellation(3) // only the first compaction has finished
		resumeCompaction()
		require.NoError(t, s.alterTopicSetting("cleanup.policy", "delete"))
		s.appendKeys("a", "b")
		require.NoError(t, s.alterTopicSetting("cleanup.policy", policy))
		s.start(s.third)
		s.requireLocalValuesAfterPasses("", "a", "a", "b", "b", "a", "b")
	}
}

func TestRestartedLeaderFinishesItsFollowersCompactionBeforeTheChangeSucceeds(t *testing.T) {
	t.Parallel()
	s := newScenario(t)
	s.appendKeys("a", "a")
	suspendCompaction([]*testMember{s.leader, s.second})
	resumeCompaction := suspendCompaction([]*testMember{s.third})
	s.awaitCall(func(done func(error)) { s.leader.node.CompactGroup(testGroup, 0, done) })
	require.Error(t, s.alterTopicSetting("cleanup.policy", "delete"))
	s.cutPower(s.leader, s.second)
	s.start(s.leader, s.second)
	s.runFor(10 * time.Second)
	s.awaitCall(func(done func(error)) { s.findLeader().node.TransferLeader(testGroup, s.second.id, true, done) })
	require.Error(t, s.alterTopicSetting("cleanup.policy", "delete"))
	resumeCompaction()
	require.NoError(t, s.alterTopicSetting("cleanup.policy", "delete"))
	for _, m := range s.members {
		require.Equal(t, []string{"", "a"}, readValues(t, m.node, Local, s.awaitCall), "node %d", m.id)
	}
}

func TestSoleCompactedReplicaReturnsToPeersWithTheSameValues(t *testing.T) {
	t.Parallel()
	s := newScenario(t)
	s.appendKeys("a", "a")
	suspendCompaction([]*testMember{s.leader, s.second})
	s.awaitCall(func(done func(error)) { s.leader.node.CompactGroup(testGroup, 0, done) })
	s.runFor(5 * time.Second)
	s.cutPower(s.members...)
	s.start(s.leader, s.second)
	suspendCompaction([]*testMember{s.leader, s.second})
	s.runFor(10 * time.Second)
	require.Error(t, s.alterTopicSetting("cleanup.policy", "delete"))
	s.cutPower(s.leader, s.second)
	s.start(s.leader, s.second)
	s.runFor(10 * time.Second)
	require.NoError(t, s.alterTopicSetting("cleanup.policy", "delete"))
	valuesAtSuccess := readValues(t, s.findLeader().node, Local, s.awaitCall)
	require.Equal(t, []string{"", "a"}, valuesAtSuccess)
	s.start(s.third)
	s.requireLocalValuesAfterPasses(valuesAtSuccess...)
	s.awaitCall(func(done func(error)) { s.findLeader().node.TransferLeader(testGroup, s.third.id, true, done) })
	require.NoError(t, s.alterTopicSetting("cleanup.policy", "delete"))
	require.NoError(t, s.alterTopicSetting("retention.ms", "-1"))
	s.requireLocalValuesAfterPasses(valuesAtSuccess...)
}

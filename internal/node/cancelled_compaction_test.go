package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/replica"
	"pacelog/internal/version"
)

// newScenarioWithCancelledCompaction returns a topic with the delete policy, whose compaction point no replica has reached.
// It holds two records of one key, and two more that are three minutes newer.
func newScenarioWithCancelledCompaction(t *testing.T, clusterVersion version.Cluster) *scenario {
	s := newScenarioAtVersion(t, clusterVersion)
	s.appendKeys("a", "a")
	s.runFor(3 * time.Minute)
	s.appendKeys("b", "b")
	suspendCompaction(s.members)
	s.awaitCall(func(done func(error)) { s.findLeader().node.CompactGroup(testGroup, 0, done) })
	require.Error(t, s.alterTopicSetting("cleanup.policy", "delete"))
	s.restartAllMembers()
	require.NoError(t, s.alterTopicSetting("cleanup.policy", "delete"))
	return s
}

func (s *scenario) restartAllMembers() {
	s.cutPower(s.members...)
	s.start(s.members...)
	s.runFor(10 * time.Second)
}

func (s *scenario) requireLocalValuesAfterPasses(expected ...string) {
	s.t.Helper()
	s.runFor(15 * time.Second)
	for _, m := range s.members {
		require.Equal(s.t, expected, readValues(s.t, m.node, Local, s.awaitCall), "node %d", m.id)
	}
}

func TestCancelledCompactionDoesNotResumeWithTheCompactPolicy(t *testing.T) {
	for _, clusterVersion := range []version.Cluster{version.Cluster3, version.NewestCluster} {
		s := newScenarioWithCancelledCompaction(t, clusterVersion)
		for _, policy := range []string{"compact", "delete", "compact"} {
			require.NoError(t, s.alterTopicSetting("cleanup.policy", policy))
			s.requireLocalValuesAfterPasses("", "a", "a", "b", "b")
		}
		require.NoError(t, s.alterTopicSetting("compaction.retain.bytes", "9000000000"))
		s.restartAllMembers()
		s.requireLocalValuesAfterPasses("", "a", "a", "b", "b")
		s.awaitCall(func(done func(error)) { s.findLeader().node.CompactGroup(testGroup, 0, done) })
		s.requireLocalValuesAfterPasses("", "a", "b")
	}
}

func TestCompactionLagsApplyBelowACancelledCompactionPoint(t *testing.T) {
	s := newScenarioWithCancelledCompaction(t, version.NewestCluster)
	require.NoError(t, s.alterTopicSetting("cleanup.policy", "compact"))
	require.NoError(t, s.alterTopicSetting("min.compaction.lag.ms", "120000"))
	require.NoError(t, s.alterTopicSetting("max.compaction.lag.ms", "150000"))
	s.requireLocalValuesAfterPasses("", "a", "b", "b")
	s.restartAllMembers()
	s.requireLocalValuesAfterPasses("", "a", "b", "b")
	s.runFor(90 * time.Second)
	s.requireLocalValuesAfterPasses("", "a", "b")
}

func TestCompactPolicyThatOnlyTheCatalogHasResumesNoCancelledCompaction(t *testing.T) {
	s := newScenarioWithCancelledCompaction(t, version.NewestCluster)
	for _, m := range s.members {
		m.node.calls.RegisterHandler("node.store-settings", func(_ []byte, reply func([]byte)) { reply(nil) })
	}
	require.ErrorContains(t, s.alterTopicSetting("cleanup.policy", "compact"), "has not stored them")
	s.requireLocalValuesAfterPasses("", "a", "a", "b", "b")
	s.awaitCall(func(done func(error)) { s.findLeader().node.CompactGroup(testGroup, 0, done) })
	s.requireLocalValuesAfterPasses("", "a", "b")
}

// A restore leaves the compaction point, and no stored settings.
func TestCompactionPointWithoutStoredSettingsIsCancelledByTheDeletePolicy(t *testing.T) {
	s := newScenarioWithCancelledCompaction(t, version.NewestCluster)
	for _, m := range s.members {
		m.getGroup().GetState().Settings = replica.Settings{}
		*accessField[replica.Settings](m.getGroup().Replica, "proposedSettings") = replica.Settings{}
	}
	s.runFor(5 * time.Second)
	require.NoError(t, s.alterTopicSetting("cleanup.policy", "compact"))
	s.requireLocalValuesAfterPasses("", "a", "a", "b", "b")
}

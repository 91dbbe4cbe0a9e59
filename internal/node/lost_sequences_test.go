package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/controller"
	"pacelog/internal/ids"
	"pacelog/internal/replica"
	"pacelog/internal/version"
)

// loseAppends runs appendBatches while the second node is down, and then recovers groups from that node alone.
func (s *scenario) loseAppends(appendBatches func(), groups ...ids.Group) {
	s.runFor(time.Second)
	s.isBlocked = func(a, _ *testMember) bool { return a == s.second }
	s.runFor(3 * time.Second)
	appendBatches()
	s.cutPower(s.leader, s.third)
	s.recoverGroups(s.second, groups...)
	s.runFor(3 * time.Second)
}

func TestProducersContinueAfterARecoveryLostTheirAppends(t *testing.T) {
	t.Parallel()
	s := newScenario(t)
	known, bumped, unknown := s.connectProducer(), s.connectProducer(), s.connectProducer()
	known.requireResult(nil, 0, "a")
	bumped.requireResult(nil, 0, "a")
	bumped.epoch++
	s.loseAppends(func() {
		require.NoError(t, known.sendRequest(s.leader, known.buildRequest(1, "lost")))
		require.NoError(t, bumped.sendRequest(s.leader, bumped.buildRequest(0, "lost", "lost")))
		require.NoError(t, unknown.sendRequest(s.leader, unknown.buildRequest(0, "lost", "lost")))
	}, testGroup)
	s.second.loop.Post(s.second.getGroup().SaveBase)
	s.runFor(time.Second)
	s.cutPower(s.second)
	s.start(s.second)
	s.runFor(10 * time.Second)

	for _, c := range []*kafkaConnection{known, bumped, unknown} {
		c.requireResult(replica.ErrSequenceGap, 2, "b")
		c.requireResult(replica.ErrSequenceGap, 3, "c")
		for range 2 {
			c.requireResult(nil, 2, "b")
			c.requireResult(replica.ErrSequenceGap, 4, "a gap after the recovery can close")
			c.requireResult(replica.ErrSequenceGap, 4, "a gap after the recovery can close")
		}
		c.requireResult(nil, 3, "c")
		c.requireResult(replica.ErrSequenceTooOld, 1, "lost")
	}
	require.EqualValues(t, 1+2+3*2, s.second.getGroup().GetState().NextOffset)
}

func TestGroupCreatedAfterAMetadataRecoveryMayHaveAPredecessor(t *testing.T) {
	t.Parallel()
	s := newScenario(t)
	s.loseAppends(func() {}, ids.MetadataGroup)
	n := s.second.node
	c := &kafkaConnection{scenario: s, producerID: n.AllocateProducerID()}
	c.executeCommand(controller.Command{CreateTopic: &controller.CreateTopic{Name: "forgotten", GroupCount: 1, ReplicaCount: 1}})
	s.runFor(3 * time.Second)
	for _, expected := range []error{replica.ErrSequenceGap, nil} {
		request := c.buildRequest(5, "a")
		request.Group = n.GetCatalog().Topics["forgotten"].Groups[0]
		require.ErrorIs(t, c.sendRequest(s.second, request), expected)
	}
	require.Zero(t, s.second.getGroup().GetPredecessorEndTime())
}

func TestFingerprintsAreStoredAfterAnUpgradeFromVersion2(t *testing.T) {
	t.Parallel()
	c := newScenarioAtVersion(t, version.Cluster2).connectProducer()
	c.requireResult(nil, 0, "a") // stored without a fingerprint
	c.restartWithVersion(version.NewestCluster, c.members...)
	require.NoError(t, c.finalizeUpgrade(c.leader))
	c.runFor(3 * time.Second)
	c.requireResult(nil, 0, "a")
	c.openAnother().requireResult(replica.ErrSequenceReused, 0, "compared with the log")
	c.requireResult(nil, 1, "b")
	c.requireResult(replica.ErrSequenceReused, 1, "c")
	c.requireConvergence("a", "b")
}

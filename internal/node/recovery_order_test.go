package node

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/expectedtest"
	"pacelog/internal/ids"
	"pacelog/internal/storage/vfs/memfs"
)

// recoverWithKnownTerm sets request.KnownTerm as the plan does if only m answers.
func (s *scenario) recoverWithKnownTerm(m *testMember, request RecoveryRequest) {
	s.awaitCall(func(done func(error)) {
		m.node.GetGroupCopies(request.Group, func(copies *GroupCopies) { request.KnownTerm = copies.KnownTerm; done(nil) })
	})
	s.awaitCall(func(done func(error)) { m.node.RecoverGroup(request, done) })
	s.runFor(5 * time.Second)
}

// checkUnseenEmptyRecovery recovers a group empty on two nodes that never run at the same time, with downtime between
// the recoveries, and then starts all nodes.
func checkUnseenEmptyRecovery(t *testing.T, downtime time.Duration, prepare func(s *scenario)) error {
	s := newScenario(t)
	s.setReplicaCount(1)
	prepare(s)
	lost := s.findLeader()
	first, second := s.members[lost.id%3], s.members[(lost.id+1)%3]
	s.cutPower(lost, second)
	lost.fs = memfs.New(2)
	s.runFor(5 * time.Second)
	request := RecoveryRequest{Group: testGroup, StartsEmpty: true}
	s.recoverWithKnownTerm(first, request)
	s.cutPower(first)
	s.runFor(downtime)
	s.start(second)
	s.runFor(5 * time.Second)
	s.recoverWithKnownTerm(second, request)
	s.appendKeys("later")
	directory := second.getDisplacedPath()
	s.start(first, lost)
	s.runFor(30 * time.Second)
	if slices.Contains(second.node.ListDisplacedReplicas(), directory) {
		require.Equal(t, []string{"later"}, readDisplacedKeys(t, second, directory))
		return errors.New("the abandoned replica has displaced the later one")
	}
	require.EqualValues(t, 1, s.findLeader().getGroup().GetState().NextOffset)
	return nil
}

func TestEmptyRecoveryOutlastsAnEarlierOneThatNoLiveNodeSaw(t *testing.T) {
	t.Parallel()
	for _, downtime := range []time.Duration{0, time.Hour, 48 * time.Hour} {
		require.NoError(t, checkUnseenEmptyRecovery(t, downtime, func(*scenario) {}), downtime)
	}
}

// After a recent recovery, the known term is above the one that the clock gives.
func TestThirdRecoveryOfADayOutlastsASecondThatNoLiveNodeSaw(t *testing.T) {
	t.Parallel()
	err := checkUnseenEmptyRecovery(t, time.Hour, func(s *scenario) {
		s.recoverWithKnownTerm(s.findLeader(), RecoveryRequest{Group: testGroup})
	})
	expectedtest.RequireFailure(t, err, "has displaced")
}

func TestRecoveryOutlastsAnEarlierOneFromAnotherSurvivor(t *testing.T) {
	t.Parallel()
	s := newScenario(t)
	s.appendKeys("shared")
	s.requireConvergence("shared")
	first, second := s.second, s.third
	s.cutPower(s.members...)
	s.leader.fs = memfs.New(2)
	for _, survivor := range []*testMember{first, second} {
		s.runFor(time.Minute)
		s.start(survivor)
		s.runFor(5 * time.Second)
		for _, id := range []ids.Group{ids.MetadataGroup, testGroup} {
			s.recoverWithKnownTerm(survivor, RecoveryRequest{Group: id})
		}
		if survivor == first {
			s.cutPower(first)
			s.start(first) // Its elections raise the terms.
			s.runFor(5 * time.Second)
			s.cutPower(first)
		}
	}
	s.appendKeys("later")
	second.createOperator(t)
	s.start(first, s.leader)
	s.runFor(time.Minute)
	require.Empty(t, second.node.ListDisplacedReplicas())
	s.requireConvergence("shared", "later")
	for _, m := range s.members {
		require.NotNil(t, m.node.GetCatalog().GetUser("operator"), "node %d", m.id)
	}
}

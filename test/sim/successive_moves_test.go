package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/controller"
	"pacelog/internal/ids"
	"pacelog/internal/leadership"
	"pacelog/internal/raft"
)

// enterJointMembership replaces leader by the learner although it may not hand over yet, as a leader of release 0.5.0 does.
func (s *scenario) enterJointMembership(leader *server) {
	s.waitUntil("a joint membership", 10*time.Second, func() bool {
		r := leader.getReplica(dataGroup)
		var placements []raft.Placement
		for _, member := range r.GetMembership().Members {
			if member.Node != leader.config.ID {
				placements = append(placements, raft.Placement{Node: member.Node, Incarnation: member.Incarnation, IsVoter: true})
			}
		}
		if len(placements) == 3 && !r.GetMembership().IsJoint() {
			leader.process.loop.Post(func() { r.Reconfigure(placements, func(ids.Node) string { return "" }, 0) })
		}
		return s.getDataModel().membership.IsJoint()
	})
}

// The first move waits for the leader's minute. A successor that the second move removes would add another.
func TestMoveThatOvertakesAnotherWaitsForOneTransfer(t *testing.T) {
	t.Parallel()
	for keptIndex := range 2 {
		runScenario(t, 5, 3, func(s *scenario) {
			reassign := func(nodes ...ids.Node) {
				s.execute(controller.Command{Reassign: &controller.Reassign{Name: topicName, Replicas: map[int32][]ids.Node{0: nodes}}})
			}
			var spares []ids.Node
			for _, candidate := range s.servers {
				if candidate.getReplica(dataGroup) == nil {
					spares = append(spares, candidate.config.ID)
				}
			}
			removed := s.followers[0]
			s.transferLeader(removed)
			shared := []ids.Node{s.leader.config.ID, s.followers[1].config.ID}
			reassign(spares[0], shared[0], shared[1])
			s.enterJointMembership(removed)
			expectedVoters := []ids.Node{spares[1], removed.config.ID, shared[keptIndex]}
			reassign(expectedVoters...)
			s.scheduler.RunFor(leadership.MinLeaderAge + 10*time.Second)
			var members []ids.Node
			for _, member := range s.getDataModel().membership.Members {
				members = append(members, member.Node)
			}
			require.ElementsMatch(t, expectedVoters, members)
			require.Equal(t, []string{leadership.ReasonOperator, leadership.ReasonRemoval}, s.listChangeReasons(dataGroup))
		})
	}
}

func TestMoveThatRemovesANewLeaderStaysOutOfAJointMembershipUntilItsHandover(t *testing.T) {
	t.Parallel()
	runScenario(t, 4, 3, func(s *scenario) {
		leaving := s.followers[0]
		s.transferLeader(leaving)
		s.execute(controller.Command{SetNodeState: &controller.SetNodeState{Nodes: []ids.Node{leaving.config.ID}, State: controller.NodeDecommissioning}})
		for range 55 {
			s.scheduler.RunFor(time.Second)
			require.False(t, s.getDataModel().membership.IsJoint())
		}
		s.waitUntil("the end of the move", 10*time.Second, func() bool { return leaving.getReplica(dataGroup) == nil })
		require.Len(t, s.listChangeReasons(dataGroup), 2)
	})
}

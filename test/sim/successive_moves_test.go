package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/controller"
	"pacelog/internal/ids"
	"pacelog/internal/leadership"
)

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
			s.waitUntil("a joint membership", 10*time.Second, func() bool { return s.getDataModel().membership.IsJoint() })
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

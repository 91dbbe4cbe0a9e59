package node

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/controller"
)

// A joint membership of two sole voters needs both nodes and their link, so it should last only as long as the handover.
func TestMovingSoleReplicaLeavesItsJointMembershipPromptly(t *testing.T) {
	t.Parallel()
	s := newScenario(t)
	groups := s.createTopicWithConfig("moving", 6, nil)
	for _, id := range groups {
		for _, target := range []*testMember{s.third, s.second} {
			if leader := s.members[s.leader.node.GetGroupView(id).Leader-1]; leader != target {
				s.awaitCall(func(done func(error)) { leader.node.TransferLeader(id, target.id, true, done) })
				s.runFor(500 * time.Millisecond)
			}
		}
	}
	command := controller.Command{AlterTopic: &controller.AlterTopic{Name: "moving", ReplicaCount: 1}}
	s.awaitCall(func(done func(error)) { s.leader.node.Execute(command, time.Minute, done) })
	var err error
	jointSeconds := make([]int, len(groups))
	for range 70 {
		s.runFor(time.Second)
		for index, id := range groups {
			if view := s.leader.node.GetGroupView(id); view.IsChanging {
				if jointSeconds[index]++; jointSeconds[index] > 5 {
					err = fmt.Errorf("the membership of group %d is joint for %d s: %+v", id, jointSeconds[index], view.Membership.Members)
				}
			}
		}
	}
	require.NoError(t, err)
	for _, id := range groups {
		require.Len(t, s.leader.node.GetGroupView(id).Voters, 1, "group %d", id)
	}
}

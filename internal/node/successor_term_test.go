package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/controller"
)

func TestRecreatedTopicStartsAboveTheTermsOfItsPredecessor(t *testing.T) {
	t.Parallel()
	for _, replicaCount := range []int{1, 3} {
		s := newScenario(t)
		for _, m := range []*testMember{s.second, s.third, s.leader} {
			s.awaitCall(func(done func(error)) { s.findLeader().node.TransferLeader(testGroup, m.id, true, done) })
			s.runFor(time.Second)
		}
		previousTerm := s.findLeader().getGroup().GetTerm()
		for range 2 {
			s.leader.executeCommand(t, topicDeletion)
			s.leader.createTopic(t, "topic", 1, replicaCount)
			s.leader.executeCommand(t, controller.Command{AlterTopic: &controller.AlterTopic{Name: "topic", GroupCount: 3}})
			s.leader.createTopic(t, "unrelated", 1, replicaCount)
			s.runFor(3 * time.Second)
			topics, highestTerm := s.leader.node.GetCatalog().Topics, previousTerm
			for _, id := range topics["topic"].Groups {
				require.Greater(t, s.leader.node.GetGroupView(id).Term, previousTerm)
				highestTerm = max(highestTerm, s.leader.node.GetGroupView(id).Term)
			}
			require.Less(t, s.leader.node.GetGroupView(topics["unrelated"].Groups[0]).Term, previousTerm)
			s.leader.executeCommand(t, controller.Command{DeleteTopic: &controller.DeleteTopic{Name: "unrelated"}})
			previousTerm = highestTerm
		}
	}
}

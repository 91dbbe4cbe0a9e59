package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/controller"
	"pacelog/internal/raft"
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

func TestUndeletedTopicExceedsTheTermsOfItsSuccessor(t *testing.T) {
	t.Parallel()
	s := newScenario(t)
	deletion := controller.Command{DeleteTopic: &controller.DeleteTopic{Name: "topic", IsUndoable: true}}
	undeletion := controller.Command{UndeleteTopic: &controller.DeletedTopic{Name: "topic"}}
	runCommands := func(commands ...controller.Command) {
		for _, command := range commands {
			s.leader.executeCommand(t, command)
			s.runFor(5 * time.Second)
		}
	}
	runCommands(deletion, undeletion)
	require.Zero(t, s.leader.node.GetCatalog().Topics["topic"].PreviousTerm, "without a successor, no election is needed")

	runCommands(deletion)
	s.leader.createTopic(t, "topic", 1, 3)
	s.runFor(3 * time.Second)
	successor := s.leader.node.GetCatalog().Topics["topic"].Groups[0]
	for range 6 { // more elections than the deleted topic's own
		leader := s.leader.node.GetGroupView(successor).Leader
		s.awaitCall(func(done func(error)) { s.members[leader-1].node.TransferLeader(successor, leader%3+1, true, done) })
		s.runFor(time.Second)
	}
	successorTerm := s.leader.node.GetGroupView(successor).Term
	runCommands(topicDeletion, undeletion)
	require.Greater(t, s.findLeader().getGroup().GetTerm(), successorTerm)
}

// A successor that was restored or recovered has the terms of a later generation.
func TestOutdatedTermOfALaterGenerationIsExceededWithoutARecovery(t *testing.T) {
	t.Parallel()
	s, outdatedTerm := newScenario(t), raft.GetFirstTerm(2)+5
	for _, m := range []*testMember{s.leader, s.second, s.third} {
		m.getGroup().SetOutdatedTerm(outdatedTerm)
		m.getGroup().Activate()
	}
	s.runFor(5 * time.Second)
	leader := s.findLeader().getGroup()
	require.Greater(t, leader.GetTerm(), outdatedTerm)
	require.Zero(t, leader.GetState().LastRecovery)
}

package node

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/controller"
)

// startCommandStreams keeps streamCount commands in flight.
func (m *testMember) startCommandStreams(streamCount int) {
	command := unrelatedCreation
	command.ValidateOnly = true
	var sendCommand func(error)
	sendCommand = func(error) { m.node.Execute(command, time.Minute, sendCommand) }
	for range streamCount {
		sendCommand(nil)
	}
}

func TestCommandStreamDoesNotStarvePeriodicCommands(t *testing.T) {
	t.Parallel()
	s := newScenario(t)
	leader, isolated, _ := s.getMetadataRoles()
	leader.createOffsetsTopic(t, 3, 1)
	s.runFor(3 * time.Second)
	s.isBlocked = func(a, _ *testMember) bool { return a == isolated }
	s.runFor(3 * time.Second)
	require.ErrorIs(t, s.awaitError(t, func(done func(error)) { leader.node.Execute(topicDeletion, time.Minute, done) }), ErrOutcomeUnknown)
	leader.startCommandStreams(32)
	s.runFor(3 * time.Second)
	require.NotNil(t, leader.node.GetCatalog().CheckNameIsFree("topic"))

	s.isBlocked = nil
	s.runFor(10 * time.Second)
	require.Nil(t, leader.node.GetCatalog().CheckNameIsFree("topic"))
}

func TestFullCommandQueueFailsNoAcceptedDeletion(t *testing.T) {
	t.Parallel()
	const deletionCount, otherCommandCount = 20, 600
	s := newScenario(t)
	leader, _, _ := s.getMetadataRoles()
	for index := range deletionCount {
		leader.createTopic(t, fmt.Sprint("topic-", index), 1, 3)
	}
	s.runFor(time.Second)
	var results []error
	for index := range deletionCount {
		deletion := controller.Command{DeleteTopic: &controller.DeleteTopic{Name: fmt.Sprint("topic-", index)}}
		leader.node.Execute(deletion, 10*time.Second, func(err error) { results = append(results, err) })
	}
	leader.startCommandStreams(otherCommandCount)
	s.waitUntil("the deletions return", func() bool { return len(results) == deletionCount })
	require.Equal(t, make([]error, deletionCount), results)
}

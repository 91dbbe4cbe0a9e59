package sim

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/expectedtest"
	"pacelog/internal/node"
	"pacelog/internal/node/transactions"
)

// KafkaJS does not repeat an EndTxn after NOT_COORDINATOR, so the former coordinator would have to pass it on.
func TestHeldUnrepeatableCommitSurvivesAMoveOfItsCoordinator(t *testing.T) {
	t.Parallel()
	runScenario(t, 3, 3, func(s *scenario) {
		id := s.createCoordinators(time.Hour, s.isRemoteCoordinator)
		client := s.initClient(id, false)
		s.writeTransaction(client, "a").isCommitRequested = true
		s.scheduler.RunFor(time.Minute + time.Second) // the least time between two changes of a leader
		group, coordinator := s.findCoordinator(id)
		require.NoError(t, s.awaitError(func(done func(error)) {
			query := transactions.CommitQuery{HoldMillis: transactions.MaxCommitHold.Milliseconds()}
			coordinator.process.node.ListCommits(group, query, func(_ *transactions.Commits, err error) { done(err) })
		}))
		end := transactions.EndRequest{ID: id.name, Producer: client.producer, IsCommit: true, ConnectionTime: client.connectionTime, MayBeUnrepeatable: true}
		expectedtest.RequireFailure(t, s.awaitError(func(done func(error)) {
			coordinator.process.node.GetTransactions().EndTransaction(end, func(_ transactions.Producer, err error) { done(err) })
			coordinator.process.node.TransferLeader(group, s.leader.config.ID, true, func(error) {})
		}), node.ErrNotLeader.Error())
		s.scheduler.RunFor(time.Second)
		s.initClient(id, false) // aborts it
	})
}

// The request was first sent to a node that was not yet the coordinator, and has the form of one that KafkaJS sends there.
func TestUnnamedEndTxnThatIsDelayedToAFutureCoordinatorIsRefused(t *testing.T) {
	t.Parallel()
	runScenario(t, 3, 3, func(s *scenario) {
		id := s.createCoordinators(time.Hour, s.isRemoteCoordinator)
		client := s.initClient(id, false)
		delayed := transactions.EndRequest{ID: id.name, Producer: client.producer, IsCommit: true, ConnectionTime: 1, MayBeUnrepeatable: true}
		s.runTransaction(client, true, "a")
		s.writeTransaction(client, "b").isCommitRequested = true // for the scenario's own check; the client has not
		s.moveCoordinator(id, s.leader)
		var err error
		if s.awaitError(func(done func(error)) {
			s.leader.process.node.GetTransactions().EndTransaction(delayed, func(_ transactions.Producer, err error) { done(err) })
		}) == nil {
			err = errors.New("the request has committed the next transaction")
		}
		expectedtest.RequireFailure(t, err, "has committed the next transaction")
	})
}

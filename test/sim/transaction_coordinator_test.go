package sim

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/batch"
	"pacelog/internal/controller"
	"pacelog/internal/ids"
	"pacelog/internal/node"
	"pacelog/internal/node/transactions"
	"pacelog/internal/transport"
)

// moveCoordinator returns once target leads the coordinator's group of id.
func (s *scenario) moveCoordinator(id *transactionalID, target *server) {
	s.scheduler.RunFor(time.Minute + time.Second) // the least time between two changes of a leader
	group, source := s.findCoordinator(id)
	s.awaitCall("the transfer", func(done func(error)) { source.process.node.TransferLeader(group, target.config.ID, true, done) })
	s.scheduler.RunFor(time.Second)
}

func TestEndTxnThatIsDelayedIntoALaterTermLeavesTheNextTransaction(t *testing.T) {
	t.Parallel()
	runScenario(t, 3, 3, func(s *scenario) {
		id := s.createCoordinators(time.Hour, s.isRemoteCoordinator)
		client := s.initClient(id, false)
		first := s.writeTransaction(client, "a")
		delayed := transactions.EndRequest{ID: id.name, Producer: client.producer, IsCommit: true, ConnectionTime: client.connectionTime}
		client.coordinator = nil // It repeats the request on a new connection.
		require.NoError(t, s.tryEnd(first, true))
		second := s.writeTransaction(client, "b")
		_, coordinator := s.findCoordinator(id)
		s.moveCoordinator(id, s.leader)
		s.moveCoordinator(id, coordinator)
		for _, delayed.MayBeUnrepeatable = range []bool{false, true} {
			require.ErrorIs(t, s.awaitError(func(done func(error)) {
				coordinator.process.node.GetTransactions().EndTransaction(delayed, func(_ transactions.Producer, err error) { done(err) })
			}), node.ErrOutdatedConnection)
		}
		require.NoError(t, s.tryEnd(second, false))
	})
}

// KafkaJS sends its EndTxn once, on the connection over which it has produced to the new coordinator's node.
func TestUnrepeatableEndTxnCommitsAtANewCoordinator(t *testing.T) {
	t.Parallel()
	for _, c := range []struct{ returnsToFirst, producesThere bool }{{false, false}, {true, true}, {true, false}} {
		runScenario(t, 3, 3, func(s *scenario) {
			id := s.createCoordinators(time.Hour, s.isRemoteCoordinator)
			client := s.initClient(id, false)
			s.runTransaction(client, true, "a")
			s.writeTransaction(client, "b").isCommitRequested = true
			_, first := s.findCoordinator(id)
			var produceTime time.Duration
			if s.moveCoordinator(id, s.leader); c.producesThere {
				produceTime = first.process.loop.Now()
			}
			if c.returnsToFirst {
				s.moveCoordinator(id, first)
			}
			_, coordinator := s.findCoordinator(id)
			end := transactions.EndRequest{ID: id.name, Producer: client.producer, IsCommit: true, ConnectionTime: 1, MayBeUnrepeatable: true, ProduceTime: produceTime}
			err := s.awaitError(func(done func(error)) {
				coordinator.process.node.GetTransactions().EndTransaction(end, func(_ transactions.Producer, err error) { done(err) })
			})
			if !c.returnsToFirst || c.producesThere {
				require.NoError(t, err)
				return
			}
			// The front end closes such a connection, or gives it a ProduceTime, within two seconds of the first move.
			require.ErrorIs(t, err, node.ErrOutdatedConnection)
			s.initClient(id, false) // aborts it
		})
	}
}

func (s *scenario) createTopicGroups(name string, groupCount int) []ids.Group {
	s.execute(controller.Command{CreateTopic: &controller.CreateTopic{
		Name: name, GroupCount: groupCount, ReplicaCount: 3, Config: map[string]string{"cleanup.policy": "delete"},
	}})
	s.scheduler.RunFor(3 * time.Second)
	return s.catalog.Topics[name].Groups
}

func TestLoadResumesEveryTransactionAfterMarkersForADeletedTopic(t *testing.T) {
	t.Parallel()
	runScenario(t, 3, 3, func(s *scenario) {
		id := s.createCoordinators(time.Hour, s.isRemoteCoordinator)
		group, coordinator := s.findCoordinator(id)
		other := &transactionalID{timeout: 5 * time.Second}
		for number := 0; other.name == "" || coordinator.process.node.GetTransactions().FindCoordinatorGroup(other.name) != group; number++ {
			other.name = fmt.Sprint("other", number)
		}
		ending, abandoning, groups := s.initClient(id, false), s.initClient(other, false), s.createTopicGroups("scratch", 1)
		require.NoError(t, s.awaitError(func(done func(error)) { ending.addGroups(groups, done) }))
		s.execute(controller.Command{DeleteTopic: &controller.DeleteTopic{Name: "scratch"}})
		s.scheduler.RunFor(time.Second)
		require.NoError(t, s.tryEnd(ending.beginTransaction(), false))
		abandoned := s.writeTransaction(abandoning, "a")
		coordinator.cutPower()
		s.waitUntil("the abort", time.Minute, func() bool { return len(abandoned.endedGroups) > 0 })
		coordinator.start()
	})
}

func TestWorkForManyOpenTransactionsIsSharedAndBounded(t *testing.T) {
	t.Parallel()
	const transactionCount, groupCount, timeout = 40, 60, time.Minute
	runScenario(t, 3, 3, func(s *scenario) {
		s.createCoordinators(time.Hour, nil)
		groups := s.createTopicGroups("wide", groupCount)
		var clients []*transactionClient
		for number := range transactionCount {
			clients = append(clients, s.initClient(&transactionalID{name: fmt.Sprint("wide", number), timeout: timeout}, false))
		}
		var open []*transactionModel
		for _, client := range clients {
			open = append(open, client.beginTransaction())
			client.addGroups(groups, func(err error) { require.NoError(t, err) })
		}
		s.scheduler.RunFor(time.Second)
		for _, current := range open {
			pendingCount := groupCount
			for _, group := range groups {
				current.client.produceBatch(current, group, []batch.Record{{Key: []byte("a")}}, func(err error) {
					require.NoError(t, err)
					pendingCount--
				})
			}
			s.waitUntil("the appends", time.Minute, func() bool { return pendingCount == 0 })
		}

		outcomeCallCount, maxMarkerCount := 0, 0
		s.network.getExtraDelay = func(_ route, _ transport.Lane, payload []byte) time.Duration {
			outcomeCallCount += bytes.Count(payload, []byte("txn.outcome"))
			maxMarkerCount = max(maxMarkerCount, bytes.Count(payload, []byte("txn.marker")))
			return 0
		}
		s.scheduler.RunFor(20 * time.Second)
		require.Positive(t, outcomeCallCount)
		require.LessOrEqual(t, outcomeCallCount, 5*len(s.servers)*transactionCount, "each node asks at most once in 5 s for each transaction")
		for _, current := range open {
			s.waitUntil("the abort", 2*timeout, func() bool { return len(current.endedGroups) == groupCount })
		}
		s.network.getExtraDelay = nil
		require.Positive(t, maxMarkerCount)
		require.LessOrEqual(t, maxMarkerCount, 128, "markers in one frame")
	})
}

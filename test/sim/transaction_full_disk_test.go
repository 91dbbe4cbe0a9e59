package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/ids"
	"pacelog/internal/node"
	"pacelog/internal/node/transactions"
)

// Compaction stops at an open transaction, so full disks would stay full if its end needed free space.
func TestTransactionsEndOnFullDisks(t *testing.T) {
	t.Parallel()
	runScenario(t, 3, 3, func(s *scenario) {
		const timeout = 2 * time.Minute
		committing := s.initClient(s.createCoordinators(time.Hour, nil), true)
		abandoning, startTime := s.initClient(&transactionalID{name: "other", timeout: timeout}, false), s.getTime()
		committed, abandoned := s.writeTransaction(committing, "a"), s.writeTransaction(abandoning, "b")
		s.fillAllDisks()
		require.Empty(t, abandoned.endedGroups)
		require.NoError(t, s.tryEnd(committed, true))
		s.waitUntil("the commit marker", time.Second, func() bool { return len(committed.endedGroups) > 0 })
		s.waitUntil("the abort", startTime+timeout+time.Second-s.getTime(), func() bool { return len(abandoned.endedGroups) > 0 })

		// Only the ends of transactions may use the reserve.
		_, server := s.findCoordinator(committing.id)
		coordinator, name := server.process.node.GetTransactions(), committing.id.name
		for _, start := range []func(done func(transactions.Producer, error)){
			func(done func(transactions.Producer, error)) {
				coordinator.InitProducer(transactions.InitRequest{ID: name, Expected: transactions.NoProducer, Timeout: timeout}, done)
			},
			func(done func(transactions.Producer, error)) {
				add := transactions.AddRequest{ID: name, Producer: committing.producer, Groups: []ids.Group{dataGroup}}
				coordinator.AddGroups(add, func(err error) { done(transactions.NoProducer, err) })
			},
			func(done func(transactions.Producer, error)) {
				coordinator.EndTransaction(transactions.EndRequest{ID: name, Producer: committing.producer, BumpsEpoch: true}, done)
			},
		} {
			require.ErrorIs(t, s.awaitError(func(done func(error)) { start(func(_ transactions.Producer, err error) { done(err) }) }), node.ErrDiskFull)
		}

		s.leader = s.awaitLeader()
		s.compactEverything()
		s.scheduler.RunFor(tailExpiry)
		s.runTransaction(committing, true, "c")
	})
}

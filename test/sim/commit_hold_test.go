package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/node/transactions"
)

// KafkaJS sends its EndTxn once, and waits 30 s for the response. No backup ends these holds.
func TestHeldCommitSucceedsWithoutARetry(t *testing.T) {
	t.Parallel()
	for name, isExtended := range map[string]bool{"one hold": false, "overlapping holds": true} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, 3, 3, func(s *scenario) {
				id := s.createCoordinators(10*time.Second, nil) // The transaction's timeout ends during the hold.
				client := s.initClient(id, false)
				s.writeTransaction(client, "a").isCommitRequested = true
				group, coordinator := s.findCoordinator(id)
				holdCommits := func() {
					query := transactions.CommitQuery{HoldMillis: transactions.MaxCommitHold.Milliseconds()}
					require.NoError(t, s.awaitError(func(done func(error)) {
						coordinator.process.node.ListCommits(group, query, func(_ *transactions.Commits, err error) { done(err) })
					}))
				}
				holdCommits()
				var results []error
				end := transactions.EndRequest{
					ID: id.name, Producer: client.producer, IsCommit: true, ConnectionTime: client.connectionTime, MayBeUnrepeatable: true,
				}
				coordinator.process.node.GetTransactions().EndTransaction(end, func(_ transactions.Producer, err error) { results = append(results, err) })
				s.scheduler.RunFor(transactions.MaxCommitHold - time.Second)
				require.Empty(t, results)
				if isExtended {
					holdCommits()
				}
				s.scheduler.RunFor(3 * time.Second)
				require.Equal(t, []error{nil}, results)
			})
		})
	}
	require.LessOrEqual(t, transactions.MaxCommitHold, 20*time.Second)
}

package sim

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/node"
	"pacelog/internal/node/transactions"
)

type endedPermit struct{}

func (endedPermit) Check() error { return errors.New("revoked") }

func TestRequestWhoseAccessHasEndedFencesNoTransaction(t *testing.T) {
	t.Parallel()
	runScenario(t, 1, 1, func(s *scenario) {
		id := s.createCoordinators(time.Hour, nil)
		open := s.writeTransaction(s.initClient(id, true), "a")
		require.ErrorIs(t, s.awaitError(func(done func(error)) {
			request := transactions.InitRequest{ID: id.name, Expected: transactions.NoProducer, Timeout: time.Minute, Permit: endedPermit{}}
			s.leader.process.node.GetTransactions().InitProducer(request, func(_ transactions.Producer, err error) { done(err) })
		}), node.ErrNotLeader)
		require.ErrorIs(t, s.awaitError(func(done func(error)) {
			s.leader.process.node.GetTransactions().AbortTransaction(dataGroup, open.client.producer, endedPermit{}, done)
		}), node.ErrNotLeader)
		require.NoError(t, s.tryEnd(open, true))
	})
}

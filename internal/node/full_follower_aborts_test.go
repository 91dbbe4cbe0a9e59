package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/batch"
	"pacelog/internal/node/transactions"
)

func (s *scenario) abortTransactions(transactionCount int) {
	for range transactionCount {
		producer := s.beginTransaction(testGroup)
		data := batch.BuildTransactional([]batch.Record{{Key: []byte("aborted"), Value: []byte("aborted")}}, producer.ID, producer.Epoch)
		copy(data[53:57], make([]byte, 4)) // the first sequence
		s.awaitCall(func(done func(error)) {
			s.findLeader().node.Append(&AppendRequest{
				Group: testGroup, Batch: data, Stream: &Stream{}, TransactionalID: testTransactionalID, Timeout: time.Minute,
				Done: func(result AppendResult) { done(result.Err) },
			})
		})
		s.callCoordinator(func(coordinator Transactions, done func(error)) {
			request := transactions.EndRequest{ID: testTransactionalID, Producer: producer, BumpsEpoch: true}
			coordinator.EndTransaction(request, func(_ transactions.Producer, err error) { done(err) })
		})
	}
}

func TestFullFollowerReplacesItsFilesIfItsGapHasThePageOfItsAborts(t *testing.T) {
	t.Parallel()
	s := newScenarioWithMemory(t, 8<<20)
	s.abortTransactions(100)
	s.appendReplacedValues(400, 400)
	s.runFor(time.Minute)
	s.fillToReserve(s.third)
	s.appendIncompressible(s.leader, 20)
	s.abortTransactions(50)
	s.replaceValuesAndCompact(400)
	s.runFor(3 * time.Minute)
	require.False(t, s.third.node.disk.IsFull())
	require.Equal(t, readValues(t, s.leader.node, Linearizable, s.awaitCall), readValues(t, s.third.node, Local, s.awaitCall))
}

package replica

import (
	"testing"

	"github.com/stretchr/testify/require"

	"pacelog/internal/batch"
	"pacelog/internal/raft"
	"pacelog/internal/version"
)

const testPageLength = 256

func newTransactionalLeader(t *testing.T) *testHost {
	t.Parallel()
	h := newLeader(t)
	h.ProposeClusterVersion(version.Cluster5)
	h.commit()
	return h
}

func buildTransactionalBatch(producerID int64, sequence int32) batch.Batch {
	data := buildBatch(producerID, 0, sequence, 1)
	data[22] |= 0x10
	return data
}

// appendTransactional commits the batch if it is new.
func (h *testHost) appendTransactional(producerID int64, sequence int32) (outcome Outcome) {
	p := &Proposal{Batch: buildTransactionalBatch(producerID, sequence), Completer: CompleterFunc(func(result Outcome) { outcome = result })}
	if checked := h.DeduplicateTransactional(p); checked.Classification == NewBatch {
		h.Propose(p, &checked)
	} else {
		h.AnswerUnproposed(p, &checked)
	}
	h.commit()
	return outcome
}

func (h *testHost) commitMarker(transaction Transaction, isCommit bool) {
	h.ProposeMarker(&MarkerProposal{Transaction: transaction, IsCommit: isCommit, PageLength: testPageLength, Completer: CompleterFunc(func(Outcome) {})})
	h.commit()
}

func TestRetryIsAcknowledgedOnlyInItsOwnTransaction(t *testing.T) {
	h := newTransactionalLeader(t)
	first, second := Transaction{ID: "id", ProducerID: 7, Serial: 1}, Transaction{ID: "id", ProducerID: 7, Serial: 2}
	require.NoError(t, h.ProposeBegin(first, testPageLength))
	require.Equal(t, Outcome{}, h.appendTransactional(7, 0))
	require.Equal(t, Outcome{IsDuplicate: true}, h.appendTransactional(7, 0))
	h.commitMarker(first, false)
	require.NoError(t, h.ProposeBegin(second, testPageLength))
	require.ErrorIs(t, h.appendTransactional(7, 0).Err, ErrTransactionState)
	require.Equal(t, Outcome{BaseOffset: 2}, h.appendTransactional(7, 1))
}

func TestProducerWithAnOpenTransactionWritesNothingOutsideIt(t *testing.T) {
	h := newTransactionalLeader(t)
	require.NoError(t, h.ProposeBegin(Transaction{ID: "id", ProducerID: 7, Serial: 1}, testPageLength))
	require.ErrorIs(t, h.appendKafka(7, 0, 0, 1).Err, ErrTransactionState)
	require.NoError(t, h.appendKafka(8, 0, 0, 1).Err)
}

// A recovery has lost the marker of the first transaction, which has the same epoch as the second.
func TestNewLeaderAsksAgainAndAbortsAnEarlierTransaction(t *testing.T) {
	h := newTransactionalLeader(t)
	require.NoError(t, h.ProposeBegin(Transaction{ID: "id", ProducerID: 7, Serial: 1}, testPageLength))
	require.NoError(t, h.appendTransactional(7, 0).Err)
	isOpen := func(transactionalID string) bool {
		isOpen, err := h.CheckTransaction(transactionalID, buildTransactionalBatch(7, 1))
		require.NoError(t, err)
		return isOpen
	}
	require.True(t, isOpen("id"))
	require.False(t, isOpen("other"))
	h.NewLeaderEntry(raft.Cause{})
	require.False(t, isOpen("id"))

	require.NoError(t, h.ProposeBegin(Transaction{ID: "id", ProducerID: 7, Serial: 2}, testPageLength))
	require.Equal(t, Outcome{BaseOffset: 2}, h.appendTransactional(7, 1))
	require.Len(t, h.GetState().Aborted.Entries, 1)
	require.EqualValues(t, 2, h.GetState().GetStableEnd())
}

func TestOpenTransactionsAreBounded(t *testing.T) {
	h := newTransactionalLeader(t)
	for producerID := range int64(maxOpenTransactionCount) {
		require.NoError(t, h.ProposeBegin(Transaction{ID: "id", ProducerID: producerID, Serial: 1}, testPageLength))
	}
	next := Transaction{ID: "id", ProducerID: maxOpenTransactionCount, Serial: 1}
	require.ErrorIs(t, h.ProposeBegin(next, testPageLength), ErrTooManyTransactions)
	h.commitMarker(Transaction{ID: "id", Serial: 1}, true)
	require.NoError(t, h.ProposeBegin(next, testPageLength))
}

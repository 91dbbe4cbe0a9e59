package replica

import (
	"errors"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"pacelog/internal/aborted"
	"pacelog/internal/batch"
	"pacelog/internal/expectedtest"
	"pacelog/internal/raft"
	"pacelog/internal/storage/segment"
	"pacelog/internal/version"
)

// scanWithoutFirstMarker returns the aborted transactions that a recovery finds after the loss of offset 1.
func (h *testHost) scanWithoutFirstMarker(t *testing.T) []aborted.Entry {
	var batches []batch.Batch
	for _, committed := range h.GetBatchesInMemory(segment.Range{End: h.GetState().NextOffset}, 1<<20) {
		batches = append(batches, committed.Data)
	}
	batches[1] = nil
	return scanTransactions(t, &segment.Coverage{}, batches...)
}

// Each transaction has one record, and the recovery has lost the first marker.
func TestLaterMarkerTellsTheOutcomeOfALostOne(t *testing.T) {
	for name, test := range map[string]struct {
		isFirstCommitted, isSecondCommitted bool
		expectedAborted                     []aborted.Entry
	}{
		"two commits":   {true, true, nil},
		"commit, abort": {true, false, []aborted.Entry{{FirstOffset: 2, LastOffset: 3, ProducerID: 7}}},
		"abort, commit": {false, true, []aborted.Entry{{FirstOffset: 0, LastOffset: 1, ProducerID: 7}}},
		"two aborts":    {false, false, []aborted.Entry{{FirstOffset: 0, LastOffset: 3, ProducerID: 7}}},
	} {
		t.Run(name, func(t *testing.T) {
			h := newLeader(t)
			h.ProposeClusterVersion(version.Cluster6)
			for index, isCommit := range []bool{test.isFirstCommitted, test.isSecondCommitted} {
				h.commit()
				h.NewLeaderEntry(raft.Cause{})
				transaction := Transaction{ID: "id", ProducerID: 7, Serial: uint64(index + 1)}
				require.NoError(t, h.ProposeBegin(transaction, testPageLength))
				require.NoError(t, h.appendTransactional(7, int32(index)).Err)
				h.commitMarker(transaction, isCommit)
			}
			require.Equal(t, test.expectedAborted, h.scanWithoutFirstMarker(t))
		})
	}
}

func TestSplitCommitsOnlyTheRecordsBeforeEveryLostRange(t *testing.T) {
	for expectedStart, lost := range map[int64][]segment.Range{
		3: {{Start: 2, End: 3}},
		2: {{Start: 2, End: 3}, {Start: 0, End: 2}}, // a recovery lowers the first offset into a range that follows the entryBegin
		4: {{Start: 3, End: 4}, {Start: 0, End: 1}}, // so this range precedes the transaction
	} {
		h := newLeader(t)
		h.ProposeClusterVersion(version.Cluster6)
		h.commit()
		require.NoError(t, h.appendKafka(8, 0, 0, 1).Err)
		require.NoError(t, h.ProposeBegin(Transaction{ID: "id", ProducerID: 7, Serial: 1}, testPageLength))
		for sequence := range int32(4) {
			require.NoError(t, h.appendTransactional(7, sequence).Err)
		}
		require.False(t, h.MayHaveLaterRecords(h.FindProposedTransaction(7)))
		h.state.addLostRanges(lost)
		require.True(t, h.MayHaveLaterRecords(h.FindProposedTransaction(7)))
		next := Transaction{ID: "id", ProducerID: 7, Serial: 2}
		require.True(t, h.ProposeSplit(next))
		h.commit()
		require.Equal(t, expectedStart, h.GetState().GetStableEnd())
		h.commitMarker(next, false)
		require.Equal(t, []aborted.Entry{{FirstOffset: expectedStart, LastOffset: 5, ProducerID: 7}}, h.GetState().Aborted.Entries)
	}
}

// scanAroundForeignAborts commits two transactions of producer 7, between which abortCount other producers abort one each.
// It returns an error if the first counts as aborted without its marker.
func scanAroundForeignAborts(t *testing.T, abortCount int, startsNewTerm bool) error {
	h := newLeader(t)
	h.ProposeClusterVersion(version.Cluster6)
	h.runTransaction(t, Transaction{"id", 7, 0, 1}, true)
	for index := range abortCount {
		h.runTransaction(t, Transaction{"other", int64(8 + index), 0, 1}, false)
	}
	if startsNewTerm {
		h.NewLeaderEntry(raft.Cause{})
	}
	h.runTransaction(t, Transaction{"id", 7, 0, 2}, true)
	if slices.ContainsFunc(h.scanWithoutFirstMarker(t), func(entry aborted.Entry) bool { return entry.FirstOffset == 0 }) {
		return errors.New("the committed transaction counts as aborted")
	}
	return nil
}

func (h *testHost) runTransaction(t *testing.T, transaction Transaction, isCommit bool) {
	require.NoError(t, h.ProposeBegin(transaction, testPageLength))
	require.NoError(t, h.appendTransactional(transaction.ProducerID, int32(transaction.Serial-1)).Err)
	h.commitMarker(transaction, isCommit)
}

func TestAbortOfAnotherProducerDoesNotHideATransactionWithALostMarker(t *testing.T) {
	t.Run("one abort", func(t *testing.T) { require.NoError(t, scanAroundForeignAborts(t, 1, false)) })
	t.Run("one abort in an earlier term", func(t *testing.T) { require.NoError(t, scanAroundForeignAborts(t, 1, true)) })
	t.Run("a page of aborts", func(t *testing.T) { require.NoError(t, scanAroundForeignAborts(t, maxRecentAbortCount, false)) })
}

func TestPageOfForeignAbortsDoesNotHideATransactionWithALostMarker(t *testing.T) {
	expectedtest.RequireFailure(t, scanAroundForeignAborts(t, testPageLength+1, true), "counts as aborted")
}

// The producer's own abort has left the leader's list, or is in a page when the term starts.
func TestMarkerNeverOmitsAnAbortOfItsProducer(t *testing.T) {
	for _, abortCount := range []int{0, 1, testPageLength + 1, maxRecentAbortCount + 1} {
		for _, startsNewTerm := range []bool{false, true} {
			h := newLeader(t)
			h.ProposeClusterVersion(version.Cluster6)
			h.runTransaction(t, Transaction{"id", 7, 0, 1}, false)
			for index := range abortCount {
				h.runTransaction(t, Transaction{"other", int64(8 + index), 0, 1}, false)
			}
			if startsNewTerm {
				h.NewLeaderEntry(raft.Cause{})
			}
			h.runTransaction(t, Transaction{"id", 7, 0, 2}, true)
			end := h.GetState().NextOffset
			marker := h.GetBatchesInMemory(segment.Range{Start: end - 1, End: end}, 1<<20)[0].Data.DecodeMarker()
			require.False(t, marker.HasNoAbortSince(0, end-1), "abortCount %d, startsNewTerm %t", abortCount, startsNewTerm)
		}
	}
}

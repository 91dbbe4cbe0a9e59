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

func TestAbortOfAnotherProducerDoesNotHideATransactionWithALostMarker(t *testing.T) {
	h := newLeader(t)
	h.ProposeClusterVersion(version.Cluster6)
	for _, transaction := range []Transaction{{"id", 7, 0, 1}, {"other", 8, 0, 1}, {"id", 7, 0, 2}} {
		require.NoError(t, h.ProposeBegin(transaction, testPageLength))
		require.NoError(t, h.appendTransactional(transaction.ProducerID, int32(transaction.Serial-1)).Err)
		h.commitMarker(transaction, transaction.ID == "id")
	}
	var err error
	if slices.ContainsFunc(h.scanWithoutFirstMarker(t), func(entry aborted.Entry) bool { return entry.ProducerID == 7 }) {
		err = errors.New("the committed transaction counts as aborted")
	}
	expectedtest.RequireFailure(t, err, "counts as aborted")
}

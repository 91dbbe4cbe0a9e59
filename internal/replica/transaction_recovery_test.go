package replica

import (
	"testing"

	"github.com/stretchr/testify/require"

	"pacelog/internal/aborted"
	"pacelog/internal/batch"
	"pacelog/internal/storage/segment"
	"pacelog/internal/storage/vfs/memfs"
)

// scanTransactions returns the aborted transactions that a recovery finds in batches, by offset, of producer 7.
func scanTransactions(t *testing.T, coverage *segment.Coverage, batches ...batch.Batch) []aborted.Entry {
	h := newTransactionalLeader(t)
	h.RefreshGaps(coverage)
	scan := h.NewLostState(10, &StateRequest{}).scan.transactions
	for offset, data := range batches {
		if data != nil {
			data.SetPosition(int64(offset), 1)
			scan.addStoredBatch(data)
		}
	}
	return scan.state.Aborted.Entries
}

func TestLostMarkerDoesNotHideTheNextCommittedTransaction(t *testing.T) {
	commit := batch.BuildMarker(batch.Marker{ProducerID: 7, IsCommit: true, OffsetCount: 1}, 0)
	require.Equal(t, []aborted.Entry{{FirstOffset: 0, LastOffset: 1, ProducerID: 7}},
		scanTransactions(t, &segment.Coverage{}, buildTransactionalBatch(7, 0), nil, buildTransactionalBatch(7, 1), commit))
}

func TestAbandonedRangeIsNoCompactionPointForTheTransactionsBeforeIt(t *testing.T) {
	store, _, err := segment.Open(memfs.New(1), "/store", segment.Options{})
	require.NoError(t, err)
	_, err = store.WriteAndSync([]segment.Block{segment.EncodeEmptyBlock(segment.Range{Start: 1, End: 2}, 1)})
	require.NoError(t, err)
	emptyAbort := batch.BuildMarker(batch.Marker{ProducerID: 7}, 0)
	require.Equal(t, []aborted.Entry{{FirstOffset: 0, LastOffset: 2, ProducerID: 7}},
		scanTransactions(t, store.GetCoverage(), buildTransactionalBatch(7, 0), nil, emptyAbort))
}

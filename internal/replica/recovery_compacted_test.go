package replica

import (
	"testing"

	"github.com/stretchr/testify/require"

	"pacelog/internal/raft"
	"pacelog/internal/storage/segment"
	"pacelog/internal/storage/vfs/memfs"
)

func TestRecoveredLogReachesTheCompactionPointOfItsSegments(t *testing.T) {
	const compactionPoint = 5
	store, _, err := segment.Open(memfs.New(1), "/store", segment.Options{})
	require.NoError(t, err)
	data := buildBatch(2, 0, 0, 1)
	data.SetPosition(0, 1)
	block := segment.Options{}.EncodeBlocks([]segment.Batch{{Data: data}}, false)[0]
	_, err = store.WriteAndSync([]segment.Block{block.WithCompactionPoint(compactionPoint)})
	require.NoError(t, err)

	entries := []receivedEntry{{1, 1, nil, false}, {1, 2, new(int64(0)), false}, {1, 3, new(int64(1)), false}}
	for batchCount := range int64(3) {
		source, _ := replayReceivedEntries(t, entries[:1+batchCount]...)
		if batchCount > 0 { // a second batch stays uncommitted
			source.Step(2, &raft.Message{Kind: raft.MessageAppend, From: 2, To: 1, Term: 1, Index: 2, LogTerm: 1, Commit: 2})
		}
		source.RefreshGaps(store.GetCoverage())
		source.AdoptStoredRecords()
		require.EqualValues(t, 1, source.state.NextOffset, "the plan ranks the copy by this offset, batchCount %d", batchCount)
		recovered, err := source.PlanRecovery(&testHost{}, raft.Member{Node: 1}, 0)
		require.NoError(t, err)
		recovered.RefreshGaps(store.GetCoverage())
		require.EqualValues(t, compactionPoint, recovered.state.NextOffset, "batchCount %d", batchCount)
		require.Equal(t, []segment.Range{{Start: max(1, batchCount), End: compactionPoint}}, recovered.GetGaps(), "batchCount %d", batchCount)
	}
}

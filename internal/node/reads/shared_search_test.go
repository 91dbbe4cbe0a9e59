package reads

import (
	"encoding/binary"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"pacelog/internal/batch"
)

func TestSharedReadAssignsOnlyTheBatchAtEachOffset(t *testing.T) {
	buildBatch := func(offset uint64, recordCount int) batch.Batch {
		data := batch.Build(make([]batch.Record, recordCount))
		binary.BigEndian.PutUint64(data, offset)
		return data
	}
	var searches []*retrySearch
	for offset := range int64(8) {
		searches = append(searches, &retrySearch{retry: buildBatch(0, 1), knownOffset: &offset})
	}
	part := &GroupRead{Chunks: [][]byte{slices.Concat(buildBatch(1, 1), buildBatch(2, 2)), buildBatch(5, 1)}, NextOffset: 7}
	require.Equal(t, 2, assignStoredBatches(searches, part))
	var offsets []int64
	for index, search := range searches {
		offsets = append(offsets, *search.knownOffset)
		require.Equal(t, index < 2, search.found != nil)
		require.Equal(t, *search.knownOffset != 7, search.hasSharedRead)
	}
	require.Equal(t, []int64{1, 5}, offsets[:2])
	require.ElementsMatch(t, []int64{0, 2, 3, 4, 6, 7}, offsets[2:])
}

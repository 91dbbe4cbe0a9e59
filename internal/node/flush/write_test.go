package flush

import (
	"testing"

	"github.com/stretchr/testify/require"

	"pacelog/internal/storage/segment"
)

func TestMergeStopsAtTheWindowAndAtAnUnencodedWrite(t *testing.T) {
	var f groupState
	for offset := range int64(5) {
		block := segment.Block{Range: segment.Range{Start: offset, End: offset + 1}, Encoded: make([]byte, 100)}
		f.writes = append(f.writes, &segmentWrite{blocks: []segment.Block{block}, isEncoded: offset != 3, startOffset: offset, rawBytes: 1000})
	}
	f.mergeWrites(299)
	require.Len(t, f.writes, 4)
	f.mergeWrites(1000)
	require.Len(t, f.writes, 3)
	require.Equal(t, 3000, f.writes[0].rawBytes)
	require.EqualValues(t, 3, f.writes[1].startOffset)
	for index, block := range f.writes[0].blocks {
		require.EqualValues(t, index, block.Start)
	}
}

func TestReferencesThatContainTheirBatchesArePaced(t *testing.T) {
	newWrite := func(encodedBytes int) *segmentWrite {
		return &segmentWrite{hasReferences: true, blocks: []segment.Block{{RawBytes: 256 << 10, Encoded: make([]byte, encodedBytes)}}}
	}
	require.True(t, newWrite(6<<10).isSmallBesideTheWAL())
	require.False(t, newWrite(100<<10).isSmallBesideTheWAL())
}

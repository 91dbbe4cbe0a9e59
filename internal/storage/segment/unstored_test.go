package segment_test

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"pacelog/internal/storage/segment"
	"pacelog/internal/storage/segment/segmenttest"
	"pacelog/internal/storage/vfs/memfs"
)

// The bounds fall inside batches, as a log start does.
func TestEncodeRangeReturnsWhatAReadWould(t *testing.T) {
	log := &segmenttest.Log{}
	log.AppendRandom(rand.New(rand.NewPCG(1, 0)), 60, segmenttest.Shape{MaxRecordCount: 20, ValueBytes: 200})
	store := openStore(t, memfs.New(1))
	writeAndSync(t, store, log.GetBatches(segment.Range{End: log.End}))
	joinBatches := func(blocks []segment.Block, bounds segment.Range) (data []byte) {
		require.Equal(t, bounds, segment.Range{Start: blocks[0].Start, End: blocks[len(blocks)-1].End})
		for _, block := range blocks {
			var err error
			data, err = block.AppendBatches(data)
			require.NoError(t, err)
		}
		return data
	}
	for start := int64(0); start < log.End; start += 97 {
		bounds := segment.Range{Start: start, End: min(start+97, log.End)}
		encoded, err := store.EncodeRange(log.GetBatches(bounds), bounds)
		require.NoError(t, err)
		stored, _, err := store.ReadSpanBlocks(bounds, 1<<20)
		require.NoError(t, err)
		require.Equal(t, joinBatches(stored, bounds), joinBatches(encoded, bounds))
	}
}

func TestOpenRemovesANeverSyncedFileWithoutASync(t *testing.T) {
	fs, log := memfs.New(1), generateLog(1, 10)
	_, err := openStore(t, fs).Write(smallOptions.EncodeBlocks(log.GetBatches(segment.Range{End: log.End}), true))
	require.NoError(t, err)
	_, usage, err := segment.Open(fs, directory, smallOptions)
	require.NoError(t, err)
	require.Zero(t, usage.SyncCount)
	names, err := fs.List(directory)
	require.NoError(t, err)
	require.Empty(t, names)
}

package segment_test

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"pacelog/internal/storage/segment"
	"pacelog/internal/storage/segment/segmenttest"
	"pacelog/internal/storage/vfs"
	"pacelog/internal/storage/vfs/memfs"
)

func openCachedStore(t *testing.T, fs vfs.FS, isCompressible bool, cacheBytes int) (*segment.Store, *segmenttest.Log) {
	log, options := &segmenttest.Log{}, segment.Options{ReadCache: segment.NewReadCache(cacheBytes)}
	log.AppendRandom(rand.New(rand.NewPCG(1, 0)), 3000, segmenttest.Shape{MaxRecordCount: 1, ValueBytes: 1000, IsCompressible: isCompressible})
	store, _, err := segment.Open(fs, directory, options)
	require.NoError(t, err)
	for batches := range slices.Chunk(log.Batches, 250) {
		_, err = store.Write(options.EncodeBlocks(batches, true))
		require.NoError(t, err)
	}
	return store, log
}

// measureReplay returns the bytes read per stored byte served, for readers that take turns and start a turn apart.
func measureReplay(t *testing.T, store *segment.Store, log *segmenttest.Log, readerCount, maxBytes int) float64 {
	offsets := make([]int64, readerCount)
	var total vfs.Usage
	for turn := 1; offsets[readerCount-1] < log.End; turn++ {
		for index, offset := range offsets[:min(turn, readerCount)] {
			if offset == log.End {
				continue
			}
			data, nextOffset, usage, err := store.ReadBatches(segment.Range{Start: offset, End: log.End}, maxBytes)
			require.NoError(t, err)
			require.LessOrEqual(t, len(data), maxBytes)
			require.True(t, bytes.Equal(log.GetBytes(segment.Range{Start: offset, End: nextOffset}), data))
			total.Add(usage)
			offsets[index] = nextOffset
		}
	}
	return float64(total.ReadBytes) / float64(store.GetCoverage().StoredBytes) / float64(readerCount)
}

func TestSmallReadsReadEachStoredByteOnce(t *testing.T) {
	for _, isCompressible := range []bool{false, true} {
		store, log := openCachedStore(t, memfs.New(1), isCompressible, 1<<20)
		for _, maxBytes := range []int{16 << 10, 200 << 10, 1 << 20} {
			require.InDelta(t, 1, measureReplay(t, store, log, 4, maxBytes), 0.1, "isCompressible %v, maxBytes %d", isCompressible, maxBytes)
		}
	}
}

func TestReaderWithoutRoomForItsBlockRereadsOnlyThatBlock(t *testing.T) {
	store, log := openCachedStore(t, memfs.New(1), true, 8<<10)
	require.InDelta(t, 2.8, measureReplay(t, store, log, 2, 80<<10), 0.8)
}

func TestPartialReadDropsADamagedSpan(t *testing.T) {
	for _, position := range []int64{0, 4, 100} { // the version, the size, the payload
		fs := memfs.New(1)
		store, log := openCachedStore(t, fs, true, 1<<20)
		require.NoError(t, fs.FlipBit(fs.ListFiles()[0].Path, (2*vfs.Alignment+position)*8))
		_, _, _, err := store.ReadBatches(segment.Range{Start: 1, End: log.End}, 4096)
		require.ErrorIs(t, err, vfs.ErrDamaged)
		require.Positive(t, store.GetCoverage().Written[0].Start)
	}
}

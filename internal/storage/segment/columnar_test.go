package segment_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"pacelog/internal/batch"
	"pacelog/internal/storage/columnar"
	"pacelog/internal/storage/segment"
	"pacelog/internal/storage/segment/segmenttest"
	"pacelog/internal/storage/vfs/memfs"
)

const columnarCodec = 2

func newColumnarOptions(t testing.TB) segment.Options {
	return segment.Options{AllowsColumnar: func() bool { return true }, OnCodecError: func(err error) { t.Error(err) }}
}

func generateSpeedLog(recordCount int) *segmenttest.Log {
	log, random := &segmenttest.Log{}, rand.New(rand.NewPCG(1, 2))
	for index := range int64(recordCount) {
		value := fmt.Appendf(nil, `{"sequence":%d,"speed_kmh":%.1f,"firmware":"%0300d"}`, index, random.Float64()*90, 1)
		log.Append([]batch.Record{{Timestamp: index, Key: []byte("truck"), Value: value}}, index)
	}
	return log
}

func TestColumnarBlocksNeedPermission(t *testing.T) {
	log := generateSpeedLog(100)
	for _, isAllowed := range []bool{false, true} {
		blocks := segment.Options{AllowsColumnar: func() bool { return isAllowed }}.EncodeBlocks(log.Batches, true)
		require.Equal(t, isAllowed, blocks[0].Encoded[1] == columnarCodec)
	}
}

func TestColumnarBlocksGrowOnlyIfTheyCompress(t *testing.T) {
	require.Len(t, newColumnarOptions(t).EncodeBlocks(generateSpeedLog(1100).Batches, true), 1)
	random := &segmenttest.Log{}
	random.AppendRandom(rand.New(rand.NewPCG(1, 2)), 480, segmenttest.Shape{KeyCount: 20, MaxRecordCount: 1, ValueBytes: 1000})
	blocks := newColumnarOptions(t).EncodeBlocks(random.Batches, true)
	require.Len(t, blocks, 4)
	for _, block := range blocks {
		require.LessOrEqual(t, int64(len(block.Encoded)), (block.End-block.Start)*1010)
	}
}

func TestUnverifiedColumnarBlockIsStoredWithZstd(t *testing.T) {
	log, options := generateSpeedLog(100), newColumnarOptions(t)
	log.Batches[50].Data[17] ^= 1 // a CRC that the decoder would not reproduce
	var reported error
	options.OnCodecError = func(err error) { reported = err }
	blocks := options.EncodeBlocks(log.Batches, true)
	require.ErrorIs(t, reported, columnar.ErrVerification)
	raw, err := blocks[0].AppendBatches(nil)
	require.NoError(t, err)
	require.Equal(t, log.GetBytes(segment.Range{End: log.End}), raw)
}

func TestLargeColumnarBlocksServeReadsOfAnySize(t *testing.T) {
	log := generateSpeedLog(5000)
	for _, cacheBytes := range []int{4 << 10, 256 << 10, 8 << 20} {
		options := newColumnarOptions(t)
		options.ReadCache = segment.NewReadCache(cacheBytes)
		store, _, err := segment.Open(memfs.New(1), "/", options)
		require.NoError(t, err)
		_, err = store.Write(options.EncodeBlocks(log.Batches, true))
		require.NoError(t, err)
		for _, maxBytes := range []int{100 << 10, 700 << 10, 4 << 20} {
			bounds := segment.Range{Start: int64(maxBytes % 7), End: log.End - 3}
			data, err := segmenttest.ReadRange(store, bounds, maxBytes)
			require.NoError(t, err)
			require.True(t, bytes.Equal(log.GetBytes(bounds), data))
		}
	}
}

func TestSizeLookupFindsBatchesInsideAColumnarBlock(t *testing.T) {
	log, store := generateSpeedLog(1000), openStore(t, memfs.New(1))
	_, err := store.Write(newColumnarOptions(t).EncodeBlocks(log.Batches, true))
	require.NoError(t, err)
	for _, boundary := range []int64{1, 900, 999} {
		rawBytes := int64(len(log.GetBytes(segment.Range{Start: boundary, End: log.End})))
		for extraBytes := range int64(2) {
			offset, _, err := store.FindBatchBySize(rawBytes + extraBytes)
			require.NoError(t, err)
			require.Equal(t, boundary-extraBytes, offset)
		}
	}
}

package segment

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"pacelog/internal/batch"
	"pacelog/internal/storage/columnar"
)

var columnarOptions = Options{AllowsColumnar: func() bool { return true }}

// buildLargeBatches returns batches of values with 1,000 bytes, of which all but the first textBytes are random.
func buildLargeBatches(batchCount, recordCount, textBytes int) (batches []Batch, raw []byte) {
	random, digest := rand.NewChaCha8([32]byte{}), uint64(UnknownDigest)
	for index := range batchCount {
		records := make([]batch.Record, recordCount)
		for position := range records {
			value := make([]byte, 1000)
			_, _ = random.Read(value)
			for textIndex := range textBytes {
				value[textIndex] = "0123456789"[textIndex%10]
			}
			records[position] = batch.Record{Value: value, Timestamp: int64(index)}
		}
		data := batch.Build(records)
		data.SetPosition(int64(index*recordCount), 1)
		batches, raw = append(batches, Batch{Data: data, DigestBefore: digest}), append(raw, data...)
		digest = data.ExtendDigest(digest)
	}
	return batches, raw
}

// requireBlocksHold also verifies the checksum and the header of each block.
func requireBlocksHold(t *testing.T, blocks []Block, expected []byte) {
	t.Helper()
	var actual []byte
	for _, block := range blocks {
		decoded, err := decodeBlock(block.Encoded)
		require.NoError(t, err)
		require.Equal(t, block, decoded)
		start := len(actual)
		actual, err = decoded.AppendBatches(actual)
		require.NoError(t, err)
		batches := slices.Collect(batch.Split(actual[start:]))
		require.Equal(t, Range{batches[0].GetBaseOffset(), batches[len(batches)-1].GetNextOffset()}, block.Range)
		require.Equal(t, batches[len(batches)-1].GetMaxTimestamp(), block.maxTimestamp)
	}
	require.Equal(t, expected, actual)
}

func TestOnlyBatchesThatLookRandomSkipTheColumns(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		batchCount, recordCount, textBytes int
		expectedCodec                      byte
	}{
		{batchCount: 10, recordCount: 50, expectedCodec: codecRaw},
		{batchCount: 2, recordCount: 250, expectedCodec: codecRaw},
		{batchCount: 500, recordCount: 1, expectedCodec: codecColumnar}, // their headers take 6%
		{batchCount: 2, recordCount: 250, textBytes: 56, expectedCodec: codecRaw},
		{batchCount: 50, recordCount: 10, textBytes: 200, expectedCodec: codecColumnar},
		{batchCount: 2, recordCount: 250, textBytes: 200, expectedCodec: codecColumnar},
		{batchCount: 2, recordCount: 250, textBytes: 500, expectedCodec: codecColumnar},
	} {
		batches, raw := buildLargeBatches(test.batchCount, test.recordCount, test.textBytes)
		blocks := columnarOptions.EncodeBlocks(batches, true)
		requireBlocksHold(t, blocks, raw)
		reencoded := columnarOptions.encodeBlock(Block{}, raw, codecColumnar)
		for _, block := range append(blocks, reencoded) {
			require.Equal(t, test.expectedCodec, block.getCodec(), "%+v", test)
		}
	}
}

func TestEncodingOfABatchBecomesItsBlock(t *testing.T) {
	t.Parallel()
	batches, raw := buildLargeBatches(6, 10, 990)
	for _, index := range []int{0, 3, 4} {
		draft, err := columnar.NewDraft(batches[index].Data)
		require.NoError(t, err)
		batches[index].Columnar = draft.AppendEncoded(nil, batches[index].Data)
	}
	blocks := columnarOptions.EncodeBlocks(batches, true)
	requireBlocksHold(t, blocks, raw)
	require.Len(t, blocks, 5)
	for blockIndex, index := range map[int]int{0: 0, 2: 3, 3: 4} {
		require.Equal(t, batches[index].Columnar, blocks[blockIndex].getPayload())
	}
	for index := 1; index < len(blocks); index++ {
		require.Equal(t, blocks[index-1].digestAfter, blocks[index].digestBefore)
	}
	for _, block := range (Options{}).EncodeBlocks(batches, true) {
		require.NotEqual(t, byte(codecColumnar), block.getCodec())
	}
}

func TestLargeBatchesThatTheirProducerCompressedStayRaw(t *testing.T) {
	t.Parallel()
	batches, _ := buildLargeBatches(2, 250, 500)
	const attributesEnd, lz4Codec = 23, 3
	batches[0].Data[attributesEnd-1] = lz4Codec
	totalBytes := len(batches[0].Data) + len(batches[1].Data)
	require.False(t, isIncompressible(batches, totalBytes), "one batch is uncompressed")
	batches[1].Data[attributesEnd-1] = lz4Codec
	require.True(t, isIncompressible(batches, totalBytes))
}

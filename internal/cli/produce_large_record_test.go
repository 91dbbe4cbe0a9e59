package cli

import (
	"bytes"
	"compress/gzip"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kgo"

	"pacelog/internal/batch"
)

func TestCopyFitsARecordThatNeedsAStrongerCompression(t *testing.T) {
	t.Parallel()
	random, block := rand.New(rand.NewPCG(1, 2)), make([]byte, 100<<10)
	for index := range block {
		block[index] = byte(random.Uint32())
	}
	var words []byte
	for range 100_000 {
		start := 8 * random.IntN(200)
		words = append(words, block[start:start+3+random.IntN(5)]...)
	}
	gzipped, err := compressRecords(words, kgo.CodecGzip, gzip.DefaultCompression)
	require.NoError(t, err)
	for name, test := range map[string]struct {
		value         []byte
		maxBatchBytes int
	}{
		"distant repetitions": {bytes.Repeat(block, 5), len(block) + 1000},
		"default gzip":        {words, len(gzipped) + batch.HeaderBytes},
	} {
		require.NoError(t, checkLargeRecord(&kgo.Record{Value: test.value}, test.maxBatchBytes), name)
		require.Error(t, checkLargeRecord(&kgo.Record{Value: test.value}, test.maxBatchBytes/2), name)
		compressed, codec := fittingCompressor{test.maxBatchBytes}.Compress(nil, test.value)
		require.LessOrEqual(t, batch.HeaderBytes+len(compressed), test.maxBatchBytes, name)
		decompressed, err := kgo.DefaultDecompressor().Decompress(compressed, codec)
		require.NoError(t, err)
		require.True(t, bytes.Equal(test.value, decompressed), name)
	}
}

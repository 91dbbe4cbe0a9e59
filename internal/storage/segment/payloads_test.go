package segment_test

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"pacelog/internal/storage/segment"
	"pacelog/internal/storage/segment/segmenttest"
	"pacelog/internal/storage/vfs/memfs"
)

func TestPayloadsAreTheDecodedBatches(t *testing.T) {
	t.Parallel()
	random, log := rand.New(rand.NewPCG(1, 2)), &segmenttest.Log{}
	options := segment.Options{ReadCache: segment.NewReadCache(4 << 20)}
	store, _, err := segment.Open(memfs.New(1), "/store", options)
	require.NoError(t, err)
	for _, maxRecordCount := range []int{30, 600, 2, 100, 300} {
		first := len(log.Batches)
		log.AppendRandom(random, 8, segmenttest.Shape{MaxRecordCount: maxRecordCount, ValueBytes: 1000})
		_, err = store.Write(options.EncodeBlocks(log.Batches[first:], true))
		require.NoError(t, err)
	}
	sharedBytes, totalBytes := 0, 0
	for range 30 {
		// A reader starts and ends inside any batch.
		requested, maxBytes := segment.Range{Start: random.Int64N(log.End / 2), End: log.End - random.Int64N(1000)}, 1<<(14+random.IntN(7))
		for requested.Start < requested.End {
			stored, _, err := store.ReadStored(requested, maxBytes)
			require.NoError(t, err)
			payloads, nextOffset := stored.TakePayloads()
			expected, expectedOffset, _, err := store.ReadBatches(requested, maxBytes)
			require.NoError(t, err)
			if payloads != nil {
				require.True(t, bytes.Equal(expected, bytes.Join(payloads, nil)), "%v with maxBytes %d", requested, maxBytes)
				require.Equal(t, expectedOffset, nextOffset)
				sharedBytes += len(expected)
			}
			requested.Start, totalBytes = expectedOffset, totalBytes+len(expected)
		}
	}
	require.Greater(t, sharedBytes, totalBytes/2)
}

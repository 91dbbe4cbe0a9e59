package recovery

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"pacelog/internal/batch"
	"pacelog/internal/storage/segment"
	"pacelog/internal/storage/vfs"
	"pacelog/internal/storage/vfs/memfs"
)

// writeTerms writes a store with one span per term, from 1 to termCount, followed by emptyCount offsets without batches.
func writeTerms(t *testing.T, termCount, emptyCount int64) *memfs.FS {
	files := memfs.New(1)
	store, _, err := segment.Open(files, "/store", segment.Options{})
	require.NoError(t, err)
	for offset := range termCount {
		data := batch.Build([]batch.Record{{Value: fmt.Appendf(make([]byte, 256<<10), "term-%d", offset+1)}})
		data.SetPosition(offset, int32(offset+1))
		_, err = store.WriteAndSync(segment.Options{}.EncodeBlocks([]segment.Batch{{Data: data}}, false))
		require.NoError(t, err)
	}
	if emptyCount > 0 {
		_, err = store.WriteAndSync([]segment.Block{segment.EncodeEmptyBlock(segment.Range{Start: termCount, End: termCount + emptyCount}, 0)})
		require.NoError(t, err)
	}
	require.NoError(t, store.Close())
	return files
}

func TestLastTermPrecedesOffsetsWithoutBatches(t *testing.T) {
	for termCount := range int64(6) {
		for _, emptyCount := range []int64{0, 1, 2, 1000} {
			store, _, err := segment.Open(writeTerms(t, termCount, emptyCount), "/store", segment.Options{})
			require.NoError(t, err)
			term, err := readLastTerm(store)
			require.NoError(t, err)
			require.EqualValues(t, termCount, term, "emptyCount %d", emptyCount)
		}
	}
}

func TestLastTermPrecedesADamagedSpan(t *testing.T) {
	files := writeTerms(t, 5, 0)
	store, _, err := segment.Open(files, "/store", segment.Options{})
	require.NoError(t, err)
	for _, file := range files.ListFiles() {
		opened, err := files.Open(file.Path, vfs.Existing)
		require.NoError(t, err)
		content := vfs.NewBuffer(int(file.Size))
		_, err = opened.ReadAt(content, 0)
		require.NoError(t, err)
		if index := bytes.Index(content, []byte("term-5")); index >= 0 {
			require.NoError(t, files.FlipBit(file.Path, int64(8*index)))
		}
	}
	term, err := readLastTerm(store)
	require.NoError(t, err)
	require.EqualValues(t, 4, term)
	require.Equal(t, []segment.Range{{End: 4}}, store.GetCoverage().Written)
}

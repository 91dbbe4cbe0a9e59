package compaction

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"pacelog/internal/batch"
	"pacelog/internal/storage/segment"
)

// compressBatch returns plain as a client with compression.type=zstd sends it.
func compressBatch(t *testing.T, plain batch.Batch) batch.Batch {
	const zstdCodec = 4
	data, err := plain.Compress(zstdCodec)
	require.NoError(t, err)
	_, err = batch.Validate(data, true)
	require.NoError(t, err)
	return data
}

// When decompressed, the survivors of one small block are larger than the largest valid block.
func TestBlockThatExpandsPastTheBlockLimit(t *testing.T) {
	const batchCount, valueBytes = 5, 16 << 20
	var batches []segment.Batch
	for index := range int64(batchCount) {
		data := compressBatch(t, batch.Build([]batch.Record{{Key: fmt.Append(nil, index), Value: make([]byte, valueBytes)}, {Key: []byte("replaced"), Value: []byte("v")}}))
		data.SetPosition(2*index, 1)
		batches = append(batches, segment.Batch{Data: data})
	}
	last := batch.Build([]batch.Record{{Key: []byte("replaced"), Value: []byte("last")}})
	last.SetPosition(2*batchCount, 1)
	r := newReplica(t, 1, segment.Options{})
	r.write(t, append(batches, segment.Batch{Data: last}))
	r.compact(t, Target{CompactionPoint: last.GetNextOffset()})

	var offsets []int64
	for remaining := (segment.Range{End: last.GetNextOffset()}); remaining.Start < remaining.End; {
		data, nextOffset, _, err := r.store.ReadBatches(remaining, 1<<20)
		require.NoError(t, err)
		for contained := range batch.Split(data) {
			require.NoError(t, contained.VisitKeys(func(record batch.KeyedRecord) { offsets = append(offsets, record.Offset) }))
		}
		remaining.Start = nextOffset
	}
	require.Equal(t, []int64{0, 2, 4, 6, 8, 10}, offsets)
}

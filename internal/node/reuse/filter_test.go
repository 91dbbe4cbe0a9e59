package reuse

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"pacelog/internal/batch"
	"pacelog/internal/storage/compaction"
	"pacelog/internal/storage/segment"
	"pacelog/internal/storage/segment/segmenttest"
	"pacelog/internal/storage/vfs/memfs"
)

const batchCount, recordsPerBatch = 100, 8

// readCompacted returns offsets of a log whose values start with prefix, compacted through point.
func readCompacted(t *testing.T, prefix string, blockBytes int, point int64, offsets segment.Range) []segment.Block {
	log, random := &segmenttest.Log{}, rand.New(rand.NewPCG(1, 1))
	for range batchCount {
		records := make([]batch.Record, recordsPerBatch)
		for index := range records {
			records[index] = batch.Record{Key: fmt.Append(nil, random.IntN(500)), Value: fmt.Append(nil, prefix, random.Int())}
		}
		log.Append(records, 0)
	}
	options := segment.Options{BlockBytes: blockBytes}
	store, _, err := segment.Open(memfs.New(1), "/store", options)
	require.NoError(t, err)
	_, err = store.WriteAndSync(options.EncodeBlocks(log.Batches, true))
	job := compaction.NewJob(store, compaction.Target{CompactionPoint: point}, 1<<20)
	for isDone := false; !isDone && err == nil; {
		isDone, _, err = job.Step()
	}
	require.NoError(t, err)
	blocks, _, err := store.ReadBlocks(offsets, math.MaxInt32)
	require.NoError(t, err)
	return blocks
}

func describeBlocks(t *testing.T, blocks []segment.Block) *answer {
	hasher := newRecordHasher(blocks[0].Start, math.MaxInt64)
	for index, isAdded := 0, true; index < len(blocks) && isAdded; index++ {
		var err error
		isAdded, err = hasher.addBlock(&blocks[index])
		require.NoError(t, err)
	}
	return &answer{summary: hasher.getSummary(), Offsets: hasher.getOffsets()}
}

func TestFilterReproducesTheMembersRecordsOrNothing(t *testing.T) {
	const end = batchCount * recordsPerBatch
	random := rand.New(rand.NewPCG(2, 2))
	for range 20 {
		offsets := segment.Range{Start: random.Int64N(100), End: end - random.Int64N(400)} // mostly inside batches
		member := describeBlocks(t, readCompacted(t, "value", 500+random.IntN(2000), end*3/4, offsets))
		filter := func(prefix string, point int64) []segment.Block {
			blocks, err := filterBlocks(segment.Options{}, readCompacted(t, prefix, 500+random.IntN(2000), point, offsets), member)
			require.NoError(t, err)
			return blocks
		}
		for _, point := range []int64{0, end / 2, end * 3 / 4} {
			stored, err := segment.DecodeBlocks(segment.AppendEncoded(nil, filter("value", point)))
			require.NoError(t, err)
			require.Equal(t, member, describeBlocks(t, stored))
		}
		require.Empty(t, filter("value", end), "it lacks records of the member")
		require.Empty(t, filter("other", 0), "it has another history")
	}
}

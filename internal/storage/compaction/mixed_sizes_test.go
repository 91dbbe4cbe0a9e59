package compaction

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"pacelog/internal/batch"
	"pacelog/internal/storage/segment"
	"pacelog/internal/storage/segment/segmenttest"
)

func TestEstimateWeighsCompressedRecordsBySize(t *testing.T) {
	log, random := &segmenttest.Log{}, rand.NewChaCha8([32]byte{})
	for index := range 300 {
		records := []batch.Record{{Key: []byte("replaced"), Value: make([]byte, 3000)}}
		_, _ = random.Read(records[0].Value) // never fails
		for number := range 4 {
			records = append(records, batch.Record{Key: fmt.Append(nil, index, number), Value: []byte("live")})
		}
		log.Append(records, 0)
		log.Batches[index].Data = compressBatch(t, log.Batches[index].Data)
		log.Batches[index].DigestBefore = segment.UnknownDigest
	}
	r := newReplica(t, 1, smallOptions)
	r.write(t, log.Batches)
	sampler, _ := OpenSampler(r.store)
	runSampler(t, sampler, segment.Range{End: log.End})
	estimate := sampler.UpdateEstimate()
	require.Greater(t, estimate.GarbageBytes, estimate.TotalBytes*9/10)
}

func TestUncompactedBytesOfASegmentWithMixedSizes(t *testing.T) {
	const largeCount, largeBytes, smallCount = 40, 1 << 20, 5000
	log := &segmenttest.Log{}
	for index := range largeCount + smallCount {
		record := batch.Record{Key: fmt.Append(nil, index), Value: []byte("small")}
		if index < largeCount {
			record.Value = make([]byte, largeBytes)
		}
		log.Append([]batch.Record{record}, 0)
	}
	r := newReplica(t, 1, segment.Options{})
	r.write(t, log.Batches)
	r.compact(t, Target{CompactionPoint: largeCount})
	for range 2 {
		require.Less(t, r.store.GetCoverage().UncompactedBytes, int64(largeBytes))
		r.reopen(t)
	}
}

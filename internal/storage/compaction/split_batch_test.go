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

// formatRecords describes the records of data from offset start on. Its batches must not overlap.
func formatRecords(t testing.TB, data []byte, start int64) (records []string) {
	var previousEnd int64
	for contained := range batch.Split(data) {
		require.GreaterOrEqual(t, contained.GetBaseOffset(), previousEnd, "batches overlap")
		previousEnd = contained.GetNextOffset()
		require.NoError(t, contained.VisitRecords(func(record *batch.Record) bool {
			if record.Offset >= start {
				records = append(records, fmt.Sprintf("%d %d %s %x", record.Offset, record.Timestamp, record.Key, record.Value))
			}
			return true
		}))
	}
	return records
}

// Replicas divide a batch differently, so a range that ends between batches at one source ends inside one at another.
func TestBlocksThatEndInsideBatches(t *testing.T) {
	for seed := range uint64(*seedCount) {
		t.Run(fmt.Sprint("seed", seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 3))
			var log segmenttest.Log
			log.AppendRandom(random, 40, segmenttest.Shape{
				KeyCount: 30 << random.IntN(8), MaxRecordCount: 20, ValueBytes: 60, IsCompressible: true, TombstonePercent: 5,
			})
			for index := range log.Batches {
				if entry := &log.Batches[index]; seed%3 == 0 {
					entry.Data, entry.DigestBefore = compressBatch(t, entry.Data), segment.UnknownDigest
				}
			}
			options := segment.Options{
				BlockBytes: 512 << random.IntN(4), SegmentBytes: 4096 << random.IntN(4),
				AllowsColumnar: func() bool { return seed%2 == 0 },
			}
			sources := []*replica{newReplica(t, 1, options), newReplica(t, 2, options)}
			for _, source := range sources {
				source.write(t, log.Batches)
			}
			hasCompactedSource := seed%4 >= 2
			if hasCompactedSource {
				sources[1].compact(t, Target{CompactionPoint: log.GetBoundary(20)})
			}
			var parts []segment.Range
			for start := int64(0); start < log.End; start = parts[len(parts)-1].End {
				parts = append(parts, segment.Range{Start: start, End: min(log.End, start+1+random.Int64N(60))})
			}
			r := newReplica(t, 3, options)
			for _, index := range random.Perm(len(parts)) {
				require.NoError(t, segmenttest.CopyRange(r.store, sources[random.IntN(2)].store, parts[index], 2048))
			}
			r.write(t, nil)

			requireRecords := func(target Target) {
				expected := computeExpected(t, &log, target)
				for _, maxBytes := range []int{1, 2000, 1 << 20} {
					for _, start := range []int64{0, random.Int64N(log.End)} {
						data, err := segmenttest.ReadRange(r.store, segment.Range{Start: start, End: log.End}, maxBytes)
						require.NoError(t, err)
						require.Equal(t, formatRecords(t, expected, start), formatRecords(t, data, start),
							"target %+v, start %d, maxBytes %d", target, start, maxBytes)
					}
				}
			}
			if !hasCompactedSource {
				requireRecords(Target{})
			}
			for _, target := range []Target{{CompactionPoint: log.GetBoundary(30)}, {CompactionPoint: log.End, PurgePoint: log.End / 2}} {
				_, err := runJob(r.store, target, 4096<<random.IntN(8), func() {})
				require.NoError(t, err)
				requireRecords(target)
			}
		})
	}
}

// computeExpectedRecords is computeExpected for a CompactionPoint at any offset.
func computeExpectedRecords(t testing.TB, log *segmenttest.Log, target Target) []string {
	latestOffsets := map[string]int64{}
	for _, entry := range log.Batches {
		require.NoError(t, entry.Data.VisitKeys(func(record batch.KeyedRecord) {
			if record.Offset < target.CompactionPoint {
				latestOffsets[string(record.Key)] = record.Offset
			}
		}))
	}
	var expected []byte
	for _, entry := range log.Batches {
		var err error
		expected, err = entry.Data.AppendFiltered(expected, func(record batch.KeyedRecord) bool {
			return record.Key == nil || record.Offset >= target.CompactionPoint ||
				latestOffsets[string(record.Key)] == record.Offset && (!record.IsTombstone || record.Offset >= target.PurgePoint)
		})
		require.NoError(t, err)
	}
	return formatRecords(t, expected, target.LogStart)
}

func TestCompactionPointsInsideBatches(t *testing.T) {
	for seed := range uint64(*seedCount) {
		t.Run(fmt.Sprint("seed", seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 4))
			var log segmenttest.Log
			log.AppendRandom(random, 40, segmenttest.Shape{
				KeyCount: 4 << random.IntN(10), MaxRecordCount: 20, ValueBytes: 60, IsCompressible: true, TombstonePercent: 5,
			})
			for index := range log.Batches {
				if entry := &log.Batches[index]; seed%3 == 0 {
					entry.Data, entry.DigestBefore = compressBatch(t, entry.Data), segment.UnknownDigest
				}
			}
			options := segment.Options{
				BlockBytes: 512 << random.IntN(4), SegmentBytes: 4096 << random.IntN(4),
				AllowsColumnar: func() bool { return seed%2 == 0 },
			}
			r := newReplica(t, 1, options)
			r.write(t, log.Batches)
			for target := (Target{MaySplitBatch: true}); target.CompactionPoint < log.End; {
				target.PurgePoint, target.MustErase = target.CompactionPoint, random.IntN(2) == 0
				target.CompactionPoint = min(log.End, target.CompactionPoint+1+random.Int64N(8<<random.IntN(6)))
				_, err := runJob(r.store, target, 4096<<random.IntN(8), func() {})
				require.NoError(t, err)
				require.False(t, IsNeeded(r.store.GetCoverage(), target))
				if random.IntN(2) == 0 {
					r.reopen(t)
				}
				backfilled := newReplica(t, 2, options)
				require.NoError(t, segmenttest.CopyRange(backfilled.store, r.store, segment.Range{End: log.End}, 2048))
				backfilled.write(t, nil)
				for _, store := range []*segment.Store{r.store, backfilled.store} {
					for _, start := range []int64{0, random.Int64N(log.End), min(target.CompactionPoint, log.End-1)} {
						data, err := segmenttest.ReadRange(store, segment.Range{Start: start, End: log.End}, 1<<random.IntN(20))
						require.NoError(t, err)
						expected := computeExpectedRecords(t, &log, Target{LogStart: start, CompactionPoint: target.CompactionPoint, PurgePoint: target.PurgePoint})
						require.Equal(t, expected, formatRecords(t, data, start), "target %+v, start %d", target, start)
					}
				}
				if random.IntN(4) == 0 {
					r = backfilled
				}
			}
		})
	}
}

package compaction

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"pacelog/internal/batch"
	"pacelog/internal/storage/segment"
	"pacelog/internal/storage/segment/segmenttest"
	"pacelog/internal/storage/vfs"
)

func runSampler(t *testing.T, sampler *Sampler, bounds segment.Range) (total vfs.Usage) {
	for {
		isDone, usage, err := sampler.Step(bounds)
		require.NoError(t, err)
		require.Less(t, len(sampler.samples), maxSampleCount)
		if total.Add(usage); isDone {
			return total
		}
	}
}

const tombstoneBytes = -1

// buildLog returns recordCount records in batches of ten.
func buildLog(recordCount int, getRecord func(index int) (key, valueBytes int)) *segmenttest.Log {
	log, random := &segmenttest.Log{}, rand.NewChaCha8([32]byte{})
	for first := 0; first < recordCount; first += 10 {
		records := make([]batch.Record, 10)
		for index := range records {
			key, valueBytes := getRecord(first + index)
			if records[index].Key = fmt.Append(nil, key); valueBytes != tombstoneBytes {
				records[index].Value = make([]byte, valueBytes)
				_, _ = random.Read(records[index].Value) // never fails
			}
		}
		log.Append(records, 0)
	}
	return log
}

func TestEstimateMatchesWhatAPassRemoves(t *testing.T) {
	const recordCount = 20_000
	random := rand.New(rand.NewPCG(1, 2))
	zipf := rand.NewZipf(rand.New(rand.NewPCG(1, 3)), 1.01, 10, recordCount)
	for name, getRecord := range map[string]func(index int) (int, int){
		"few keys":      func(index int) (int, int) { return index % 20, 200 },
		"distinct keys": func(index int) (int, int) { return index, 200 },
		"uniform":       func(int) (int, int) { return random.IntN(recordCount), 200 },
		"Zipf":          func(int) (int, int) { return int(zipf.Uint64()), 200 },
		"periodic":      func(index int) (int, int) { return index * (index % 2), 200 },
		"one large value": func(index int) (int, int) {
			if index%1000 == 0 {
				return 0, 100_000
			}
			return index, 100
		},
		"mass deletion": func(index int) (int, int) {
			if index >= recordCount*6/10 {
				return index - recordCount*6/10, tombstoneBytes
			}
			return index, 500
		},
	} {
		t.Run(name, func(t *testing.T) {
			log, r := buildLog(recordCount, getRecord), newReplica(t, 1, smallOptions)
			r.write(t, log.Batches)
			sampler, _ := OpenSampler(r.store)
			runSampler(t, sampler, segment.Range{End: recordCount * 3 / 4})
			r.compact(t, Target{CompactionPoint: recordCount / 2}) // as `topic compact` does, at any point
			runSampler(t, sampler, segment.Range{End: recordCount})
			estimate := sampler.UpdateEstimate()
			r.compact(t, Target{CompactionPoint: recordCount, PurgePoint: recordCount})
			require.InDelta(t, r.store.GetCoverage().RawBytes, estimate.TotalBytes-estimate.GarbageBytes, 0.04*float64(estimate.TotalBytes))
			require.Zero(t, sampler.UpdateEstimate().GarbageBytes)
		})
	}
}

func TestSamplerResumesFromItsFile(t *testing.T) {
	log, r := buildLog(10_000, func(index int) (int, int) { return index % 7000, 200 }), newReplica(t, 1, smallOptions)
	r.write(t, log.Batches)
	sampler, _ := OpenSampler(r.store)
	require.Less(t, runSampler(t, sampler, segment.Range{End: log.End}).WrittenBytes, int64(48<<10))
	r.fs.PowerCycle()
	r.reopen(t)
	reopened, _ := OpenSampler(r.store)
	require.Equal(t, sampler.samples, reopened.samples)
	require.Zero(t, runSampler(t, reopened, segment.Range{End: log.End}))

	require.NoError(t, r.fs.FlipBit(r.store.GetSamplePath(), 800))
	reopened, _ = OpenSampler(r.store)
	require.Zero(t, reopened.UpdateEstimate())
	runSampler(t, reopened, segment.Range{End: log.End})
	require.Equal(t, sampler.UpdateEstimate(), reopened.UpdateEstimate())
}

func TestRestartAfterAMassDeletionKeepsTheLogWithinItsBound(t *testing.T) {
	const keyCount = 5000
	log := buildLog(keyCount*19/10, func(index int) (int, int) {
		if index >= keyCount {
			return index - keyCount, tombstoneBytes
		}
		return index, 500
	})
	r := newReplica(t, 1, smallOptions)
	r.write(t, log.Batches)
	sampler, _ := OpenSampler(r.store)
	runSampler(t, sampler, segment.Range{End: log.End})
	reopened, _ := OpenSampler(r.store)
	estimate := reopened.UpdateEstimate()
	require.True(t, estimate.IsPassDue())
	require.InDelta(t, estimate.TotalBytes, estimate.GetDueBytes()+estimate.GetHeadroomBytes(), 3)
}

func TestSamplerRestartsAfterAMassDeletion(t *testing.T) {
	const keyCount, deletedCount = 10_000, 9900
	log := buildLog(keyCount+deletedCount+100, func(index int) (int, int) {
		if index >= keyCount && index < keyCount+deletedCount {
			return index - keyCount, tombstoneBytes
		}
		return index % keyCount, 200
	})
	// It has either too few samples left, or not seen the tombstones before their purge.
	for _, sampledEnd := range []int64{keyCount + deletedCount, keyCount} {
		r := newReplica(t, 1, segment.Options{BlockBytes: 4096, SegmentBytes: 8192})
		r.write(t, log.Batches)
		sampler, _ := OpenSampler(r.store)
		runSampler(t, sampler, segment.Range{End: sampledEnd})
		r.compact(t, Target{CompactionPoint: keyCount + deletedCount, PurgePoint: keyCount + deletedCount})
		runSampler(t, sampler, segment.Range{End: log.End})
		require.Greater(t, len(sampler.samples), minSampleCount)
		require.True(t, sampler.UpdateEstimate().IsPassDue())
	}
}

func TestSamplingContinuesAfterAPassInterruptsIt(t *testing.T) {
	const keyCount = 5000
	log := buildLog(3*keyCount, func(index int) (int, int) { return index % keyCount, 200 })
	r := newReplica(t, 1, smallOptions)
	r.write(t, log.Batches)
	sampler, _ := OpenSampler(r.store)
	for sampler.offset < 2*keyCount {
		_, _, err := sampler.Step(segment.Range{End: log.End})
		require.NoError(t, err)
	}
	r.compact(t, Target{CompactionPoint: 2 * keyCount})
	runSampler(t, sampler, segment.Range{End: log.End})
	estimate := sampler.UpdateEstimate()
	require.InDelta(t, 0.5, float64(estimate.GarbageBytes)/float64(estimate.TotalBytes), 0.04)
}

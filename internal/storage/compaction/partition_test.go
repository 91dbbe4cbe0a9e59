package compaction

import (
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"pacelog/internal/storage/segment"
	"pacelog/internal/storage/segment/segmenttest"
	"pacelog/internal/storage/vfs"
	"pacelog/internal/storage/vfs/memfs"
)

func TestCostDoesNotDependOnMemory(t *testing.T) {
	log := generateLog(5000, segmenttest.Shape{KeyCount: 40_000, MaxRecordCount: 20, ValueBytes: 200, TombstonePercent: 2})
	target := Target{CompactionPoint: log.End, PurgePoint: log.End / 2}
	for _, memoryBytes := range []int{128 << 10, 1 << 20} { // about 1,300 and 11,000 keys per table
		r := newReplica(t, 1, smallOptions)
		r.write(t, log.Batches)
		storedBytes := r.store.GetCoverage().StoredBytes
		usage, err := runJob(r.store, target, memoryBytes, func() {})
		require.NoError(t, err)
		require.Less(t, usage.WrittenBytes, storedBytes*4/5)
		require.Less(t, usage.ReadBytes, 3*storedBytes)
		require.Zero(t, r.countFiles(".tmp"))
		r.requireContent(t, log, target)
	}
}

func TestSurvivorsCanBeQueriedAgainUntilTheyAreSkipped(t *testing.T) {
	merger := survivorMerger{runs: []*offsetRun{{offset: 1, encoded: []byte{4, 4}}, {offset: 2, encoded: []byte{5}}}}
	for start, expected := range [][]int64{{1, 2, 5, 7, 9}, {1, 2, 5, 7, 9}, {2, 5, 7, 9}, {5, 7, 9}} {
		require.NoError(t, merger.skipTo(int64(start), nil))
		for offset := range int64(11) {
			isFound, err := merger.seekOffset(offset, nil)
			require.NoError(t, err)
			require.Equal(t, slices.Contains(expected, offset), isFound, "start %d, offset %d", start, offset)
		}
	}
}

func TestDiskWithoutRoomForTheSpillIsStillCompacted(t *testing.T) {
	log := generateLog(2000, segmenttest.Shape{KeyCount: 5000, MaxRecordCount: 20, ValueBytes: 10})
	for _, spillErr := range []error{syscall.ENOSPC, syscall.EDQUOT} {
		r, target := newReplica(t, 1, segment.Options{BlockBytes: 4096, SegmentBytes: 16 << 10}), Target{CompactionPoint: log.End}
		r.write(t, log.Batches)
		spillPath := ""
		r.fs.SetFaultHook(func(_ memfs.Operation, path string) error {
			if spillPath == "" && strings.HasSuffix(path, ".tmp") {
				spillPath = path
				return spillErr
			}
			return nil
		})
		_, err := runJob(r.store, target, 256<<10, func() {})
		require.NoError(t, err)
		require.NotEmpty(t, spillPath)
		r.requireContent(t, log, target)
	}
}

func TestDamagedSpillLosesNothing(t *testing.T) {
	log := generateLog(300, segmenttest.Shape{KeyCount: 1000, MaxRecordCount: 10, ValueBytes: 10})
	original, target := newReplica(t, 1, smallOptions), Target{CompactionPoint: log.End}
	original.write(t, log.Batches)
	failureCount := 0
	for damageStep, hasFinished := 1, false; !hasFinished; damageStep++ {
		r := &replica{fs: original.fs.Clone(), options: original.options}
		r.reopen(t)
		job, stepCount := NewJob(r.store, target, 32<<10), 0
		var err error
		for isDone := false; !isDone && err == nil; stepCount++ {
			if stepCount == damageStep && job.pass != nil && job.pass.partitioner != nil && job.pass.partitioner.spill.size > 0 {
				spill := &job.pass.partitioner.spill
				require.NoError(t, r.fs.FlipBit(spill.path, (spill.size-vfs.Alignment)*8))
			}
			isDone, _, err = job.Step()
		}
		job.Close()
		if hasFinished = stepCount <= damageStep; err != nil {
			require.ErrorIs(t, err, vfs.ErrDamaged)
			failureCount++
		}
		require.Zero(t, r.countFiles(".tmp"))
		r.compact(t, target)
		r.requireContent(t, log, target)
	}
	require.Greater(t, failureCount, 3)
}

// The node takes any other media error of a pass for a failed write, and then marks its whole disk as failed.
func TestUnreadableSpillCountsAsDamage(t *testing.T) {
	log := generateLog(300, segmenttest.Shape{KeyCount: 1000, MaxRecordCount: 10, ValueBytes: 10})
	r, target := newReplica(t, 1, smallOptions), Target{CompactionPoint: log.End}
	r.write(t, log.Batches)
	r.fs.SetFaultHook(func(operation memfs.Operation, path string) error {
		if operation == memfs.Read && strings.HasSuffix(path, ".tmp") {
			return syscall.EIO
		}
		return nil
	})
	_, err := runJob(r.store, target, 32<<10, func() {})
	require.ErrorIs(t, err, syscall.EIO)
	require.ErrorIs(t, err, vfs.ErrDamaged)
	require.Zero(t, r.countFiles(".tmp"))
	r.fs.SetFaultHook(nil)
	r.compact(t, target)
	r.requireContent(t, log, target)
}

package compaction

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"pacelog/internal/storage/segment"
	"pacelog/internal/storage/segment/segmenttest"
	"pacelog/internal/storage/vfs"
)

// readHookFS calls beforeRead within each read of a segment, and beforeOutputWrite within each write of a temporary file.
type readHookFS struct {
	vfs.FS
	beforeRead, beforeOutputWrite func()
}

type readHookFile struct {
	vfs.File
	fs *readHookFS
}

func (f *readHookFS) Open(name string, mode vfs.Mode) (vfs.File, error) {
	file, err := f.FS.Open(name, mode)
	if err == nil && strings.HasSuffix(name, ".tmp") {
		return outputHookFile{file, f}, nil
	}
	if err != nil || !strings.HasSuffix(name, ".seg") {
		return file, err
	}
	return readHookFile{file, f}, nil
}

func (f readHookFile) ReadAt(buffer []byte, position int64) (int, error) {
	if f.fs.beforeRead != nil {
		f.fs.beforeRead()
	}
	return f.File.ReadAt(buffer, position)
}

type outputHookFile readHookFile

func (f outputHookFile) WriteAt(buffer []byte, position int64) (int, error) {
	if f.fs.beforeOutputWrite != nil {
		f.fs.beforeOutputWrite()
	}
	return f.File.WriteAt(buffer, position)
}

func TestJobAbandonedAtEveryReadLeavesTheStoreToItsSuccessor(t *testing.T) {
	checkAbandonedJobs(t, func(hooked *readHookFS, hook func()) { hooked.beforeRead = hook })
}

func TestJobAbandonedAtEveryOutputWriteLeavesTheStoreToItsSuccessor(t *testing.T) {
	checkAbandonedJobs(t, func(hooked *readHookFS, hook func()) { hooked.beforeOutputWrite = hook })
}

// checkAbandonedJobs abandons one job in each call of the hook that setHook installs.
func checkAbandonedJobs(t *testing.T, setHook func(hooked *readHookFS, hook func())) {
	log := generateLog(120, segmenttest.Shape{KeyCount: 150, MaxRecordCount: 3, ValueBytes: 30, TombstonePercent: 20})
	original := newReplica(t, 1, segment.Options{BlockBytes: 512, SegmentBytes: 2048})
	original.write(t, log.Batches)
	target := Target{CompactionPoint: log.GetBoundary(110), PurgePoint: log.GetBoundary(50)}
	for _, memoryBytes := range []int{4096, 1 << 20} { // with and without a spill file
		abandonedCount := 0
		for readNumber, isHookCalled := 1, true; isHookCalled; readNumber++ {
			r, hooked := &replica{fs: original.fs.Clone(), options: original.options}, &readHookFS{}
			hooked.FS = r.fs
			var err error
			r.store, _, err = segment.Open(hooked, original.store.GetDirectory(), r.options)
			require.NoError(t, err)
			job, readCount, isAbandoned := NewJob(r.store, target, memoryBytes), 0, false
			setHook(hooked, func() {
				if readCount++; readCount == readNumber {
					if _, isAbandoned = job.Abandon(); isAbandoned {
						require.Empty(t, job.table.slots)
						r.compact(t, target)
					}
				}
			})
			for isDone := false; !isDone && err == nil; {
				isDone, _, err = job.Step()
			}
			job.Close()
			if isHookCalled = readCount >= readNumber; isAbandoned {
				abandonedCount++
				require.ErrorIs(t, err, ErrAbandoned)
			} else {
				require.NoError(t, err)
			}
			require.Zero(t, r.countFiles(".tmp"))
			r.fs.PowerCycle()
			r.reopen(t)
			r.requireContent(t, log, target)
		}
		require.Greater(t, abandonedCount, 10)
	}
}

func TestAbandonedSamplerDoesNotSaveItsFile(t *testing.T) {
	log := generateLog(120, segmenttest.Shape{KeyCount: 150, MaxRecordCount: 3, ValueBytes: 30})
	r := newReplica(t, 1, smallOptions)
	r.write(t, log.Batches)
	hooked := &readHookFS{FS: r.fs}
	store, _, err := segment.Open(hooked, r.store.GetDirectory(), r.options)
	require.NoError(t, err)
	sampler, _ := OpenSampler(store)
	sampler.unsavedBytes = 1 << 40
	hooked.beforeRead = func() { sampler.Abandon() }
	_, usage, err := sampler.Step(segment.Range{End: log.GetBoundary(110)})
	require.ErrorIs(t, err, ErrAbandoned)
	require.Zero(t, usage.WrittenBytes)
}

package compaction

import (
	"path"
	"slices"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"pacelog/internal/storage/segment"
	"pacelog/internal/storage/vfs"
	"pacelog/internal/storage/vfs/memfs"
)

func TestPassReportsAFailedWriteOfTheReplacedPrefix(t *testing.T) {
	for _, failedOperation := range []memfs.Operation{memfs.Write, memfs.Sync} {
		log, r := buildLog(100, func(index int) (int, int) { return index % 20, 100 }), newReplica(t, 1, segment.Options{})
		r.write(t, log.Batches)
		dividedPath := r.fs.ListFiles()[0].Path
		r.fs.SetFaultHook(func(operation memfs.Operation, name string) error {
			if operation == failedOperation && name == dividedPath {
				return syscall.EIO
			}
			return nil
		})
		job := NewJob(r.store, Target{CompactionPoint: 50}, 16<<20)
		var err error
		for isDone := false; !isDone && err == nil; {
			isDone, _, err = job.Step()
		}
		job.Close()
		require.ErrorIs(t, err, syscall.EIO)
	}
}

func TestPassReplacesAFileWhoseHeaderIsUnwritable(t *testing.T) {
	log, r := buildLog(100, func(index int) (int, int) { return max(index, 10), 100 }), newReplica(t, 1, segment.Options{SegmentBytes: 32 << 10})
	r.write(t, log.Batches)
	dividedPath := r.fs.ListFiles()[0].Path
	r.fs.SetFaultHook(func(operation memfs.Operation, name string) error {
		if operation == memfs.Write && name == dividedPath {
			return syscall.EIO
		}
		return nil
	})
	job := NewJob(r.store, Target{CompactionPoint: 20}, 16<<20)
	var err error
	for isDone := false; !isDone && err == nil; {
		isDone, _, err = job.Step()
	}
	job.Close()
	require.ErrorIs(t, err, syscall.EIO)
	r.compact(t, Target{CompactionPoint: log.End})
	require.NotEqual(t, dividedPath, r.fs.ListFiles()[0].Path)
}

func TestReplacedRecordsDoNotReturnWithoutManifestAndReplacement(t *testing.T) {
	const compactionPoint = 50
	log, r := buildLog(100, func(index int) (int, int) { return index % 20, 100 }), newReplica(t, 1, segment.Options{})
	r.write(t, log.Batches)
	originalFiles := r.fs.ListFiles()
	r.compact(t, Target{CompactionPoint: compactionPoint})
	r.fs.PowerCycle()
	for _, file := range r.fs.ListFiles() {
		isOriginal := slices.ContainsFunc(originalFiles, func(original memfs.FileInfo) bool { return original.Path == file.Path })
		if !isOriginal || path.Base(file.Path) == "manifest" {
			require.NoError(t, r.fs.Remove(file.Path))
		}
	}
	r.reopen(t)
	require.Equal(t, []segment.Range{{Start: compactionPoint, End: log.End}}, r.store.GetCoverage().Written)
}

// The manifest is on the primary, so it outlasts the return of a secondary data directory to a state before the pass.
func TestReplacedRecordsDoNotReturnWithAnOlderSecondary(t *testing.T) {
	const compactionPoint = 50
	log, r := buildLog(100, func(index int) (int, int) { return index % 20, 100 }), newReplica(t, 1, segment.Options{})
	r.write(t, log.Batches)
	snapshot := r.fs.Clone()
	r.compact(t, Target{CompactionPoint: compactionPoint})
	manifestPath := path.Join(r.store.GetDirectory(), "manifest")
	manifest, err := vfs.ReadSmallFile(r.fs, manifestPath)
	require.NoError(t, err)
	require.NoError(t, vfs.WriteSmallFile(snapshot, manifestPath, manifest))
	r.fs = snapshot
	r.reopen(t)
	require.Equal(t, []segment.Range{{Start: compactionPoint, End: log.End}}, r.store.GetCoverage().Written)
}

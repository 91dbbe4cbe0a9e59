package segment_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"pacelog/internal/storage/segment"
	"pacelog/internal/storage/segment/segmenttest"
	"pacelog/internal/storage/vfs"
	"pacelog/internal/storage/vfs/memfs"
)

func deleteExpiredFiles(store *segment.Store, logStart int64) (err error) {
	for isDone := false; !isDone && err == nil; {
		isDone, _, err = store.DeleteStep(logStart)
	}
	return err
}

func trimStore(store *segment.Store, logStart int64) error {
	err := deleteExpiredFiles(store, logStart)
	trimmer := store.NewTrimmer(logStart, func(segment.Trim) bool { return true })
	for isDone := trimmer == nil; !isDone && err == nil; {
		isDone, _, err = trimmer.Step()
	}
	if err != nil {
		return err
	}
	return deleteExpiredFiles(store, logStart)
}

func TestTrimSurvivesAPowerLossAtAnyOperation(t *testing.T) {
	originalFS, log := memfs.New(1), generateLog(1, 50)
	original := openStore(t, originalFS)
	writeAndSync(t, original, log.Batches)
	retained := segment.Range{Start: log.GetBoundary(41), End: log.End}
	for operationNumber, isDone := 1, false; !isDone; operationNumber++ {
		fs := originalFS.Clone()
		store := openStore(t, fs)
		fs.FailPowerAt(operationNumber)
		isDone = trimStore(store, retained.Start) == nil
		fs.PowerCycle()
		store = openStore(t, fs)
		scrubStore(t, store)
		store.SetUnsuppliedEnd(0) // the replica has no gap
		require.NoError(t, trimStore(store, retained.Start))

		data, err := segmenttest.ReadRange(store, retained, 1<<20)
		require.NoError(t, err)
		require.Equal(t, log.GetBytes(retained), data)
		coverage := store.GetCoverage()
		require.Zero(t, coverage.DamageCount)
		require.Equal(t, original.GetCoverage().EndDigest, coverage.EndDigest)
		require.Less(t, coverage.RawBytes, original.GetCoverage().RawBytes/3)
	}
}

// openWithUnreadSlot returns a store with one file, whose slots list 20 and 21 batches. Each read of unreadPage fails its checksum.
func openWithUnreadSlot(t *testing.T, unreadPage int64) (*segment.Store, *memfs.FS, *segmenttest.Log) {
	inner, log := memfs.New(1), generateLog(1, 21)
	fs := &hookedFS{FS: inner}
	store := openStore(t, fs)
	writeAndSync(t, store, log.Batches[:20])
	_, err := store.Write(smallOptions.EncodeBlocks(log.Batches[20:], true))
	require.NoError(t, err)
	var snapshot *memfs.FS
	fs.beforeIO = func(bool, int64, int) error {
		snapshot = inner.Clone() // the last one precedes the confirmation
		return nil
	}
	_, err = store.Sync()
	require.NoError(t, err)

	snapshot.SetReadHook(func(path string, offset int64, data []byte) {
		if index := unreadPage*vfs.Alignment + 100 - offset; strings.HasSuffix(path, ".seg") && index >= 0 && index < int64(len(data)) {
			data[index] ^= 1
		}
	})
	return openStore(t, snapshot), snapshot, log
}

func countSegmentFiles(fs *memfs.FS) (fileCount int) {
	for _, file := range fs.ListFiles() {
		if strings.HasSuffix(file.Path, ".seg") {
			fileCount++
		}
	}
	return fileCount
}

// The slot that Open could not read may list more blocks than the other.
func TestRetentionKeepsAFileWithAnUnreadHeaderSlot(t *testing.T) {
	for _, expiredCount := range []int{10, 20} {
		for unreadPage := range int64(2) {
			for _, isReopened := range []bool{false, true} {
				store, fs, log := openWithUnreadSlot(t, unreadPage)
				retained := segment.Range{Start: log.GetBoundary(expiredCount), End: log.End}
				require.False(t, store.SetUnsuppliedEnd(log.End))
				require.NoError(t, trimStore(store, retained.Start))
				if endFaults(fs); isReopened {
					store = openStore(t, fs)
				}
				reloadFiles(t, store)
				data, err := segmenttest.ReadRange(store, retained, 1<<20)
				require.NoError(t, err, "%d expired batches, page %d", expiredCount, unreadPage)
				require.Equal(t, log.GetBytes(retained), data)
			}
		}
	}
}

func TestExpiredFileWithAnUnreadHeaderSlotIsDeletedOnceNothingDependsOnIt(t *testing.T) {
	for name, release := range map[string]func(*segment.Store, *memfs.FS){
		"no gap":   func(store *segment.Store, _ *memfs.FS) { require.True(t, store.SetUnsuppliedEnd(0)) },
		"recovery": func(store *segment.Store, _ *memfs.FS) { require.NoError(t, store.DropSuspendedRanges()) },
		"reload": func(store *segment.Store, fs *memfs.FS) {
			endFaults(fs)
			reloadFiles(t, store)
		},
	} {
		store, fs, log := openWithUnreadSlot(t, 0)
		require.NoError(t, deleteExpiredFiles(store, log.End))
		require.Empty(t, store.GetCoverage().Written)
		require.Equal(t, 1, countSegmentFiles(fs))
		release(store, fs)
		require.NoError(t, deleteExpiredFiles(store, log.End))
		require.Zero(t, countSegmentFiles(fs), name)
	}
}

func TestRefusedTrimFreesThePreallocatedEndOfItsFile(t *testing.T) {
	fs, log := memfs.New(1), generateLog(1, 26)
	store := openStore(t, fs)
	writeAndSync(t, store, log.Batches)
	retained := segment.Range{Start: log.GetBoundary(20), End: log.End}
	require.NoError(t, deleteExpiredFiles(store, retained.Start))
	fs.SetCapacity(1 << 30)
	earlierFreeBytes, _, err := fs.GetSpace("/")
	require.NoError(t, err)
	isDone, _, err := store.NewTrimmer(retained.Start, func(segment.Trim) bool { return false }).Step()
	require.NoError(t, err)
	require.True(t, isDone)
	freeBytes, _, err := fs.GetSpace("/")
	require.NoError(t, err)
	require.Greater(t, freeBytes, earlierFreeBytes)

	fs.PowerCycle()
	data, err := segmenttest.ReadRange(openStore(t, fs), retained, 1<<20)
	require.NoError(t, err)
	require.Equal(t, log.GetBytes(retained), data)
}

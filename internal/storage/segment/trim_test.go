package segment_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"pacelog/internal/expectedtest"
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
	var untrimmedErr error
	for operationNumber, isDone := 1, false; !isDone; operationNumber++ {
		fs := originalFS.Clone()
		store := openStore(t, fs)
		fs.FailPowerAt(operationNumber)
		isDone = trimStore(store, retained.Start) == nil
		fs.PowerCycle()
		store = openStore(t, fs)
		scrubStore(t, store)
		require.NoError(t, trimStore(store, retained.Start))
		if store.GetCoverage().RawBytes >= original.GetCoverage().RawBytes/3 {
			untrimmedErr = fmt.Errorf("the file is not trimmed after a power loss at operation %d", operationNumber)
			reloadFiles(t, store) // It finds the slot that the scrubber has rewritten. A node does that only at a start, or for a gap.
			require.NoError(t, trimStore(store, retained.Start))
		}

		data, err := segmenttest.ReadRange(store, retained, 1<<20)
		require.NoError(t, err)
		require.Equal(t, log.GetBytes(retained), data)
		coverage := store.GetCoverage()
		require.Zero(t, coverage.DamageCount)
		require.Equal(t, original.GetCoverage().EndDigest, coverage.EndDigest)
		require.Less(t, coverage.RawBytes, original.GetCoverage().RawBytes/3)
	}
	expectedtest.RequireFailure(t, untrimmedErr, "the file is not trimmed")
}

// The slot that Open could not read may list more blocks than the other.
func TestRetentionKeepsAFileWithAnUnreadHeaderSlot(t *testing.T) {
	for _, expiredCount := range []int{10, 20} {
		for unreadPage := range int64(2) {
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
			store = openStore(t, snapshot)
			retained := segment.Range{Start: log.GetBoundary(expiredCount), End: log.End}
			require.NoError(t, trimStore(store, retained.Start))
			endFaults(snapshot)
			reloadFiles(t, store)
			data, err := segmenttest.ReadRange(store, retained, 1<<20)
			if expiredCount == 20 && unreadPage == 0 { // All that the older slot lists has expired, so the file is deleted.
				expectedtest.RequireFailure(t, err, segment.ErrNotHeld.Error())
				continue
			}
			require.NoError(t, err, "%d expired batches, page %d", expiredCount, unreadPage)
			require.Equal(t, log.GetBytes(retained), data)
		}
	}
}

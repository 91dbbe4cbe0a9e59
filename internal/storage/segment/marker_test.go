package segment_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"pacelog/internal/storage/segment"
	"pacelog/internal/storage/vfs"
	"pacelog/internal/storage/vfs/memfs"
)

func openStoreWithMarker(t *testing.T, fs vfs.FS) *segment.Store {
	options := smallOptions
	options.AllowsMarker = func() bool { return true }
	store, _, err := segment.Open(fs, directory, options)
	require.NoError(t, err)
	return store
}

// Some files are deleted before their first sync, and can reappear blank beside later files that were synced.
func TestPowerLossIsNoDamageWithAMarker(t *testing.T) {
	t.Parallel()
	log := generateLog(1, 120)
	for seed := range uint64(600) {
		fs := memfs.New(seed)
		store := openStoreWithMarker(t, fs)
		fs.FailPowerAt(1 + int(seed%150))
		for start := 0; start < len(log.Batches) && !fs.IsPowerLost(); start += 10 {
			// The omitted batch makes the next write start a file. Errors result from the power loss.
			_, _ = store.Write(smallOptions.EncodeBlocks(log.Batches[start:start+9], true))
			if start%30 == 0 {
				_, _, _ = store.DeleteStep(log.Batches[start+9].Data.GetBaseOffset())
			} else {
				_, _ = store.Sync()
			}
		}
		fs.PowerCycle()
		require.Zero(t, openStoreWithMarker(t, fs).GetCoverage().DamageCount, "seed %d", seed)
	}
}

func TestRecordedLogStartSurvivesARestart(t *testing.T) {
	t.Parallel()
	fs := memfs.New(1)
	store := openStoreWithMarker(t, fs)
	writeAndSync(t, store, generateLog(1, 20).Batches)
	fileCount := len(fs.ListFiles())
	for _, logStart := range []int64{7, 12, 3} {
		store.RecordLogStart(logStart)
		store = openStoreWithMarker(t, fs)
		require.Equal(t, logStart, store.GetCoverage().RecordedLogStart)
		require.Len(t, fs.ListFiles(), fileCount)
	}
}

func TestStoreWritesNoMarkerUnlessAllowed(t *testing.T) {
	t.Parallel()
	fs := memfs.New(1)
	store := openStore(t, fs)
	writeAndSync(t, store, generateLog(1, 20).Batches)
	store.RecordLogStart(7)
	require.Len(t, fs.ListFiles(), 1)
}

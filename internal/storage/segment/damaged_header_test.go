package segment_test

import (
	"errors"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"pacelog/internal/storage/vfs"
	"pacelog/internal/storage/vfs/memfs"
)

func TestDamagedHeaderCountsOutsideTheManifest(t *testing.T) {
	fs := memfs.New(1)
	writeAndSync(t, openStore(t, fs), generateLog(1, 20).Batches)
	require.Len(t, fs.ListFiles(), 1, "the store has a manifest")
	for _, position := range []int64{20, vfs.Alignment + 20} {
		require.NoError(t, fs.FlipBit(fs.ListFiles()[0].Path, position*8))
	}
	coverage := openStore(t, fs).GetCoverage()
	require.Empty(t, coverage.Written)
	require.EqualValues(t, 1, coverage.DamageCount)
}

func TestZeroedHeaderCountsOutsideTheManifest(t *testing.T) {
	fs := memfs.New(1)
	writeAndSync(t, openStoreWithMarker(t, fs), generateLog(1, 20).Batches)
	file, err := fs.Open(fs.ListFiles()[0].Path, vfs.Existing)
	require.NoError(t, err)
	_, err = file.WriteAt(vfs.NewBuffer(2*vfs.Alignment), 0)
	require.NoError(t, errors.Join(err, file.Close()))
	coverage := openStore(t, fs).GetCoverage()
	require.Empty(t, coverage.Written)
	require.EqualValues(t, 1, coverage.DamageCount)
}

func TestTwoTornSlotsOfANewFileAreNoDamage(t *testing.T) {
	fs := memfs.New(1)
	writeAndSync(t, openStore(t, fs), generateLog(1, 20).Batches)
	file, err := fs.Open(fs.ListFiles()[0].Path, vfs.Existing)
	require.NoError(t, err)
	slots := vfs.NewBuffer(2 * vfs.Alignment)
	_, err = file.ReadAt(slots, 0)
	require.NoError(t, err)
	clear(slots[512:vfs.Alignment])
	clear(slots[vfs.Alignment+512:])
	_, err = file.WriteAt(slots, 0)
	require.NoError(t, errors.Join(err, file.Close()))
	require.Zero(t, openStore(t, fs).GetCoverage().DamageCount)
}

func TestFailedHeaderRepairSuspendsNoReadableFile(t *testing.T) {
	fs, log := memfs.New(1), generateLog(1, 20)
	writeAndSync(t, openStore(t, fs), log.Batches)
	failingFS := &hookedFS{FS: fs}
	store := openStore(t, failingFS)
	require.NoError(t, fs.FlipBit(fs.ListFiles()[0].Path, 100*8))
	failingFS.beforeIO = func(isWrite bool, _ int64, _ int) error {
		if isWrite {
			return syscall.EIO
		}
		return nil
	}
	var scrubErr error
	for range 50 {
		_, _, err := store.ScrubStep()
		scrubErr = errors.Join(scrubErr, err)
	}
	require.ErrorIs(t, scrubErr, syscall.EIO)
	require.Zero(t, store.GetCoverage().DamageCount)
	requireContent(t, store, log)
}

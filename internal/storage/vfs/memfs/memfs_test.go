package memfs

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"pacelog/internal/storage/vfs"
)

func writePage(file vfs.File, value byte) error {
	buffer := vfs.NewBuffer(pageBytes)
	copy(buffer, bytes.Repeat([]byte{value}, pageBytes))
	_, err := file.WriteAt(buffer, 0)
	return err
}

// readSectors returns the first byte of each sector of the first page of /file.
func readSectors(t *testing.T, fs *FS) string {
	file, err := fs.Open("/file", vfs.Existing)
	require.NoError(t, err)
	buffer := vfs.NewBuffer(pageBytes)
	_, err = file.ReadAt(buffer, 0)
	require.NoError(t, err)
	var values []byte
	for sector := range slices.Chunk(buffer, sectorBytes) {
		require.Equal(t, sectorBytes, bytes.Count(sector, sector[:1]), "a sector is atomic")
		values = append(values, sector[0])
	}
	return string(values)
}

// newDirtyFile returns /file with a durable page of 'a' and an unsynced one of 'b'.
func newDirtyFile(t *testing.T, seed uint64) (*FS, vfs.File) {
	fs := New(seed)
	file, err := fs.Open("/file", vfs.Create)
	require.NoError(t, err)
	require.NoError(t, writePage(file, 'a'))
	require.NoError(t, file.Sync())
	require.NoError(t, fs.SyncDirectory("/"))
	require.NoError(t, writePage(file, 'b'))
	return fs, file
}

func TestPowerLossTearsUnsyncedWritesDeterministically(t *testing.T) {
	outcomes := map[string]bool{}
	for seed := range uint64(300) {
		fs, file := newDirtyFile(t, seed)
		twin, _ := newDirtyFile(t, seed)
		fs.PowerCycle()
		twin.PowerCycle()
		require.ErrorIs(t, file.Sync(), ErrPowerLost)
		outcome := readSectors(t, fs)
		require.Equal(t, outcome, readSectors(t, twin))
		require.Regexp(t, "^[ab]{8}$", outcome)
		outcomes[outcome] = true
	}
	require.True(t, outcomes["aaaaaaaa"] && outcomes["bbbbbbbb"] && len(outcomes) > 20, outcomes)
}

func TestDirectoryOperationsAreDurableOnlyAfterSync(t *testing.T) {
	for syncedDirectory, expected := range map[string][]string{
		"/":   {"[]", "[{/from/a 0}]", "[{/to/b 0}]"},
		"/to": {"[{/to/b 0}]"},
	} {
		outcomes := map[string]bool{}
		for seed := range uint64(100) {
			fs := New(seed)
			require.NoError(t, fs.MakeDirectory("/from"))
			require.NoError(t, fs.MakeDirectory("/to"))
			require.NoError(t, fs.SyncDirectory("/"))
			_, err := fs.Open("/from/a", vfs.Create)
			require.NoError(t, err)
			require.NoError(t, fs.Rename("/from/a", "/to/b"))
			require.NoError(t, fs.SyncDirectory(syncedDirectory))
			fs = fs.Clone()
			fs.PowerCycle()
			outcomes[fmt.Sprint(fs.ListFiles())] = true
		}
		require.Equal(t, expected, slices.Sorted(maps.Keys(outcomes)))
	}
}

func TestFailedSyncDiscardsDataAndCloneIsIndependent(t *testing.T) {
	fs, file := newDirtyFile(t, 1)
	clone := fs.Clone()
	fs.SetFaultHook(func(Operation, string) error { return syscall.EIO })
	require.ErrorIs(t, file.Sync(), syscall.EIO)
	fs.SetFaultHook(nil)
	require.NoError(t, file.Sync())
	require.Equal(t, "aaaaaaaa", readSectors(t, fs))
	require.Equal(t, "bbbbbbbb", readSectors(t, clone))
}

func TestPowerFailsAtChosenOperation(t *testing.T) {
	fs, file := newDirtyFile(t, 1)
	fs.FailPowerAt(2)
	require.NoError(t, writePage(file, 'c'))
	require.False(t, fs.IsPowerLost())
	require.ErrorIs(t, file.Sync(), ErrPowerLost)
	require.ErrorIs(t, fs.MakeDirectory("/directory"), ErrPowerLost)
	fs.RestartProcess()
	require.Equal(t, "cccccccc", readSectors(t, fs))
}

func TestCapacityAndAlignmentAreEnforced(t *testing.T) {
	fs, file := newDirtyFile(t, 1)
	fs.SetCapacity(2 * pageBytes)
	require.ErrorIs(t, file.Allocate(3*pageBytes), syscall.ENOSPC)
	require.NoError(t, file.Allocate(2*pageBytes))
	require.NoError(t, writePage(file, 'c'))
	require.ErrorIs(t, vfs.WriteSmallFile(fs, "/other", nil), syscall.ENOSPC)
	require.NoError(t, fs.Remove("/file"))
	require.NoError(t, vfs.WriteSmallFile(fs, "/other", nil))

	buffer := vfs.NewBuffer(2 * pageBytes)
	require.Panics(t, func() { _, _ = file.ReadAt(buffer, 512) })
	require.Panics(t, func() { _, _ = file.WriteAt(buffer[:512], 0) })
	require.Panics(t, func() { _, _ = file.WriteAt(buffer[1:][:pageBytes], 0) })
}

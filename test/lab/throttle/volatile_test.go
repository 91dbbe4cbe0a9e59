package throttle

import (
	"bytes"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"pacelog/internal/storage/vfs"
)

func newVolatileFS(t *testing.T) (v *volatileFS, directory string) {
	return &volatileFS{FS: vfs.NewOS(), machine: &machine{}, trashDirectory: t.TempDir(), inodes: map[string]*inode{}}, t.TempDir()
}

func writePage(t *testing.T, v *volatileFS, path string, mode vfs.Mode, fill byte) vfs.File {
	file, err := v.Open(path, vfs.Create|mode)
	require.NoError(t, err)
	t.Cleanup(func() { file.Close() })
	page := vfs.NewBuffer(vfs.Alignment)
	copy(page, bytes.Repeat([]byte{fill}, len(page)))
	_, err = file.WriteAt(page, 0)
	require.NoError(t, err)
	return file
}

// describeFile returns the fill bytes of the file's sectors, without repetitions.
func describeFile(path string) string {
	content, err := os.ReadFile(path)
	if err != nil {
		return "missing"
	}
	var fills []byte
	for _, fill := range []byte("\x00ab") {
		if bytes.IndexByte(content, fill) >= 0 {
			fills = append(fills, fill)
		}
	}
	return string(fills)
}

func TestPowerLossKeepsOnlyWhatWasSyncedForCertain(t *testing.T) {
	outcomes := map[string]map[string]bool{}
	for range 200 {
		v, directory := newVolatileFS(t)
		getPath := func(name string) string { return filepath.Join(directory, name) }
		for _, name := range []string{"synced", "overwritten", "removed", "replaced"} {
			require.NoError(t, writePage(t, v, getPath(name), 0, 'a').Sync())
		}
		writePage(t, v, getPath("written through"), vfs.SyncWrites, 'a')
		require.NoError(t, v.SyncDirectory(directory))
		writePage(t, v, getPath("overwritten"), 0, 'b')
		require.NoError(t, v.Remove(getPath("removed")))
		for _, name := range []string{"created", "temporary"} {
			require.NoError(t, writePage(t, v, getPath(name), 0, 'b').Sync())
		}
		require.NoError(t, v.Rename(getPath("temporary"), getPath("replaced")))
		require.NoError(t, v.loseUnsynced())
		for _, name := range []string{"synced", "written through", "overwritten", "removed", "created", "replaced"} {
			if outcomes[name] == nil {
				outcomes[name] = map[string]bool{}
			}
			outcomes[name][describeFile(getPath(name))] = true
		}
	}
	delete(outcomes["overwritten"], "b") // all eight sectors survive once in 512 runs
	require.Equal(t, map[string]map[string]bool{
		"synced": {"a": true}, "written through": {"a": true}, "overwritten": {"a": true, "ab": true},
		"removed": {"a": true, "missing": true}, "created": {"b": true, "missing": true}, "replaced": {"a": true, "b": true},
	}, outcomes)
}

func TestFailedSyncLosesItsWrites(t *testing.T) {
	v, directory := newVolatileFS(t)
	path := filepath.Join(directory, "file")
	file := writePage(t, v, path, 0, 'a')
	v.machine.diskFault.Store(int32(DiskLosesSync))
	require.ErrorIs(t, file.Sync(), syscall.EIO)
	require.NoError(t, file.Sync())
	require.Equal(t, "\x00", describeFile(path))
}

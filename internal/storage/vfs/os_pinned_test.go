package vfs_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"pacelog/internal/storage/vfs"
)

// A rename of the directory stands in for an unmount, which needs privileges.
func TestPinnedFileSystemStaysOnADetachedDirectory(t *testing.T) {
	parent := t.TempDir()
	mountPoint, volume := filepath.Join(parent, "data"), filepath.Join(parent, "volume")
	require.NoError(t, os.Mkdir(mountPoint, 0o700))
	lock, err := vfs.LockDirectory(mountPoint+"/", true)
	require.NoError(t, err)
	defer lock.Close()
	files := vfs.NewPinnedOS([]*os.File{lock})
	require.NoError(t, vfs.WriteSmallFile(files, mountPoint+"/first", []byte("content")))
	_, _, err = files.GetSpace(mountPoint)
	require.NoError(t, err)
	require.NoError(t, os.Rename(mountPoint, volume))
	require.NoError(t, os.Mkdir(mountPoint, 0o700))
	_, totalBytes, err := files.GetSpace(mountPoint)
	require.ErrorIs(t, err, vfs.ErrDetached)
	require.Positive(t, totalBytes)

	content, err := vfs.ReadSmallFile(files, mountPoint+"/first")
	require.NoError(t, err)
	require.Equal(t, "content", string(content))
	require.NoError(t, files.MakeDirectory(mountPoint+"/store"))
	require.NoError(t, vfs.WriteSmallFile(files, mountPoint+"/store/second", nil))
	_, err = files.GetFileID(mountPoint + "/store/second")
	require.NoError(t, err)
	require.NoError(t, files.Remove(mountPoint+"/first"))
	names, err := files.List(mountPoint)
	require.NoError(t, err)
	require.Equal(t, []string{"store"}, names)
	require.FileExists(t, volume+"/store/second")

	names, err = vfs.NewOS().List(mountPoint)
	require.NoError(t, err)
	require.Empty(t, names)
	require.NoError(t, files.MakeDirectory(mountPoint+"-other"))
	require.DirExists(t, mountPoint+"-other")
}

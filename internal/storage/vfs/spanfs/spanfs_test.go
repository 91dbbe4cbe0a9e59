package spanfs_test

import (
	"io/fs"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"pacelog/internal/storage/vfs"
	"pacelog/internal/storage/vfs/memfs"
	"pacelog/internal/storage/vfs/spanfs"
)

var roots = []spanfs.Root{{"/a", "label"}, {"/b", "label"}, {"/c", "label"}}

func openTree(t *testing.T, disk *memfs.FS) *spanfs.FS {
	tree := spanfs.New(disk, roots, func(name string) bool { return strings.HasSuffix(name, ".seg") })
	_, err := tree.FinishRename()
	require.NoError(t, err)
	return tree
}

func createFile(t *testing.T, files vfs.FS, path string) {
	file, err := files.Open(path, vfs.Create)
	require.NoError(t, err)
	require.NoError(t, file.Close())
}

// newStore returns a tree with the durable directories /a/new and /a/old/store, which has a data file on each disk.
func newStore(t *testing.T, seed uint64) (*memfs.FS, *spanfs.FS) {
	disk := memfs.New(seed)
	disk.AddMountPoints([]string{"/a", "/b", "/c"})
	for _, root := range roots {
		require.NoError(t, vfs.WriteSmallFile(disk, root.Path+"/label", nil))
	}
	tree := openTree(t, disk)
	for _, directory := range []string{"/a/new", "/a/old", "/a/old/store"} {
		require.NoError(t, tree.MakeDirectory(directory))
	}
	require.NoError(t, tree.SyncDirectory("/a"))
	require.NoError(t, tree.SyncDirectory("/a/old"))
	for index, name := range []string{"0.seg", "1.seg", "2.seg"} {
		view := tree.NewView(func() int { return index })
		createFile(t, view, "/a/old/store/"+name)
		createFile(t, view, "/a/old/store/manifest")
	}
	require.NoError(t, tree.SyncDirectory("/a/old/store"))
	return disk, tree
}

var storeNames = []string{"0.seg", "1.seg", "2.seg", "manifest"}

func listPaths(disk *memfs.FS) (paths []string) {
	for _, file := range disk.ListFiles() {
		if !strings.HasSuffix(file.Path, "/label") {
			paths = append(paths, file.Path)
		}
	}
	return paths
}

func TestOneSyncMakesTheFilesOfAllDisksDurable(t *testing.T) {
	for seed := range uint64(20) {
		disk, _ := newStore(t, seed)
		disk.PowerCycle()
		require.Equal(t, []string{"/a/old/store/0.seg", "/a/old/store/manifest", "/b/old/store/1.seg", "/c/old/store/2.seg"}, listPaths(disk))
	}
}

func TestDirectoryRenameIsAtomicAtEveryPowerLoss(t *testing.T) {
	for operationNumber, isInterrupted := 1, true; isInterrupted; operationNumber++ {
		for seed := range uint64(8) {
			disk, tree := newStore(t, seed)
			disk.FailPowerAt(operationNumber)
			err := tree.Rename("/a/old/store", "/a/new/store")
			isInterrupted = disk.IsPowerLost()
			require.Equal(t, isInterrupted, err != nil)
			disk.PowerCycle()
			tree = openTree(t, disk)
			oldNames, _ := tree.List("/a/old/store")
			newNames, _ := tree.List("/a/new/store")
			require.ElementsMatch(t, [][]string{nil, storeNames}, [][]string{oldNames, newNames}, "operation %d", operationNumber)
			require.True(t, isInterrupted || newNames != nil)
		}
	}
}

func TestRepeatedRenameCompletesAFailedOne(t *testing.T) {
	disk, tree := newStore(t, 1)
	disk.SetFaultHook(func(operation memfs.Operation, path string) error {
		if operation == memfs.Rename && strings.HasPrefix(path, "/c/") {
			return syscall.EIO
		}
		return nil
	})
	require.ErrorIs(t, tree.Rename("/a/old/store", "/a/new/store"), syscall.EIO)
	disk.SetFaultHook(nil)
	require.NoError(t, tree.Rename("/a/old/store", "/a/new/store"))
	names, err := tree.List("/a/new/store")
	require.NoError(t, err)
	require.Equal(t, storeNames, names)
	require.NoError(t, tree.MakeDirectory("/a/old/store"))
	require.ErrorIs(t, tree.Rename("/a/new/store", "/a/old/store"), fs.ErrExist)
}

func TestMovedFileSurvivesInOneDirectory(t *testing.T) {
	for seed := range uint64(40) {
		disk, tree := newStore(t, seed)
		require.NoError(t, tree.Rename("/a/old/store/2.seg", "/a/new/7.seg"))
		disk.PowerCycle()
		require.Len(t, listPaths(disk), len(storeNames))
	}
}

func TestRemovalCoversAllDisks(t *testing.T) {
	disk, tree := newStore(t, 1)
	require.NoError(t, tree.Remove("/a/old/store/0.seg"))
	require.NoError(t, tree.Remove("/a/old/store/manifest"))
	require.ErrorIs(t, tree.Remove("/a/old/store"), syscall.ENOTEMPTY)
	for isGone := false; !isGone; {
		var err error
		isGone, err = vfs.RemoveOneFile(tree, "/a/old")
		require.NoError(t, err)
	}
	require.Empty(t, listPaths(disk))
	_, err := tree.NewView(func() int { return 1 }).Open("/a/old/store/3.seg", vfs.Create)
	require.ErrorIs(t, err, fs.ErrNotExist)
}

func TestUnmountedDiskIsAnErrorAndGetsNoFile(t *testing.T) {
	disk, tree := newStore(t, 1)
	disk.RestoreEntries(memfs.New(0), func(path string) bool { return path == "/b" })
	disk.AddMountPoints([]string{"/b"})
	_, listErr := tree.List("/a/old/store")
	_, openErr := tree.Open("/a/old/store/1.seg", vfs.Existing)
	_, createErr := tree.NewView(func() int { return 1 }).Open("/a/old/store/3.seg", vfs.Create)
	for _, err := range []error{listErr, openErr, createErr, tree.Remove("/a/old/store/1.seg"), tree.SyncDirectory("/a/old/store")} {
		require.ErrorContains(t, err, "data directory /b is no longer mounted")
		require.NotErrorIs(t, err, fs.ErrNotExist)
	}
	names, err := disk.List("/b")
	require.NoError(t, err)
	require.Empty(t, names)
	createFile(t, tree, "/a/old/store/2.seg") // the other disks stay readable
}

// Package spanfs presents the data directories of one node as one tree, under the path of the primary directory.
//
// Every directory of the tree may exist on several disks, and its entries are their union. A data file is created on the
// disk that its writer chooses, and stays there, also when it is renamed. All other files are created on the primary.
// See journal/several-data-directories.md.
package spanfs

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"

	"pacelog/internal/storage/vfs"
)

// Primary is the index of the disk whose paths callers use.
const Primary = 0

// Root is one disk's directory.
type Root struct {
	Path string
	// LabelName is a file that is always in Path. Without it, the volume has been unmounted.
	LabelName string
}

// FS implements vfs.FS for the paths below the primary root.
type FS struct {
	*tree
	getTargetDisk func() int
}

// tree is what all views share.
type tree struct {
	inner      vfs.FS
	roots      []Root
	isDataFile func(name string) bool

	// durableNames has the physical paths of the directories whose parents this process has synced.
	durableNames sync.Map
	renameMutex  sync.Mutex
	// hasIntent means that intentFileName may exist.
	hasIntent        atomic.Bool
	syncConfirmation atomic.Pointer[func(disk int) error]
}

// New returns the union of roots, whose paths must be clean. It creates data files on the primary; see NewView.
func New(inner vfs.FS, roots []Root, isDataFile func(name string) bool) *FS {
	return &FS{&tree{inner: inner, roots: roots, isDataFile: isDataFile}, func() int { return Primary }}
}

// NewView returns the same tree, with data files created on the disk that getTargetDisk returns at that time.
func (f *FS) NewView(getTargetDisk func() int) *FS { return &FS{f.tree, getTargetDisk} }

// GetPhysicalPath returns the path that name has, or would have, on disk.
func (t *tree) GetPhysicalPath(disk int, name string) string {
	if disk == Primary {
		return name
	}
	if root := t.roots[Primary].Path; root != "." {
		name = strings.TrimPrefix(name, root)
	}
	return path.Join(t.roots[disk].Path, name)
}

// FindFailedDisk returns the disk whose physical path err names, or defaultDisk if it names none.
func (t *tree) FindFailedDisk(err error, defaultDisk int) int {
	var failedPath string
	if pathErr, isFound := errors.AsType[*fs.PathError](err); isFound {
		failedPath = pathErr.Path
	} else if linkErr, isFound := errors.AsType[*os.LinkError](err); isFound {
		failedPath = linkErr.Old
	} else {
		return defaultDisk
	}
	for disk := Primary + 1; disk < len(t.roots); disk++ {
		if strings.HasPrefix(failedPath+"/", t.roots[disk].Path+"/") {
			return disk
		}
	}
	return Primary
}

// LocateBeside implements vfs.LocateBeside.
func (t *tree) LocateBeside(name, neighbor string) (vfs.FS, string) {
	disks, err := t.findDisks(neighbor)
	if len(disks) == 0 {
		return t.inner, t.GetPhysicalPath(t.FindFailedDisk(err, Primary), name)
	}
	return t.inner, t.GetPhysicalPath(disks[0], name)
}

// checkLabel returns an error other than fs.ErrNotExist for an unmounted disk, whose files must not look deleted.
func (t *tree) checkLabel(disk int) error {
	_, err := t.inner.GetFileID(path.Join(t.roots[disk].Path, t.roots[disk].LabelName))
	if errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("data directory %s is no longer mounted: %w", t.roots[disk].Path, syscall.ENODEV)
	}
	return err
}

// visitDisks calls operation with the physical path of name on each disk, and returns the disks where it has succeeded.
// It ignores fs.ErrNotExist unless all disks return that. With stopsAtFirst, a success ends the calls and hides any error.
func (t *tree) visitDisks(name string, stopsAtFirst bool, operation func(disk int, physicalPath string) error) (disks []int, err error) {
	var absentDisks []int
	var absenceErr error
	for disk := range t.roots {
		switch diskErr := operation(disk, t.GetPhysicalPath(disk, name)); {
		case diskErr == nil && stopsAtFirst:
			return []int{disk}, nil
		case diskErr == nil:
			disks = append(disks, disk)
		case errors.Is(diskErr, fs.ErrNotExist):
			absentDisks, absenceErr = append(absentDisks, disk), cmp.Or(absenceErr, diskErr)
		default:
			err = cmp.Or(err, diskErr)
		}
	}
	for _, disk := range absentDisks {
		err = cmp.Or(err, t.checkLabel(disk))
	}
	if err == nil && len(disks) == 0 {
		err = absenceErr
	}
	return disks, err
}

// findDisks returns those that have name, or fs.ErrNotExist.
func (t *tree) findDisks(name string) ([]int, error) {
	return t.visitDisks(name, false, func(_ int, physicalPath string) error {
		_, err := t.inner.GetFileID(physicalPath)
		return err
	})
}

// EnsureDirectory creates on disk a directory that the tree has on another, and its parents.
func (t *tree) EnsureDirectory(disk int, directory string) error {
	disks, err := t.findDisks(directory)
	if err != nil || slices.Contains(disks, disk) {
		return err
	}
	if err := t.EnsureDirectory(disk, path.Dir(directory)); err != nil {
		return err
	}
	if err := t.inner.MakeDirectory(t.GetPhysicalPath(disk, directory)); err != nil || disk != Primary {
		return err
	}
	return t.inner.SyncDirectory(path.Dir(directory)) // syncParents leaves the primary to the callers
}

// syncParents makes the name of a directory on a secondary disk durable. No caller does so, because it did not create it.
func (t *tree) syncParents(disk int, physicalPath string) error {
	if _, isDurable := t.durableNames.Load(physicalPath); isDurable || disk == Primary || physicalPath == t.roots[disk].Path {
		return nil
	}
	parent := path.Dir(physicalPath)
	err := errors.Join(t.inner.SyncDirectory(parent), t.syncParents(disk, parent))
	if err == nil {
		t.durableNames.Store(physicalPath, nil)
	}
	return err
}

// createEntry calls create with the physical path of name on disk, again after adding the directories that it lacks there.
func (t *tree) createEntry(disk int, name string, create func(physicalPath string) error) error {
	err := create(t.GetPhysicalPath(disk, name))
	if errors.Is(err, fs.ErrNotExist) {
		if err = t.EnsureDirectory(disk, path.Dir(name)); err == nil {
			err = create(t.GetPhysicalPath(disk, name))
		}
	}
	return err
}

// Open implements vfs.FS. If a power loss has left a name on two disks, it always opens the same file.
func (f *FS) Open(name string, mode vfs.Mode) (file vfs.File, err error) {
	mayCreate, isDataFile := mode&vfs.Create != 0, f.isDataFile(path.Base(name))
	if isDataFile || !mayCreate {
		_, err = f.visitDisks(name, true, func(disk int, physicalPath string) (err error) {
			file, err = f.openFile(disk, physicalPath, mode&^vfs.Create)
			return err
		})
		if !mayCreate || !errors.Is(err, fs.ErrNotExist) {
			return file, err
		}
	}
	disk := Primary
	if isDataFile {
		disk = f.getTargetDisk()
	}
	err = f.createEntry(disk, name, func(physicalPath string) (err error) {
		file, err = f.openFile(disk, physicalPath, mode)
		return err
	})
	return file, err
}

// Remove implements vfs.FS.
func (t *tree) Remove(name string) error {
	// An empty directory must stay while another disk has entries in it.
	if !t.isDataFile(path.Base(name)) {
		if names, _ := t.List(name); len(names) > 0 {
			return &fs.PathError{Op: "remove", Path: name, Err: syscall.ENOTEMPTY}
		}
	}
	_, err := t.visitDisks(name, false, func(_ int, physicalPath string) error {
		t.durableNames.Delete(physicalPath)
		return t.inner.Remove(physicalPath)
	})
	return err
}

// MakeDirectory implements vfs.FS.
func (t *tree) MakeDirectory(name string) error {
	return t.createEntry(Primary, name, t.inner.MakeDirectory)
}

// List implements vfs.FS.
func (t *tree) List(directory string) (names []string, err error) {
	_, err = t.visitDisks(directory, false, func(_ int, physicalPath string) error {
		listed, err := t.inner.List(physicalPath)
		names = append(names, listed...)
		return err
	})
	slices.Sort(names)
	return slices.Compact(names), err
}

// CountDataFiles returns how many of those in directory are on each disk.
func (t *tree) CountDataFiles(directory string) ([]int, error) {
	counts := make([]int, len(t.roots))
	_, err := t.visitDisks(directory, false, func(disk int, physicalPath string) error {
		names, err := t.inner.List(physicalPath)
		counts[disk] = len(slices.DeleteFunc(names, func(name string) bool { return !t.isDataFile(name) }))
		return err
	})
	if errors.Is(err, fs.ErrNotExist) {
		err = nil
	}
	return counts, err
}

// SyncDirectory implements vfs.FS.
func (t *tree) SyncDirectory(directory string) error {
	disks, err := t.visitDisks(directory, false, func(disk int, physicalPath string) error {
		if err := t.inner.SyncDirectory(physicalPath); err != nil {
			return err
		}
		return t.syncParents(disk, physicalPath)
	})
	for _, disk := range disks {
		err = cmp.Or(err, t.confirmSync(disk))
	}
	return err
}

// RunSyncs implements vfs.FS.
func (t *tree) RunSyncs(syncs []func()) { t.inner.RunSyncs(syncs) }

// GetSpace implements vfs.FS for the primary's file system.
func (t *tree) GetSpace(name string) (freeBytes, totalBytes int64, err error) {
	return t.inner.GetSpace(name)
}

// GetFileID implements vfs.FS.
func (t *tree) GetFileID(name string) (id vfs.FileID, err error) {
	_, err = t.visitDisks(name, true, func(_ int, physicalPath string) (err error) {
		id, err = t.inner.GetFileID(physicalPath)
		return err
	})
	return id, err
}

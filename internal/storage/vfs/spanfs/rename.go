package spanfs

import (
	"errors"
	"fmt"
	"io/fs"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"pacelog/internal/storage/vfs"
)

// intentFileName, in the primary root, exists while a directory is renamed on several disks. It holds the old and the new
// path, relative to the root, with a newline between.
const intentFileName = "rename"

// Rename implements vfs.FS. A directory that exists on several disks is renamed durably, and after a crash or an error,
// FinishRename or the next call completes it.
func (t *tree) Rename(oldPath, newPath string) error {
	if t.hasIntent.Load() {
		if finished, err := t.FinishRename(); err != nil || finished == [2]string{oldPath, newPath} {
			return err
		}
	}
	sources, err := t.findDisks(oldPath)
	if err != nil {
		return err
	}
	destinations, err := t.findDisks(newPath)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	disk := sources[0]
	isElsewhere := func(other int) bool { return other != disk }
	if t.isDataFile(path.Base(oldPath)) {
		if err := t.renameOnDisk(disk, oldPath, newPath); err != nil {
			return err
		}
		return errors.Join(t.removeCopies(oldPath, sources, disk), t.removeCopies(newPath, destinations, disk))
	}
	if len(sources) == 1 && !slices.ContainsFunc(destinations, isElsewhere) {
		return t.renameOnDisk(disk, oldPath, newPath)
	}
	if len(destinations) > 0 {
		return &fs.PathError{Op: "rename", Path: newPath, Err: syscall.EEXIST}
	}
	return t.renameDirectory(oldPath, newPath)
}

func (t *tree) removeCopies(name string, disks []int, keptDisk int) (err error) {
	for _, disk := range disks {
		if disk != keptDisk {
			err = errors.Join(err, t.inner.Remove(t.GetPhysicalPath(disk, name)))
		}
	}
	return err
}

// renameOnDisk first makes the name of the new parent durable, or a power loss could leave the entry in neither directory.
func (t *tree) renameOnDisk(disk int, oldPath, newPath string) error {
	if parent := path.Dir(newPath); parent != path.Dir(oldPath) {
		if err := t.EnsureDirectory(disk, parent); err != nil {
			return err
		}
		if err := t.syncParents(disk, t.GetPhysicalPath(disk, parent)); err != nil {
			return err
		}
	}
	if !t.isDataFile(path.Base(oldPath)) && disk != Primary {
		defer t.durableNames.Clear()
	}
	return t.inner.Rename(t.GetPhysicalPath(disk, oldPath), t.GetPhysicalPath(disk, newPath))
}

func (t *tree) getIntentPath() string { return path.Join(t.roots[Primary].Path, intentFileName) }

func (t *tree) renameDirectory(oldPath, newPath string) error {
	t.renameMutex.Lock()
	defer t.renameMutex.Unlock()
	oldName, oldErr := filepath.Rel(t.roots[Primary].Path, oldPath)
	newName, newErr := filepath.Rel(t.roots[Primary].Path, newPath)
	_, err := t.finishRename()
	// The intent must not outlast the directories that it relies on, nor the removal of an earlier destination.
	if err = errors.Join(err, oldErr, newErr, t.SyncDirectory(path.Dir(oldPath)), t.SyncDirectory(path.Dir(newPath))); err != nil {
		return err
	}
	t.hasIntent.Store(true)
	if err := vfs.WriteSmallFile(t.inner, t.getIntentPath(), []byte(oldName+"\n"+newName)); err != nil {
		return err
	}
	_, err = t.finishRename()
	return err
}

// FinishRename completes an unfinished rename, and returns its old and new path. A process must call it before any other method.
func (t *tree) FinishRename() (paths [2]string, err error) {
	t.renameMutex.Lock()
	defer t.renameMutex.Unlock()
	return t.finishRename()
}

func (t *tree) finishRename() (paths [2]string, err error) {
	root := t.roots[Primary].Path
	content, err := vfs.ReadSmallFile(t.inner, t.getIntentPath())
	if err == nil {
		oldName, newName, _ := strings.Cut(string(content), "\n")
		paths = [2]string{path.Join(root, oldName), path.Join(root, newName)}
		if err = errors.Join(t.inner.SyncDirectory(root), t.renameRemainder(paths[0], paths[1])); err != nil {
			return paths, fmt.Errorf("rename %s to %s in all data directories: %w", paths[0], paths[1], err)
		}
	}
	if err == nil || errors.Is(err, vfs.ErrDamaged) { // the directory then stays divided, as if files were lost
		err = t.inner.Remove(t.getIntentPath())
	}
	if err == nil || errors.Is(err, fs.ErrNotExist) {
		err = t.inner.SyncDirectory(root) // a removed intent must not return
	}
	t.hasIntent.Store(err != nil)
	return paths, err
}

// renameRemainder durably renames oldPath on the disks that lack newPath.
func (t *tree) renameRemainder(oldPath, newPath string) error {
	sources, err := t.findDisks(oldPath)
	if errors.Is(err, fs.ErrNotExist) {
		err = nil
	}
	for _, disk := range sources {
		if renameErr := t.renameOnDisk(disk, oldPath, newPath); !errors.Is(renameErr, fs.ErrExist) {
			err = errors.Join(err, renameErr)
		}
	}
	return errors.Join(err, t.SyncDirectory(path.Dir(newPath)), t.SyncDirectory(path.Dir(oldPath)))
}

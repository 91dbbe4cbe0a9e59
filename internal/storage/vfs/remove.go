package vfs

import (
	"errors"
	"os"
	"path/filepath"
	"syscall"
)

// RemoveOneFile deletes one file or empty directory of the tree at path, so that callers can pace a
// deletion. It reports whether the tree is gone. It syncs no directory.
func RemoveOneFile(fs FS, path string) (isGone bool, err error) {
	names, err := fs.List(path)
	switch {
	case errors.Is(err, os.ErrNotExist):
		return true, nil
	case err != nil && !errors.Is(err, syscall.ENOTDIR):
		return false, err
	case len(names) > 0:
		_, err = RemoveOneFile(fs, filepath.Join(path, names[0]))
		return false, err
	}
	err = fs.Remove(path)
	return err == nil, err
}

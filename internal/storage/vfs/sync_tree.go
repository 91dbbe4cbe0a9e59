package vfs

import (
	"errors"
	"path/filepath"
	"syscall"
)

// SyncTree makes the file or directory at path durable, with all that it contains.
func SyncTree(fs FS, path string) error {
	names, err := fs.List(path)
	if errors.Is(err, syscall.ENOTDIR) {
		file, err := fs.Open(path, Existing)
		if err != nil {
			return err
		}
		return errors.Join(file.Sync(), file.Close())
	}
	for _, name := range names {
		if err == nil {
			err = SyncTree(fs, filepath.Join(path, name))
		}
	}
	if err != nil {
		return err
	}
	return fs.SyncDirectory(path)
}

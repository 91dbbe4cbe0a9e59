package vfs

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
)

// ReplaceFile is an atomic and durable os.WriteFile.
func ReplaceFile(path string, content []byte, mode fs.FileMode) error {
	temporaryPath := path + ".new"
	if err := os.WriteFile(temporaryPath, content, mode); err != nil {
		return err
	}
	if err := SyncPath(temporaryPath); err != nil {
		return err
	}
	if err := os.Rename(temporaryPath, path); err != nil {
		return err
	}
	return SyncPath(filepath.Dir(path))
}

// MakeDirectories is os.MkdirAll with durable names.
func MakeDirectories(path string) error {
	if _, err := os.Stat(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	parent := filepath.Dir(filepath.Clean(path))
	if parent != path {
		if err := MakeDirectories(parent); err != nil {
			return err
		}
	}
	if err := os.MkdirAll(path, 0o700); err != nil {
		return err
	}
	return SyncPath(parent)
}

// SyncPath syncs a file or a directory. Tests observe it.
var SyncPath = func(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}

// RemoveFile is a durable os.Remove.
func RemoveFile(path string) error {
	if err := os.Remove(path); err != nil {
		return err
	}
	return SyncPath(filepath.Dir(path))
}

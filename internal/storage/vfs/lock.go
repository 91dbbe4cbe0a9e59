package vfs

import (
	"errors"
	"fmt"
	"os"

	"golang.org/x/sys/unix"
)

// LockDirectory holds a lock against other processes until the returned file is closed. It locks the directory
// itself, so an empty directory stays empty and the lock cannot be deleted.
func LockDirectory(path string, isExclusive bool) (*os.File, error) {
	directory, err := os.OpenFile(path, os.O_RDONLY|unix.O_DIRECTORY, 0)
	if err != nil {
		return nil, err
	}
	mode := unix.LOCK_SH
	if isExclusive {
		mode = unix.LOCK_EX
	}
	if err := unix.Flock(int(directory.Fd()), mode|unix.LOCK_NB); err != nil {
		directory.Close()
		if errors.Is(err, unix.EWOULDBLOCK) {
			return nil, fmt.Errorf("%q is locked by another pacelog process", path)
		}
		return nil, fmt.Errorf("%q cannot be locked: %w", path, err)
	}
	return directory, nil
}

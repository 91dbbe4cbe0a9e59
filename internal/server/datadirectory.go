package server

import (
	"errors"
	"fmt"
	"io/fs"
	"os"

	"golang.org/x/sys/unix"
)

// lockDataDirectory excludes other processes until the returned file is closed. It locks the directory
// itself, so an empty directory stays empty and the lock cannot be deleted.
func lockDataDirectory(path string) (*os.File, error) {
	directory, err := os.OpenFile(path, os.O_RDONLY|unix.O_DIRECTORY, 0)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("--data-dir %q does not exist; mount its volume, or create it for a new node", path)
	}
	if err != nil {
		return nil, fmt.Errorf("--data-dir: %w", err)
	}
	if err := unix.Faccessat(unix.AT_FDCWD, path, unix.W_OK, unix.AT_EACCESS); err != nil {
		directory.Close()
		return nil, fmt.Errorf("--data-dir %q is not writable by user ID %d: %w", path, os.Geteuid(), err)
	}
	if err := unix.Flock(int(directory.Fd()), unix.LOCK_EX|unix.LOCK_NB); err != nil {
		directory.Close()
		if errors.Is(err, unix.EWOULDBLOCK) {
			return nil, fmt.Errorf("--data-dir %q is locked by another pacelog process", path)
		}
		return nil, fmt.Errorf("lock --data-dir %q: %w", path, err)
	}
	return directory, nil
}

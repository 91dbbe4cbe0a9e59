package server

import (
	"errors"
	"fmt"
	"io/fs"
	"os"

	"golang.org/x/sys/unix"

	"pacelog/internal/storage/vfs"
)

// lockDataDirectory excludes other processes until the returned file is closed.
func lockDataDirectory(path string) (*os.File, error) {
	directory, err := vfs.LockDirectory(path, true)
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
	return directory, nil
}

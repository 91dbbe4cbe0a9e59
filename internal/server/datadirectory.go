package server

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"golang.org/x/sys/unix"

	"pacelog/internal/node"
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

// lockedDirectories is the data directories of this process.
type lockedDirectories struct {
	files         vfs.FS // stays on their volumes
	fileSystemIDs map[string]uint64
	mounts        map[string]node.Mount
	unlock        func()
}

// lockDataDirectories locks all of config's. With several, it makes their paths absolute, because the node stores them.
func lockDataDirectories(config *Config) (_ *lockedDirectories, err error) {
	var locks []*os.File
	unlockAll := func() {
		for _, lock := range locks {
			lock.Close()
		}
	}
	if len(config.OtherDataDirectories) > 0 {
		paths, err := resolveDataDirectories(config.listDataDirectories())
		if err != nil {
			return nil, err
		}
		config.DataDirectory, config.OtherDataDirectories = paths[0], paths[1:]
	}
	fileSystemIDs, mounts := map[string]uint64{}, map[string]node.Mount{}
	for _, path := range config.listDataDirectories() {
		lock, err := lockDataDirectory(path)
		var status unix.Stat_t
		if err == nil {
			locks, err = append(locks, lock), unix.Fstat(int(lock.Fd()), &status)
		}
		if err != nil {
			unlockAll()
			return nil, err
		}
		mounts[filepath.Clean(path)] = readMount(lock)
		fileSystemIDs[path] = uint64(status.Dev) //nolint:unconvert // Dev is an int32 on macOS
	}
	return &lockedDirectories{vfs.NewPinnedOS(locks), fileSystemIDs, mounts, unlockAll}, nil
}

// resolveDataDirectories returns the absolute paths. It leaves a missing directory to lockDataDirectory.
func resolveDataDirectories(paths []string) (absolutePaths []string, err error) {
	var realPaths []string
	for _, path := range paths {
		if path == "" {
			return nil, errors.New("--data-dir is empty")
		}
		absolutePath, err := filepath.Abs(path)
		if err != nil {
			return nil, fmt.Errorf("--data-dir %q: %w", path, err)
		}
		realPath, _ := filepath.EvalSymlinks(absolutePath)
		realPath = strings.TrimSuffix(cmp.Or(realPath, absolutePath), "/") + "/"
		for index, earlier := range realPaths {
			if strings.HasPrefix(realPath, earlier) || strings.HasPrefix(earlier, realPath) {
				return nil, fmt.Errorf("--data-dir %q and %q are the same directory, or one contains the other", paths[index], path)
			}
		}
		absolutePaths, realPaths = append(absolutePaths, absolutePath), append(realPaths, realPath)
	}
	return absolutePaths, nil
}

func (c *Config) listDataDirectories() []string {
	return append([]string{c.DataDirectory}, c.OtherDataDirectories...)
}

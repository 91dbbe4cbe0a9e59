package server

import (
	"errors"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"unsafe"

	"golang.org/x/sys/unix"

	"pacelog/internal/node/datadir"
)

const (
	volatileWarning  = "--data-dir is on tmpfs, so a reboot erases it"
	sharedWALWarning = "WAL space is not reserved while a reflink copy of --data-dir shares its extents; move the copy to another file system"
)

func checkStorage(dataDirectory string) (warnings []string, err error) {
	var status unix.Statfs_t
	if err := unix.Statfs(dataDirectory, &status); err != nil {
		return nil, &fs.PathError{Op: "statfs", Path: dataDirectory, Err: err}
	}
	if status.Type == unix.TMPFS_MAGIC {
		return []string{volatileWarning}, nil
	}
	if status.Type != unix.XFS_SUPER_MAGIC {
		return nil, nil
	}
	names, err := fs.Glob(os.DirFS(dataDirectory), "*/"+datadir.WALDirectoryName+"/*")
	for _, name := range names {
		if isShared, err := hasSharedExtent(filepath.Join(dataDirectory, name)); isShared {
			return []string{sharedWALWarning}, nil
		} else if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
	}
	return nil, err
}

// extentMap is struct fiemap of linux/fiemap.h.
type extentMap struct {
	start, length               uint64
	_, mappedCount, capacity, _ uint32
	extents                     [64]struct {
		offset, _, length, _, _ uint64
		flags, _, _, _          uint32
	}
}

func hasSharedExtent(path string) (bool, error) {
	const fiemapRequest, sharedFlag = 0xC020660B, 0x2000
	file, err := os.Open(path)
	if err != nil {
		return false, err
	}
	defer file.Close()
	for request := (extentMap{length: math.MaxInt64}); request.mappedCount == request.capacity; {
		request.capacity = uint32(len(request.extents))
		if _, _, errno := unix.Syscall(unix.SYS_IOCTL, file.Fd(), fiemapRequest, uintptr(unsafe.Pointer(&request))); errno != 0 {
			return false, &fs.PathError{Op: "fiemap", Path: path, Err: errno}
		}
		for _, extent := range request.extents[:request.mappedCount] {
			if extent.flags&sharedFlag != 0 {
				return true, nil
			}
			request.start = extent.offset + extent.length
		}
	}
	return false, nil
}

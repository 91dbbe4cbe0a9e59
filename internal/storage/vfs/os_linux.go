package vfs

import (
	"errors"
	"fmt"

	"golang.org/x/sys/unix"
)

type linuxFile struct{ osFile }

func (o *osFS) openUncached(path string, flags int, syncWrites bool) (File, error) {
	if syncWrites {
		flags |= unix.O_DSYNC
	}
	file, err := o.openFile(path, flags|unix.O_DIRECT)
	if errors.Is(err, unix.EINVAL) {
		return nil, fmt.Errorf("the file system does not support O_DIRECT; use a data directory on ext4 or XFS: %w", err)
	}
	if err != nil {
		return nil, err
	}
	return linuxFile{file}, nil
}

func (f linuxFile) Sync() error { return f.callWithDescriptor("fdatasync", unix.Fdatasync) }

// Allocate starts at the end of the file, because the kernel visits every extent or page of the range.
func (f linuxFile) Allocate(size int64) error {
	start, err := f.GetSize()
	if err != nil || start >= size {
		return err
	}
	return f.callWithDescriptor("fallocate", func(descriptor int) error { return unix.Fallocate(descriptor, 0, start, size-start) })
}

// getBlockBytes returns the unit of the block counts. Bsize is the preferred transfer size, which can be larger.
func getBlockBytes(status *unix.Statfs_t) uint64 { return uint64(status.Frsize) }

func (o *osFS) GetFileID(path string) (FileID, error) {
	var status unix.Statx_t
	if err := o.callAt("statx", path, func(directory int, name string) error {
		return unix.Statx(directory, name, 0, unix.STATX_INO|unix.STATX_BTIME, &status)
	}); err != nil {
		return FileID{}, err
	}
	return FileID{Inode: status.Ino, BirthTime: uint64(status.Btime.Sec)*1e9 + uint64(status.Btime.Nsec)}, nil
}

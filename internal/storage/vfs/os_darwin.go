package vfs

import (
	"errors"

	"golang.org/x/sys/unix"
)

// darwinFile serves development on macOS. Allocate does not reserve space.
type darwinFile struct {
	osFile
	syncWrites bool
}

func (o *osFS) openUncached(path string, flags int, syncWrites bool) (File, error) {
	file, err := o.openFile(path, flags)
	if err != nil {
		return nil, err
	}
	if _, err := unix.FcntlInt(file.Fd(), unix.F_NOCACHE, 1); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return darwinFile{file, syncWrites}, nil
}

// WriteAt syncs explicitly, because O_DSYNC does not flush the device cache on macOS.
func (f darwinFile) WriteAt(buffer []byte, offset int64) (int, error) {
	byteCount, err := f.osFile.WriteAt(buffer, offset)
	if err == nil && f.syncWrites {
		err = f.Sync()
	}
	return byteCount, err
}

func (f darwinFile) Allocate(size int64) error {
	currentSize, err := f.GetSize()
	if err != nil || currentSize >= size {
		return err
	}
	return f.Truncate(size)
}

func getBlockBytes(status *unix.Statfs_t) uint64 { return uint64(status.Bsize) }

func (o *osFS) GetFileID(path string) (FileID, error) {
	var status unix.Stat_t
	if err := o.callAt("stat", path, func(directory int, name string) error { return unix.Fstatat(directory, name, &status, 0) }); err != nil {
		return FileID{}, err
	}
	return FileID{Inode: status.Ino, BirthTime: uint64(status.Btim.Nano())}, nil
}

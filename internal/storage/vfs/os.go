package vfs

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"slices"
	"sync"

	"golang.org/x/sys/unix"
)

// Stored records belong to the users of the cluster, so other accounts get no access.
const (
	filePermissions      = 0o600
	directoryPermissions = 0o700
)

type osFS struct{}

// NewOS returns the operating system's file system.
func NewOS() FS { return osFS{} }

func (osFS) Open(path string, mode Mode) (File, error) {
	flags := unix.O_RDWR | unix.O_CLOEXEC
	if mode&Create != 0 {
		flags |= unix.O_CREAT
	}
	file, err := openUncached(path, flags, mode&SyncWrites != 0)
	if err != nil {
		return nil, &fs.PathError{Op: "open", Path: path, Err: err}
	}
	return file, nil
}

func (osFS) Rename(oldPath, newPath string) error { return os.Rename(oldPath, newPath) }

func (osFS) Remove(path string) error { return os.Remove(path) }

func (osFS) MakeDirectory(path string) error {
	if err := os.Mkdir(path, directoryPermissions); !errors.Is(err, fs.ErrExist) {
		return err
	}
	return nil
}

func (osFS) List(directory string) ([]string, error) {
	file, err := os.OpenFile(directory, os.O_RDONLY|unix.O_DIRECTORY, 0)
	if err != nil {
		return nil, err
	}
	names, err := file.Readdirnames(0)
	slices.Sort(names)
	return names, errors.Join(err, file.Close())
}

func (osFS) SyncDirectory(directory string) error {
	file, err := os.Open(directory)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}

// RunSyncs relies on the kernel: concurrent syncs wait for the same commit of the file system's journal, and the block
// layer merges their flushes. Unlike syncfs, that waits for no other program's page cache.
func (osFS) RunSyncs(syncs []func()) {
	var running sync.WaitGroup
	for _, run := range syncs {
		running.Go(run)
	}
	running.Wait()
}

func (osFS) GetSpace(path string) (freeBytes, totalBytes int64, err error) {
	var status unix.Statfs_t
	if err := unix.Statfs(path, &status); err != nil {
		return 0, 0, &fs.PathError{Op: "statfs", Path: path, Err: err}
	}
	return int64(status.Bavail * getBlockBytes(&status)), int64(status.Blocks * getBlockBytes(&status)), nil
}

// osFile holds the methods that all platforms share.
type osFile struct{ *os.File }

func openFile(path string, flags int) (osFile, error) {
	var descriptor int
	err := retryInterrupted(func() (err error) {
		descriptor, err = unix.Open(path, flags, filePermissions)
		return err
	})
	if err != nil {
		return osFile{}, err
	}
	// Unlike os.OpenFile, os.NewFile does not try to register a regular file with the poller.
	return osFile{os.NewFile(uintptr(descriptor), path)}, nil
}

// ReadAt stops at an unaligned end of file, where os.File would issue a misaligned second read.
func (f osFile) ReadAt(buffer []byte, offset int64) (int, error) {
	totalCount := 0
	err := f.callWithDescriptor("read", func(descriptor int) error {
		for totalCount < len(buffer) && totalCount%Alignment == 0 {
			byteCount, err := unix.Pread(descriptor, buffer[totalCount:], offset+int64(totalCount))
			if err != nil || byteCount == 0 {
				return err
			}
			totalCount += byteCount
		}
		return nil
	})
	if err == nil && totalCount < len(buffer) {
		err = io.EOF
	}
	return totalCount, err
}

func (f osFile) GetSize() (int64, error) {
	info, err := f.Stat()
	if err != nil {
		return 0, err
	}
	return info.Size(), nil
}

// callWithDescriptor keeps a concurrent Close from releasing the descriptor during call.
func (f osFile) callWithDescriptor(operation string, call func(descriptor int) error) error {
	raw, err := f.SyscallConn()
	if err != nil {
		return err
	}
	controlErr := raw.Control(func(descriptor uintptr) {
		err = retryInterrupted(func() error { return call(int(descriptor)) })
	})
	if err = errors.Join(controlErr, err); err != nil {
		return &fs.PathError{Op: operation, Path: f.Name(), Err: err}
	}
	return nil
}

func retryInterrupted(call func() error) error {
	for {
		if err := call(); !errors.Is(err, unix.EINTR) {
			return err
		}
	}
}

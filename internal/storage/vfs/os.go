package vfs

import (
	"cmp"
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

type osFS struct{ roots []pinnedRoot }

// NewOS returns the operating system's file system.
func NewOS() FS { return &osFS{} }

// callAt runs a system call that takes path relative to a directory's descriptor.
func (o *osFS) callAt(operation, path string, call func(directory int, name string) error) error {
	if err := retryInterrupted(func() error { return call(o.resolvePath(path)) }); err != nil {
		return &fs.PathError{Op: operation, Path: path, Err: err}
	}
	return nil
}

func (o *osFS) Open(path string, mode Mode) (File, error) {
	flags := unix.O_RDWR
	if mode&Create != 0 {
		flags |= unix.O_CREAT
	}
	return o.openUncached(path, flags, mode&SyncWrites != 0)
}

// Rename refuses to replace a directory, as os.Rename does.
func (o *osFS) Rename(oldPath, newPath string) error {
	oldDirectory, oldName := o.resolvePath(oldPath)
	newDirectory, newName := o.resolvePath(newPath)
	err := retryInterrupted(func() error {
		var status unix.Stat_t
		if unix.Fstatat(newDirectory, newName, &status, unix.AT_SYMLINK_NOFOLLOW) == nil && status.Mode&unix.S_IFMT == unix.S_IFDIR {
			return cmp.Or(unix.Fstatat(oldDirectory, oldName, &status, unix.AT_SYMLINK_NOFOLLOW), error(unix.EEXIST))
		}
		return unix.Renameat(oldDirectory, oldName, newDirectory, newName)
	})
	if err != nil {
		return &os.LinkError{Op: "rename", Old: oldPath, New: newPath, Err: err}
	}
	return nil
}

func (o *osFS) Remove(path string) error {
	return o.callAt("remove", path, func(directory int, name string) error {
		err := unix.Unlinkat(directory, name, 0)
		if errors.Is(err, unix.EISDIR) || errors.Is(err, unix.EPERM) { // the latter on macOS
			if directoryErr := unix.Unlinkat(directory, name, unix.AT_REMOVEDIR); !errors.Is(directoryErr, unix.ENOTDIR) {
				return directoryErr
			}
		}
		return err
	})
}

func (o *osFS) MakeDirectory(path string) error {
	err := o.callAt("mkdir", path, func(directory int, name string) error { return unix.Mkdirat(directory, name, directoryPermissions) })
	if !errors.Is(err, fs.ErrExist) {
		return err
	}
	return nil
}

func (o *osFS) List(directory string) ([]string, error) {
	file, err := o.openFile(directory, unix.O_RDONLY|unix.O_DIRECTORY)
	if err != nil {
		return nil, err
	}
	names, err := file.Readdirnames(0)
	slices.Sort(names)
	return names, errors.Join(err, file.Close())
}

func (o *osFS) SyncDirectory(directory string) error {
	file, err := o.openFile(directory, unix.O_RDONLY)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}

// RunSyncs relies on the kernel: concurrent syncs wait for the same commit of the file system's journal, and the block
// layer merges their flushes. Unlike syncfs, that waits for no other program's page cache.
func (*osFS) RunSyncs(syncs []func()) {
	var running sync.WaitGroup
	for _, run := range syncs {
		running.Go(run)
	}
	running.Wait()
}

func (o *osFS) GetSpace(path string) (freeBytes, totalBytes int64, err error) {
	var status unix.Statfs_t
	if err := o.callAt("statfs", path, func(directory int, name string) error {
		if directory == unix.AT_FDCWD {
			return unix.Statfs(name, &status)
		}
		return unix.Fstatfs(directory, &status)
	}); err != nil {
		return 0, 0, err
	}
	return int64(status.Bavail * getBlockBytes(&status)), int64(status.Blocks * getBlockBytes(&status)), o.checkAttached(path)
}

// osFile holds the methods that all platforms share.
type osFile struct{ *os.File }

func (o *osFS) openFile(path string, flags int) (osFile, error) {
	var descriptor int
	err := o.callAt("open", path, func(directory int, name string) (err error) {
		descriptor, err = unix.Openat(directory, name, flags|unix.O_CLOEXEC, filePermissions)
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

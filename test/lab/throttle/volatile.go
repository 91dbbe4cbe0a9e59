package throttle

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"syscall"
	"time"

	"pacelog/internal/storage/vfs"
)

const (
	sectorBytes = 512
	// powerLossDelay lets the writes that start after a power loss reach the disk, in part.
	powerLossDelay = 20 * time.Millisecond
)

// volatileFS loses what was not synced. It writes through to the host and keeps an undo log in memory, so a
// killed process loses nothing, and on a power loss the process applies the log and kills itself.
type volatileFS struct {
	vfs.FS
	machine *machine
	// trashDirectory holds links to the files whose removal is not durable yet.
	trashDirectory string
	// power is held shared by every operation, and exclusively from the power loss on.
	power sync.RWMutex

	mutex          sync.Mutex
	inodes         map[string]*inode // by path
	directoryUndos []directoryUndo   // oldest first
	trashCount     int
}

type inode struct {
	mutex sync.Mutex
	path  string        // guarded by volatileFS.mutex
	undos []contentUndo // oldest first
}

// contentUndo is a range, and the file's size, before an unsynced change.
type contentUndo struct {
	offset, size int64
	data         []byte
}

type directoryUndo struct {
	directory string
	trashPath string // empty unless the operation unlinked a file
	undo      func() error
}

// NewVolatileFS is NewFS for a disk that also obeys CutPower and the faults that lose writes. trashDirectory
// is created on the file system of the data, outside the data directory.
func (h *Hardware) NewVolatileFS(index int, trashDirectory string) (vfs.FS, error) {
	v := &volatileFS{FS: vfs.NewOS(), machine: &h.machines[index], trashDirectory: trashDirectory, inodes: map[string]*inode{}}
	go v.awaitPowerLoss()
	return &disk{host: v, machine: v.machine, clock: h.clock, forwardsSyncs: true}, errors.Join(os.RemoveAll(trashDirectory), os.Mkdir(trashDirectory, 0o700))
}

func (v *volatileFS) awaitPowerLoss() {
	for !v.machine.isPowerCut.Load() {
		time.Sleep(pollInterval)
	}
	time.Sleep(powerLossDelay)
	if err := v.loseUnsynced(); err != nil {
		panic(fmt.Sprintf("apply the power loss: %v", err))
	}
	_ = syscall.Kill(os.Getpid(), syscall.SIGKILL) // a process may always signal itself
}

// loseUnsynced stops the disk for good. Each file loses all or a random half of its unsynced sectors, and
// the directories lose all or a random suffix of their unsynced operations.
func (v *volatileFS) loseUnsynced() error {
	v.power.Lock()
	var errs []error
	for _, node := range v.inodes {
		errs = append(errs, v.undoContent(node, []float64{0.5, 1}[rand.IntN(2)], rand.IntN(2) == 0))
	}
	keptCount := rand.IntN(2) * rand.IntN(len(v.directoryUndos)+1)
	for _, operation := range slices.Backward(v.directoryUndos[keptCount:]) {
		// The parent may be gone by an operation that is durable.
		if err := operation.undo(); !errors.Is(err, fs.ErrNotExist) {
			errs = append(errs, err)
		}
	}
	return errors.Join(errs...)
}

// undoContent restores a share of the unsynced sectors.
func (v *volatileFS) undoContent(node *inode, lostShare float64, restoresSize bool) error {
	if len(node.undos) == 0 {
		return nil
	}
	v.mutex.Lock()
	file, err := os.OpenFile(node.path, os.O_WRONLY, 0)
	v.mutex.Unlock()
	if err != nil {
		return err
	}
	for _, undo := range slices.Backward(node.undos) {
		for start := 0; start < len(undo.data) && err == nil; start += sectorBytes {
			if rand.Float64() < lostShare {
				_, err = file.WriteAt(undo.data[start:start+sectorBytes], undo.offset+int64(start))
				v.machine.lostBytes.Add(sectorBytes)
			}
		}
	}
	if restoresSize {
		err = errors.Join(err, file.Truncate(node.undos[0].size))
	}
	node.undos = nil
	return errors.Join(err, file.Close())
}

// runPowered runs an operation. Once the power is cut, the caller never learns its result.
func (v *volatileFS) runPowered(operation func(isPowerCut bool) error) error {
	v.power.RLock()
	isPowerCut := v.machine.isPowerCut.Load()
	err := operation(isPowerCut)
	v.power.RUnlock()
	if isPowerCut {
		select {}
	}
	return err
}

func (v *volatileFS) changeDirectory(operation func() error) error {
	return v.runPowered(func(isPowerCut bool) error {
		if isPowerCut {
			return nil
		}
		v.mutex.Lock()
		defer v.mutex.Unlock()
		return operation()
	})
}

func (v *volatileFS) logUndo(path, trashPath string, undo func() error) {
	v.directoryUndos = append(v.directoryUndos, directoryUndo{filepath.Dir(path), trashPath, undo})
}

func (v *volatileFS) moveInode(oldPath, newPath string) {
	if node := v.inodes[oldPath]; node != nil {
		delete(v.inodes, oldPath)
		v.inodes[newPath], node.path = node, newPath
	}
}

// linkToTrash keeps the file at path, which is about to be unlinked. It returns "" if there is no such file.
func (v *volatileFS) linkToTrash(path string) (string, error) {
	if info, err := os.Stat(path); err != nil || info.IsDir() {
		return "", nil
	}
	v.trashCount++
	trashPath := filepath.Join(v.trashDirectory, strconv.Itoa(v.trashCount))
	v.moveInode(path, trashPath)
	return trashPath, os.Link(path, trashPath)
}

func (v *volatileFS) Open(path string, mode vfs.Mode) (opened vfs.File, err error) {
	err = v.changeDirectory(func() error {
		_, statErr := os.Stat(path)
		hostFile, err := v.FS.Open(path, mode&^vfs.SyncWrites)
		if err != nil {
			return err
		}
		if statErr != nil {
			v.logUndo(path, "", func() error { return os.Remove(path) })
		}
		if v.inodes[path] == nil {
			v.inodes[path] = &inode{path: path}
		}
		opened = &volatileFile{File: hostFile, fs: v, inode: v.inodes[path], syncsWrites: mode&vfs.SyncWrites != 0}
		return nil
	})
	return opened, err
}

func (v *volatileFS) Rename(oldPath, newPath string) error {
	return v.changeDirectory(func() error {
		if _, err := os.Stat(oldPath); err != nil {
			return err
		}
		trashPath, err := v.linkToTrash(newPath)
		if err = errors.Join(err, v.FS.Rename(oldPath, newPath)); err != nil {
			return err
		}
		v.moveInode(oldPath, newPath)
		v.logUndo(newPath, trashPath, func() error {
			if err := os.Rename(newPath, oldPath); err != nil || trashPath == "" {
				return err
			}
			return os.Rename(trashPath, newPath)
		})
		return nil
	})
}

func (v *volatileFS) Remove(path string) error {
	return v.changeDirectory(func() error {
		trashPath, err := v.linkToTrash(path)
		if err = errors.Join(err, v.FS.Remove(path)); err != nil {
			return err
		}
		v.logUndo(path, trashPath, func() error {
			if trashPath == "" {
				return os.Mkdir(path, 0o700)
			}
			return os.Rename(trashPath, path)
		})
		return nil
	})
}

func (v *volatileFS) MakeDirectory(path string) error {
	return v.changeDirectory(func() error {
		if _, err := os.Stat(path); err == nil {
			return nil
		}
		v.logUndo(path, "", func() error { return os.RemoveAll(path) })
		return v.FS.MakeDirectory(path)
	})
}

func (v *volatileFS) SyncDirectory(directory string) error {
	return v.changeDirectory(func() (err error) {
		v.directoryUndos = slices.DeleteFunc(v.directoryUndos, func(operation directoryUndo) bool {
			isSynced := operation.directory == filepath.Clean(directory)
			if isSynced && operation.trashPath != "" {
				delete(v.inodes, operation.trashPath)
				err = errors.Join(err, os.Remove(operation.trashPath))
			}
			return isSynced
		})
		return err
	})
}

type volatileFile struct {
	vfs.File
	fs          *volatileFS
	inode       *inode
	syncsWrites bool
}

func (f *volatileFile) changeContent(operation func(isPowerCut bool) error) error {
	return f.fs.runPowered(func(isPowerCut bool) error {
		f.inode.mutex.Lock()
		defer f.inode.mutex.Unlock()
		return operation(isPowerCut)
	})
}

// saveRange logs the size and the content of a range. A negative length means up to the end of the file.
func (f *volatileFile) saveRange(offset int64, length int) error {
	size, err := f.GetSize()
	if length < 0 {
		length = int(max(size-offset, 0))
	}
	undo := contentUndo{offset, size, vfs.NewBuffer(length)}
	if err == nil && offset < size && length > 0 {
		if _, err = f.ReadAt(undo.data, offset); err == io.EOF {
			err = nil
		}
	}
	f.inode.undos = append(f.inode.undos, undo)
	return err
}

func (f *volatileFile) takeFault(fault DiskFault) bool {
	return f.fs.machine.diskFault.CompareAndSwap(int32(fault), int32(DiskHealthy))
}

// failSync drops the unsynced writes, as Linux does, so that the next sync succeeds without them.
func (f *volatileFile) failSync(lostShare float64) error {
	return errors.Join(os.NewSyscallError("fdatasync", syscall.EIO), f.fs.undoContent(f.inode, lostShare, false))
}

func (f *volatileFile) WriteAt(buffer []byte, offset int64) (byteCount int, err error) {
	err = f.changeContent(func(isPowerCut bool) (err error) {
		isFailed := f.syncsWrites && f.takeFault(DiskLosesSyncedWrite)
		if !f.syncsWrites || isPowerCut || isFailed {
			if err := f.saveRange(offset, len(buffer)); err != nil {
				return err
			}
		} else {
			f.inode.undos = nil
		}
		if byteCount, err = f.File.WriteAt(buffer, offset); err == nil && isFailed {
			byteCount, err = 0, f.failSync(0.5)
		}
		return err
	})
	return byteCount, err
}

func (f *volatileFile) Sync() error {
	return f.changeContent(func(isPowerCut bool) error {
		if len(f.inode.undos) > 0 && f.takeFault(DiskLosesSync) {
			return f.failSync(1)
		}
		if !isPowerCut {
			f.inode.undos = nil
		}
		return nil
	})
}

func (f *volatileFile) Allocate(size int64) error {
	return f.changeContent(func(bool) error { return errors.Join(f.saveRange(0, 0), f.File.Allocate(size)) })
}

func (f *volatileFile) Truncate(size int64) error {
	return f.changeContent(func(bool) error {
		return errors.Join(f.saveRange(size&^(vfs.Alignment-1), -1), f.File.Truncate(size))
	})
}

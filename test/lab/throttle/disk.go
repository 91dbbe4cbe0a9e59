package throttle

import (
	"io/fs"
	"sync"
	"syscall"
	"time"

	"pacelog/internal/storage/vfs"
)

// hostTolerance is the lateness of a host operation that is not held against the host's disk.
const hostTolerance = time.Millisecond

// disk charges each read, write and sync to one queue. A sync costs its emulated time only: it never
// reaches the host, whose one device could not serve the syncs of a dozen nodes. Data therefore survives
// a killed process but not a crash of the host.
type disk struct {
	host    vfs.FS
	machine *machine
	clock   *clock
	// forwardsSyncs is set if host is a volatileFS, which needs to see the syncs.
	forwardsSyncs bool

	// The times of the latest flush that a sync has queued.
	flushMutex           sync.Mutex
	flushStart, flushEnd int64
}

// NewFS returns the disk of a machine, stored on host.
func (h *Hardware) NewFS(index int, host vfs.FS) vfs.FS {
	return &disk{host: host, machine: &h.machines[index], clock: h.clock}
}

func (d *disk) getFault() DiskFault { return DiskFault(d.machine.diskFault.Load()) }

// checkFault blocks while the disk hangs.
func (d *disk) checkFault(operation, path string, needsSpace bool) error {
	for d.getFault() == DiskHangs {
		time.Sleep(pollInterval)
	}
	switch fault := d.getFault(); {
	case fault == DiskFails:
		return &fs.PathError{Op: operation, Path: path, Err: syscall.EIO}
	case fault == DiskFull && needsSpace:
		return &fs.PathError{Op: operation, Path: path, Err: syscall.ENOSPC}
	}
	return nil
}

// serve runs the host's operation during the emulated one, and returns when both are complete.
func (d *disk) serve(byteCount int, isSync bool, operation func()) {
	m := d.machine
	serviceTime := getTransferTime(byteCount, m.diskRate.Load())
	if byteCount > 0 {
		serviceTime += time.Duration(m.requestTime.Load())
	}
	var end int64
	if isSync {
		serviceTime += time.Duration(m.syncLatency.Load())
		end = d.reserveSync(serviceTime, byteCount == 0)
	} else {
		end = m.disk.reserve(getNow(), serviceTime)
	}
	operation()
	if excess := getNow() - end; serviceTime > 0 && excess > int64(hostTolerance) {
		m.hostExcess.Add(excess)
		m.maxHostExcess.Store(max(m.maxHostExcess.Load(), excess))
	}
	d.clock.sleepUntil(end)
}

// reserveSync returns when a sync completes. As in Linux's block layer, a flush without data joins one that is
// queued and has not started.
func (d *disk) reserveSync(serviceTime time.Duration, isFlushOnly bool) int64 {
	d.flushMutex.Lock()
	defer d.flushMutex.Unlock()
	now := getNow()
	if isFlushOnly && now < d.flushStart {
		return d.flushEnd
	}
	d.machine.syncCount.Add(1)
	end := d.machine.disk.reserve(now, serviceTime)
	if isFlushOnly {
		d.flushStart, d.flushEnd = end-int64(serviceTime), end
	}
	return end
}

func (d *disk) RunSyncs(syncs []func()) { d.host.RunSyncs(syncs) }

func (d *disk) sync(path string, syncHost func() error) (err error) {
	if err := d.checkFault("sync", path, false); err != nil {
		return err
	}
	d.serve(0, true, func() {
		if d.forwardsSyncs {
			err = syncHost()
		}
	})
	return err
}

func (d *disk) Open(path string, mode vfs.Mode) (vfs.File, error) {
	if err := d.checkFault("open", path, false); err != nil {
		return nil, err
	}
	hostMode := mode
	if !d.forwardsSyncs {
		hostMode &^= vfs.SyncWrites
	}
	hostFile, err := d.host.Open(path, hostMode)
	if err != nil {
		return nil, err
	}
	return &file{File: hostFile, disk: d, path: path, syncsWrites: mode&vfs.SyncWrites != 0}, nil
}

func (d *disk) Rename(oldPath, newPath string) error {
	if err := d.checkFault("rename", oldPath, false); err != nil {
		return err
	}
	return d.host.Rename(oldPath, newPath)
}

func (d *disk) Remove(path string) error {
	if err := d.checkFault("remove", path, false); err != nil {
		return err
	}
	return d.host.Remove(path)
}

func (d *disk) MakeDirectory(path string) error {
	if err := d.checkFault("mkdir", path, false); err != nil {
		return err
	}
	return d.host.MakeDirectory(path)
}

func (d *disk) List(directory string) ([]string, error) {
	if err := d.checkFault("list", directory, false); err != nil {
		return nil, err
	}
	return d.host.List(directory)
}

func (d *disk) SyncDirectory(directory string) error {
	return d.sync(directory, func() error { return d.host.SyncDirectory(directory) })
}

func (d *disk) GetSpace(path string) (freeBytes, totalBytes int64, err error) {
	if freeBytes, totalBytes, err = d.host.GetSpace(path); d.getFault() == DiskFull {
		freeBytes = 0
	}
	return freeBytes, totalBytes, err
}

func (d *disk) GetFileID(path string) (vfs.FileID, error) { return d.host.GetFileID(path) }

type file struct {
	vfs.File
	disk        *disk
	path        string
	syncsWrites bool
}

// lacksSpace reports whether the disk is full and the file is shorter than size.
func (f *file) lacksSpace(size int64) bool {
	if f.disk.getFault() != DiskFull {
		return false
	}
	currentSize, err := f.GetSize()
	return err != nil || currentSize < size
}

func (f *file) ReadAt(buffer []byte, offset int64) (byteCount int, err error) {
	if err := f.disk.checkFault("read", f.path, false); err != nil {
		return 0, err
	}
	f.disk.serve(len(buffer), false, func() { byteCount, err = f.File.ReadAt(buffer, offset) })
	f.disk.machine.readBytes.Add(int64(byteCount))
	return byteCount, err
}

func (f *file) WriteAt(buffer []byte, offset int64) (byteCount int, err error) {
	if err := f.disk.checkFault("write", f.path, f.lacksSpace(offset+int64(len(buffer)))); err != nil {
		return 0, err
	}
	if f.disk.getFault() == DiskFailsLargeWrites && len(buffer) > vfs.Alignment {
		return 0, &fs.PathError{Op: "write", Path: f.path, Err: syscall.EIO}
	}
	f.disk.serve(len(buffer), f.syncsWrites, func() { byteCount, err = f.File.WriteAt(buffer, offset) })
	f.disk.machine.writtenBytes.Add(int64(byteCount))
	return byteCount, err
}

func (f *file) Sync() error { return f.disk.sync(f.path, f.File.Sync) }

func (f *file) Allocate(size int64) error {
	if err := f.disk.checkFault("allocate", f.path, f.lacksSpace(size)); err != nil {
		return err
	}
	return f.File.Allocate(size)
}

func (f *file) Truncate(size int64) error {
	if err := f.disk.checkFault("truncate", f.path, false); err != nil {
		return err
	}
	return f.File.Truncate(size)
}

package memfs

import (
	"fmt"
	"io"
	"io/fs"
	"slices"
	"syscall"
	"unsafe"

	"pacelog/internal/storage/vfs"
)

const (
	pageBytes = vfs.Alignment
	// sectorBytes is the unit that a device writes atomically.
	sectorBytes = 512
)

// page is immutable, so that versions of a file and clones of a file system share it.
type page [pageBytes]byte

// content is one version of a file. Missing and nil pages read as zeros.
type content struct {
	pages []*page
	size  int64
}

func (c *content) clone() content { return content{slices.Clone(c.pages), c.size} }

func (c *content) copyPage(index int) *page {
	result := new(page)
	if index < len(c.pages) && c.pages[index] != nil {
		*result = *c.pages[index]
	}
	return result
}

func (c *content) setPage(index int, value *page) {
	if missingCount := index + 1 - len(c.pages); missingCount > 0 {
		c.pages = append(c.pages, make([]*page, missingCount)...)
	}
	c.pages[index] = value
}

// resize sets the size and zeroes everything beyond it.
func (c *content) resize(size int64) {
	c.size = size
	if index := int(size / pageBytes); index < len(c.pages) {
		last := c.copyPage(index)
		clear(last[size%pageBytes:])
		c.pages = append(c.pages[:index], last)
	}
}

// mutation is a write of pages that end at offset end, or without pages a change of size to end.
type mutation struct {
	pages []*page
	end   int64
}

func (m mutation) getFirstPageIndex() int { return int(m.end/pageBytes) - len(m.pages) }

func (c *content) apply(change mutation) {
	if change.pages == nil {
		c.resize(change.end)
		return
	}
	for index, value := range change.pages {
		c.setPage(change.getFirstPageIndex()+index, value)
	}
	c.size = max(c.size, change.end)
}

// file implements vfs.File.
type file struct {
	fs        *FS
	inode     *inode
	path      string
	mode      vfs.Mode
	bootCount int
	isClosed  bool
}

func (f *file) checkOpen(operation Operation) error {
	switch {
	case f.isClosed:
		return newError(operation, f.path, fs.ErrClosed)
	case f.bootCount != f.fs.bootCount || f.fs.isPowerLost:
		return newError(operation, f.path, ErrPowerLost)
	}
	return nil
}

func (f *file) beginOperation(operation Operation) error {
	if err := f.checkOpen(operation); err != nil {
		return err
	}
	return f.fs.beginOperation(operation, f.path)
}

func (f *file) checkAlignment(buffer []byte, offset int64) {
	address := uintptr(unsafe.Pointer(unsafe.SliceData(buffer)))
	if len(buffer) > 0 && (offset < 0 || offset%pageBytes != 0 || len(buffer)%pageBytes != 0 || address%pageBytes != 0) {
		panic(fmt.Sprintf("memfs: misaligned I/O on %s: offset %d, length %d, address %#x", f.path, offset, len(buffer), address))
	}
}

// chargeSpace accounts for the space of the file at size, and must precede the change.
func (f *file) chargeSpace(size int64) {
	if !f.inode.isRemoved {
		f.fs.usedBytes += size - f.inode.current.size
	}
}

func (f *file) checkSpace(operation Operation, size int64) error {
	if growth := size - f.inode.current.size; growth > 0 && f.fs.usedBytes+growth > f.fs.capacityBytes {
		return newError(operation, f.path, syscall.ENOSPC)
	}
	return nil
}

func (f *file) mutate(change mutation) {
	f.inode.current.apply(change)
	f.inode.unsynced = append(f.inode.unsynced, change)
}

func (f *file) ReadAt(buffer []byte, offset int64) (int, error) {
	f.checkAlignment(buffer, offset)
	f.fs.mutex.Lock()
	defer f.fs.mutex.Unlock()
	if err := f.beginOperation(Read); err != nil {
		return 0, err
	}
	current := &f.inode.current
	byteCount := int(max(min(int64(len(buffer)), current.size-offset), 0))
	for start := 0; start < byteCount; start += pageBytes {
		target := buffer[start : start+pageBytes]
		if index := (int(offset) + start) / pageBytes; index < len(current.pages) && current.pages[index] != nil {
			copy(target, current.pages[index][:])
		} else {
			clear(target)
		}
	}
	f.fs.usage.ReadBytes += int64(byteCount)
	if f.fs.readHook != nil && byteCount > 0 {
		f.fs.readHook(f.path, offset, buffer[:byteCount])
	}
	if byteCount < len(buffer) {
		return byteCount, io.EOF
	}
	return byteCount, nil
}

// WriteAt leaves a random subset of the sectors written if the fault hook or a power loss fails it.
func (f *file) WriteAt(buffer []byte, offset int64) (int, error) {
	f.checkAlignment(buffer, offset)
	f.fs.mutex.Lock()
	defer f.fs.mutex.Unlock()
	if err := f.checkOpen(Write); err != nil || len(buffer) == 0 {
		return 0, err
	}
	change := mutation{make([]*page, len(buffer)/pageBytes), offset + int64(len(buffer))}
	for index := range change.pages {
		change.pages[index] = (*page)(slices.Clone(buffer[index*pageBytes:][:pageBytes]))
	}
	fault := f.fs.beginOperation(Write, f.path)
	if err := f.checkSpace(Write, change.end); err != nil {
		return 0, err
	}
	f.chargeSpace(max(change.end, f.inode.current.size))
	if fault != nil {
		f.mutate(f.fs.tearWrite(&f.inode.current, change))
		return 0, fault
	}
	f.fs.usage.WrittenBytes += int64(len(buffer))
	f.mutate(change)
	if f.mode&vfs.SyncWrites != 0 {
		f.syncContent()
	}
	return len(buffer), nil
}

func (f *file) syncContent() {
	for _, change := range f.inode.unsynced {
		f.inode.durable.apply(change)
	}
	f.inode.unsynced = nil
	f.fs.usage.SyncCount++
}

// Sync discards the unsynced data if the fault hook fails it.
func (f *file) Sync() error {
	f.fs.mutex.Lock()
	defer f.fs.mutex.Unlock()
	if err := f.checkOpen(Sync); err != nil {
		return err
	}
	err := f.fs.beginOperation(Sync, f.path)
	if err == nil {
		f.syncContent()
	} else if !f.fs.isPowerLost {
		f.chargeSpace(f.inode.durable.size)
		f.inode.current, f.inode.unsynced = f.inode.durable.clone(), nil
	}
	return err
}

func (f *file) Allocate(size int64) error { return f.resize(Allocate, size) }

func (f *file) Truncate(size int64) error { return f.resize(Truncate, size) }

func (f *file) resize(operation Operation, size int64) error {
	f.fs.mutex.Lock()
	defer f.fs.mutex.Unlock()
	if err := f.beginOperation(operation); err != nil {
		return err
	}
	if operation == Allocate {
		size = max(size, f.inode.current.size)
	}
	if err := f.checkSpace(operation, size); err != nil {
		return err
	}
	f.chargeSpace(size)
	f.mutate(mutation{end: size})
	return nil
}

func (f *file) GetSize() (int64, error) {
	f.fs.mutex.Lock()
	defer f.fs.mutex.Unlock()
	if err := f.beginOperation(GetSize); err != nil {
		return 0, err
	}
	return f.inode.current.size, nil
}

func (f *file) Close() error {
	f.fs.mutex.Lock()
	defer f.fs.mutex.Unlock()
	if f.isClosed {
		return newError("close", f.path, fs.ErrClosed)
	}
	f.isClosed = true
	return nil
}

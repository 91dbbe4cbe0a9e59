// Package vfs is the file system as storage sees it. The lab wraps it with throttles, and the
// simulator replaces it.
package vfs

import (
	"io"
	"unsafe"

	"pacelog/internal/buffers"
)

// Alignment is the required multiple for the offset, length and memory address of every read and
// write: all files bypass the page cache, so that no writeback competes with the WAL.
const Alignment = 4096

// Mode selects how Open treats a file.
type Mode uint8

// Modes combine with |. Every file is opened for reading and writing.
const (
	Existing   Mode = 0      // fail with fs.ErrNotExist if the file is missing
	Create     Mode = 1 << 0 // create the file if it is missing
	SyncWrites Mode = 1 << 1 // each write is durable when it returns (O_DSYNC)
)

// FS is safe for concurrent use. Errors wrap fs.ErrNotExist and syscall.ENOSPC where those apply.
// A create, rename or remove is durable only after SyncDirectory on its parent.
type FS interface {
	Open(path string, mode Mode) (File, error)
	Rename(oldPath, newPath string) error
	Remove(path string) error                // a file or an empty directory
	MakeDirectory(path string) error         // no error if it exists
	List(directory string) ([]string, error) // sorted names
	SyncDirectory(directory string) error
	// RunSyncs calls functions that each make one independent Sync or SyncDirectory, and returns when all have. It lets
	// them share the device's flush, so that together they cost about one sync.
	RunSyncs(syncs []func())
	GetSpace(path string) (freeBytes, totalBytes int64, err error)
	GetFileID(path string) (FileID, error)
}

// FileID tells a file from its copies. Renames, changes of owner, reboots and other device numbers keep it.
type FileID struct {
	Inode uint64
	// BirthTime is in Unix nanoseconds, or 0 if the file system has none. Inode numbers alone are reused.
	BirthTime uint64
}

// File is safe for concurrent use. A write is durable only after Sync, unless the mode has SyncWrites.
type File interface {
	io.ReaderAt
	io.WriterAt
	io.Closer
	Sync() error
	Allocate(size int64) error // reserve space and extend the file with zeros
	Truncate(size int64) error
	GetSize() (int64, error)
}

// Usage is the device work that an operation caused. The I/O scheduler charges it.
type Usage struct {
	ReadBytes    int64
	WrittenBytes int64
	SyncCount    int64
	// RequestCount is the reads and writes, as far as the operation counts them.
	RequestCount int64
}

// Add accumulates other.
func (u *Usage) Add(other Usage) {
	u.ReadBytes += other.ReadBytes
	u.WrittenBytes += other.WrittenBytes
	u.SyncCount += other.SyncCount
	u.RequestCount += other.RequestCount
}

// AlignUp rounds size up to a multiple of Alignment.
func AlignUp[T int | int64](size T) T { return (size + Alignment - 1) &^ (Alignment - 1) }

// NewBuffer returns a zeroed, aligned buffer of AlignUp(size) bytes.
func NewBuffer(size int) []byte {
	return alignBuffer(make([]byte, AlignUp(size)+Alignment))
}

// NewUninitializedBuffer is NewBuffer with arbitrary content; see buffers.NewUninitialized.
func NewUninitializedBuffer(size int) []byte {
	return alignBuffer(buffers.NewUninitialized(AlignUp(size) + Alignment))
}

// alignBuffer returns the aligned part of buffer that is Alignment shorter.
func alignBuffer(buffer []byte) []byte {
	size := len(buffer) - Alignment
	start := int(-uintptr(unsafe.Pointer(&buffer[0])) & (Alignment - 1))
	return buffer[start : start+size : start+size]
}

package vfs

import (
	"errors"
	"path/filepath"
	"slices"
	"syscall"
)

// IsMediaError reports an error that a bad sector or a file system's own checksum causes, as opposed to a lack of
// permission, descriptors or memory. It may still be transient.
func IsMediaError(err error) bool {
	number, _ := errors.AsType[syscall.Errno](err)
	return number == syscall.EIO || number == syscall.ENODATA || number == syscall.EILSEQ || number == syscall.EBADMSG
}

// IsBadSector reports that read keeps failing with a media error while readOther, of another page, keeps succeeding.
func IsBadSector(read, readOther func() error) bool {
	const attemptCount = 24 // random errors must not pass for a bad sector, even if half of the reads fail
	for range attemptCount {
		if !IsMediaError(read()) || readOther() != nil {
			return false
		}
	}
	return true
}

// locator is an FS that spans several disks, or wraps one that may.
type locator interface {
	LocateBeside(name, neighbor string) (FS, string)
}

// LocateBeside returns the file system of the one disk that has the file neighbor, and the path of name there.
func LocateBeside(fs FS, name, neighbor string) (FS, string) {
	if spanning, isSpanning := fs.(locator); isSpanning {
		return spanning.LocateBeside(name, neighbor)
	}
	return fs, name
}

// ReadNearbyPage is a readOther for IsBadSector. It succeeds if one of the first pages of path, or of the first files in
// its directory on its disk, is readable. Zeros do not count, because an unwritten extent yields them without any I/O.
func ReadNearbyPage(fs FS, path string) error {
	const fileCount, pageCount = 2, 3
	fs, path = LocateBeside(fs, path, path)
	names, err := fs.List(filepath.Dir(path))
	if err != nil {
		return err
	}
	buffer := NewBuffer(Alignment)
	for _, name := range append([]string{filepath.Base(path)}, names[:min(len(names), fileCount)]...) {
		for index := range int64(pageCount) {
			if err = readPage(fs, filepath.Join(filepath.Dir(path), name), buffer, index*Alignment); err == nil {
				return nil
			}
		}
	}
	return err
}

func readPage(fs FS, path string, buffer []byte, position int64) error {
	file, err := fs.Open(path, Existing)
	if err != nil {
		return err
	}
	if _, err = file.ReadAt(buffer, position); err == nil && slices.Max(buffer) == 0 {
		err = errors.New("the page holds only zeros")
	}
	return errors.Join(err, file.Close())
}

package wal

import (
	"fmt"
)

// detachReleasedFiles closes the retained files that recovery no longer needs. The stored manifest may keep naming them.
func (l *Log) detachReleasedFiles() {
	r := &l.ring
	for len(r.retained) > 0 && r.getFirstRetainedGeneration() < l.last.releasePosition/r.fileBytes {
		_ = r.closeFile(r.retained[0]) // every write was synchronous
		l.releasedFiles, r.retained = append(l.releasedFiles, r.retained[0]), r.retained[1:]
	}
}

// loadReleasedFiles finds the retained files of earlier processes.
func (l *Log) loadReleasedFiles() error {
	names, err := l.ring.fs.List(l.ring.directory)
	l.releasedFiles = nil
	nextFileNumber := l.ring.getNextFileNumber()
	for _, name := range names {
		var number int
		_, parseErr := fmt.Sscanf(name, "%d.wal", &number)
		if parseErr == nil && name == formatFileName(number) && number < nextFileNumber && l.ring.files[number] == nil {
			l.releasedFiles = append(l.releasedFiles, number)
		}
	}
	return err
}

// TakeReleasedFiles returns, once per process, each retained file that the log no longer needs. The caller deletes it.
func (l *Log) TakeReleasedFiles() (fileNumbers []int) {
	fileNumbers, l.releasedFiles = l.releasedFiles, nil
	return fileNumbers
}

// GetUnwrittenRetainedBytes returns how much the log must still write before it has passed all retained files.
func (l *Log) GetUnwrittenRetainedBytes() int64 {
	return max(l.ring.firstGeneration*l.ring.fileBytes-l.end, 0)
}

// GetLastAddress returns the address of the last payload. An address counts the bytes in the bodies of all sectors
// since position 0, so that the addresses of a payload are consecutive.
func (l *Log) GetLastAddress() int64 {
	return l.livePositions[len(l.livePositions)-1]/sectorBytes*sectorBodyBytes + recordHeaderBytes
}

// RetainedFiles is an immutable list of the retained files that had unreleased records at one time.
type RetainedFiles struct {
	Numbers   []int
	FileBytes int64

	firstGeneration int64
}

// GetRetainedFiles is valid after Open and after a successful Append.
func (l *Log) GetRetainedFiles() RetainedFiles {
	return RetainedFiles{l.ring.retained, l.ring.fileBytes, l.ring.getFirstRetainedGeneration()}
}

func (f *RetainedFiles) getBodyBytes() int64 { return f.FileBytes / sectorBytes * sectorBodyBytes }

// Contains reports whether the files hold all length bytes from address on.
func (f *RetainedFiles) Contains(address, length int64) bool {
	address -= f.firstGeneration * f.getBodyBytes()
	return address >= 0 && address+length <= int64(len(f.Numbers))*f.getBodyBytes()
}

// AppendExtents appends the extents of bytes for which Contains holds.
func (f *RetainedFiles) AppendExtents(extents []Extent, address, length int64) []Extent {
	for bodyBytes := f.getBodyBytes(); length > 0; {
		added := Extent{File: f.Numbers[address/bodyBytes-f.firstGeneration], Start: address % bodyBytes}
		added.Length = min(length, bodyBytes-added.Start)
		extents, address, length = append(extents, added), address+added.Length, length-added.Length
	}
	return extents
}

// Package wal is the write-ahead log that all groups of a node share. It overwrites a ring of
// preallocated files with direct, synchronous writes; journal/wal.md gives the reasons. Files can be
// retained instead, so that segments can refer to their content.
package wal

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"pacelog/internal/storage/vfs"
)

// ErrPayloadTooLarge is the one error of Append that repeating the call cannot resolve.
var ErrPayloadTooLarge = errors.New("WAL payload is too large")

// Geometry sizes a new log. A zero field selects the default.
type Geometry struct {
	// FileBytes is a multiple of vfs.Alignment. Open reads about one file in addition to the live data.
	FileBytes int64
	// FileCount is the number of files that are reserved at once. The log adds files when the
	// unreleased records do not fit, and keeps them; only then does it need free disk space.
	FileCount int
}

const defaultFileBytes = 8 << 20

// DefaultFileCount is the default of Geometry.FileCount.
const DefaultFileCount = 10

// Log is a sequence of opaque payloads, numbered from 1. Its methods block, start no goroutine, and
// are called one at a time.
type Log struct {
	ring ring
	last recordHeader
	end  int64
	// livePositions holds the start of each record from last.releasePosition to the last one. The last
	// record stays even if it is released, because recovery falls back to it after a torn write.
	livePositions []int64
	encoder       recordEncoder
	buffer        []byte
	releasedFiles []int      // see TakeReleasedFiles
	extension     *Extension // from its plan until FinishExtension
	erasure       erasure
}

// Create makes an empty log in directory, durably, replacing any log there. It may be repeated after a crash.
func Create(fs vfs.FS, directory string, geometry Geometry) error {
	fileBytes, fileCount := cmp.Or(geometry.FileBytes, defaultFileBytes), cmp.Or(geometry.FileCount, DefaultFileCount)
	if !isValidFileSize(fileBytes) || fileCount < 0 {
		return fmt.Errorf("invalid WAL geometry: %d files of %d bytes", fileCount, fileBytes)
	}
	if err := fs.MakeDirectory(directory); err != nil {
		return err
	}
	if err := fs.SyncDirectory(filepath.Dir(filepath.Clean(directory))); err != nil {
		return err
	}
	l := &Log{ring: ring{fs: fs, directory: directory, fileBytes: fileBytes, files: map[int]vfs.File{}}}
	if err := fs.Remove(l.ring.getManifestPath()); err != nil && !errors.Is(err, os.ErrNotExist) {
		return err
	}
	var usage vfs.Usage
	err := l.ring.reserve(0, int64(fileCount)*fileBytes, &usage)
	if err == nil {
		// Record 0 makes a log without any record a sign of damage.
		err = l.writeRecord(recordHeader{releaseBefore: 1}, nil, &usage)
	}
	return errors.Join(err, l.Close())
}

// GetLastSequence returns the sequence of the last durable payload, or 0.
func (l *Log) GetLastSequence() uint64 { return l.last.sequence }

// GetFreeBytes returns how much the log can write before it must add a file. A payload takes 3.3%
// more than its length, rounded up to vfs.Alignment.
func (l *Log) GetFreeBytes() int64 { return l.ring.getWritableEnd(l.last.releasePosition) - l.end }

// GetFileCount returns the number of files in rotation.
func (l *Log) GetFileCount() int { return len(l.ring.order) }

// Append durably writes payload as LastSequence()+1, with one write for each file that it touches.
// Once that write is durable, payloads below releaseBefore are no longer needed and their files are
// recycled. After an error the caller repeats the call with the same payload, and the log writes all
// of it again.
func (l *Log) Append(payload []byte, releaseBefore uint64) (vfs.Usage, error) {
	var usage vfs.Usage
	if len(payload) > MaxPayloadBytes {
		return usage, fmt.Errorf("%w: %d bytes, limit %d", ErrPayloadTooLarge, len(payload), MaxPayloadBytes)
	}
	if !l.CanAppend(len(payload)) {
		return usage, errExtensionPending
	}
	sequence := l.last.sequence + 1
	header := recordHeader{
		sequence:      sequence,
		releaseBefore: min(max(releaseBefore, l.last.releaseBefore), sequence+1),
		payloadBytes:  len(payload),
	}
	positions := append(l.livePositions, l.end) //nolint:gocritic // Assigned back only once the write is durable.
	positions = positions[len(positions)-1-int(sequence-min(header.releaseBefore, sequence)):]
	header.releasePosition = positions[0]

	end := l.end + header.getStoredBytes()
	if err := l.ring.reserve(l.last.releasePosition, end, &usage); err != nil {
		return usage, err
	}
	if err := l.writeRecord(header, payload, &usage); err != nil {
		return usage, err
	}
	l.last, l.end, l.livePositions = header, end, positions
	l.detachReleasedFiles()
	return usage, nil
}

func (l *Log) writeRecord(header recordHeader, payload []byte, usage *vfs.Usage) error {
	l.encoder.reset(l.end, header, payload)
	defer func() { l.encoder.payload = nil }()
	return l.ring.forEachExtent(l.end, l.end+header.getStoredBytes(), func(file vfs.File, offset, length int64) error {
		if int64(len(l.buffer)) < length {
			l.buffer = vfs.NewBuffer(int(min(2*length, l.ring.fileBytes)))
		}
		l.encoder.encodeSectors(l.buffer[:length])
		usage.Add(vfs.Usage{WrittenBytes: length, SyncCount: 1})
		_, err := file.WriteAt(l.buffer[:length], offset)
		return err
	})
}

// Close releases the files. No extension may be unfinished.
func (l *Log) Close() error { return l.ring.closeFiles() }

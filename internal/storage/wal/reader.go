package wal

import (
	"errors"
	"hash/crc32"
	"io"
	"slices"

	"pacelog/internal/storage/vfs"
)

// maxReadBytes is large enough for a read's fixed cost to vanish.
const maxReadBytes = 1 << 20

// recordState is what the sectors at a position show.
type recordState uint8

const (
	// recordComplete: all sectors are intact and belong to one write.
	recordComplete recordState = iota
	// recordIncomplete: some sector is intact and belongs to another write or to none, so no write
	// at this position has completed.
	recordIncomplete
	// recordCorrupt: no sector shows an incomplete write, and some checksum is wrong.
	recordCorrupt
)

type record struct {
	recordHeader
	state    recordState
	position int64
	// end is one page past position if the header is unreadable.
	end     int64
	payload []byte // valid until the next read
}

// reader decodes the records of a ring through a window of pages.
type reader struct {
	ring *ring
	// readAheadEnd is the position up to which all pages will be needed.
	readAheadEnd int64
	buffer       []byte
	window       []byte
	windowStart  int64
	body         []byte
	// scanned has what findNewestPosition has read, if keepsScans. The replay ends in those files.
	scanned    []scannedExtent
	keepsScans bool
	// badPageErr is the error of a page that reads as damage; see readAroundBadPages.
	badPageErr error
}

// scannedExtent is the content of a file from offset on.
type scannedExtent struct {
	fileNumber int
	offset     int64
	data       []byte
}

// readExtent reads at most length bytes of one file. Whatever is missing of the file reads as zeros.
func (r *reader) readExtent(fileNumber int, offset, length int64) ([]byte, error) {
	for _, kept := range r.scanned {
		if start := offset - kept.offset; kept.fileNumber == fileNumber && start >= 0 && start < int64(len(kept.data)) {
			return kept.data[start:min(start+length, int64(len(kept.data)))], nil
		}
	}
	if r.buffer == nil {
		r.buffer = vfs.NewBuffer(int(min(maxReadBytes, r.ring.fileBytes)))
	}
	r.window = nil
	extent := r.buffer[:min(length, r.ring.fileBytes-offset, maxReadBytes)]
	byteCount := 0
	if file := r.ring.files[fileNumber]; file != nil {
		var err error
		if byteCount, err = file.ReadAt(extent, offset); vfs.IsMediaError(err) && r.readAroundBadPages(fileNumber, extent, offset) {
			r.badPageErr = err
			return extent, nil
		} else if err != nil && !errors.Is(err, io.EOF) {
			return nil, err
		}
		if r.ring.rereadsInvalidSectors {
			rereadInvalidSectors(file, extent[:byteCount&^(pageBytes-1)], offset)
		}
	}
	clear(extent[byteCount:])
	return extent, nil
}

// rereadInvalidSectors replaces each sector of extent that names no record by the result of a second read, if that does.
func rereadInvalidSectors(file vfs.File, extent []byte, offset int64) {
	hasRecord := func(sector []byte) bool {
		id, _ := decodeSector(sector)
		return id.position != noPosition
	}
	var second []byte
	for start := 0; start < len(extent); start += sectorBytes {
		if hasRecord(extent[start:]) {
			continue
		}
		if second == nil {
			second = vfs.NewBuffer(len(extent))
			_, _ = file.ReadAt(second, offset) // what it does not fill names no record
		}
		if hasRecord(second[start:]) {
			copy(extent[start:], second[start:start+sectorBytes])
		}
	}
}

// readSector returns the sector at position. The caller will need all pages up to neededEnd.
func (r *reader) readSector(position, neededEnd int64) ([]byte, error) {
	if position < r.windowStart || position >= r.windowStart+int64(len(r.window)) {
		start := position &^ (pageBytes - 1)
		fileNumber, offset := r.ring.locate(start)
		extent, err := r.readExtent(fileNumber, offset, max(neededEnd, r.readAheadEnd)-start)
		if err != nil {
			return nil, err
		}
		r.window, r.windowStart = extent, start
	}
	return r.window[position-r.windowStart:][:sectorBytes], nil
}

func (r *reader) readRecord(position int64) (record, error) {
	result := record{position: position, end: position + pageBytes}
	expectedID := writeID{position: noPosition}
	r.body = r.body[:0]
	for sectorPosition := position; sectorPosition < result.end; sectorPosition += sectorBytes {
		sector, err := r.readSector(sectorPosition, result.end)
		if err != nil {
			return result, err
		}
		id, isIntact := decodeSector(sector)
		if !isIntact {
			result.state = recordCorrupt
			continue
		}
		if expectedID.position == noPosition {
			expectedID = writeID{position, id.checksum}
		}
		if id != expectedID {
			result.state = recordIncomplete
			return result, nil
		}
		if sectorPosition == position {
			result.recordHeader = decodeRecordHeader(sector[sectorHeaderBytes:])
			if !result.isPlausible() {
				result.state = recordCorrupt
				return result, nil
			}
			result.end = position + result.getStoredBytes()
		}
		r.body = append(r.body, sector[sectorHeaderBytes:]...)
	}
	if result.state == recordComplete {
		content := r.body[:recordHeaderBytes+result.payloadBytes]
		result.payload = content[recordHeaderBytes:]
		if crc32.Checksum(content, castagnoliTable) != expectedID.checksum {
			result.state = recordCorrupt
		}
	}
	return result, nil
}

func (r *record) isPlausible() bool {
	return r.payloadBytes <= MaxPayloadBytes && r.sequence < maxPosition && r.releaseBefore <= r.sequence+1 &&
		r.releasePosition >= 0 && r.releasePosition <= r.position && r.releasePosition%pageBytes == 0
}

// findNewestPosition returns the highest record position that a sector in [offset, end) of a file names.
func (r *reader) findNewestPosition(fileNumber int, offset, end int64) (int64, error) {
	newest := int64(noPosition)
	for offset < end {
		extent, err := r.readExtent(fileNumber, offset, end-offset)
		if err != nil {
			return 0, err
		}
		if r.keepsScans && len(extent) > pageBytes {
			r.scanned = append(r.scanned, scannedExtent{fileNumber, offset, slices.Clone(extent)})
		}
		offset += int64(len(extent))
		for ; len(extent) > 0; extent = extent[sectorBytes:] {
			id, _ := decodeSector(extent)
			newest = max(newest, id.position)
		}
	}
	return newest, nil
}

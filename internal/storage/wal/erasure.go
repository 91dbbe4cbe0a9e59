package wal

import (
	"slices"

	"pacelog/internal/storage/vfs"
)

// A released payload stays in its file until the ring returns there, which takes hours on a quiet node. An erasure clears
// it sooner. Sectors keep their headers, and records theirs, so a reader finds the same positions as before, and takes an
// erased record for a corrupt one. Only a salvage reads released records.

// erasure is the progress of EraseReleased. Its positions name the files in rotation by the current mapping, also for
// generations that were written under an earlier one, and so may be negative.
type erasure struct {
	next, end int64
	// releasePosition is the one at StartErasure, so that a busy log's erasure ends.
	releasePosition int64
	// nextFileNumber is that of the mapping for which next holds, or 0.
	nextFileNumber int
}

// StartErasure makes EraseReleased cover everything that is released now.
func (l *Log) StartErasure() { l.erasure.releasePosition = l.last.releasePosition }

// EraseReleased reads and rewrites at most maxBytes, a multiple of vfs.Alignment. After a failed read it goes on behind
// those pages. It must not follow a failed Append, and leaves retained files alone.
func (l *Log) EraseReleased(maxBytes int64) (usage vfs.Usage, isDone bool, err error) {
	r, e := &l.ring, &l.erasure
	if l.extension != nil || r.isManifestStale {
		return usage, false, nil
	}
	// The rotation has unreleased records only from e.end to l.end, which is less than one turn after oldest.
	rotationStart := r.firstGeneration * r.fileBytes
	oldest := max(l.end, rotationStart) - int64(len(r.order))*r.fileBytes
	if e.end = max(e.releasePosition, rotationStart); e.nextFileNumber != r.getNextFileNumber() || e.next < oldest {
		e.next, e.nextFileNumber = oldest, r.getNextFileNumber()
	}
	if e.next >= e.end {
		return usage, true, nil
	}
	fileCount := int64(len(r.order))
	turnOffset := ((e.next-rotationStart)%(fileCount*r.fileBytes) + fileCount*r.fileBytes) % (fileCount * r.fileBytes)
	file, offset := r.files[r.order[turnOffset/r.fileBytes]], turnOffset%r.fileBytes
	length := min(maxBytes, e.end-e.next, r.fileBytes-offset)
	if int64(len(l.buffer)) < length {
		l.buffer = vfs.NewBuffer(int(length))
	}
	pages := l.buffer[:length]
	usage.ReadBytes = length
	if _, err = file.ReadAt(pages, offset); err == nil {
		if isZero(pages) {
			length = r.fileBytes - offset // A file is written from its start, so the rest has never been.
		} else if start, end := clearPayloads(pages, offset, r.fileBytes, l.last.releasePosition); start < end {
			usage.WrittenBytes, usage.SyncCount = int64(end-start), 1
			if _, err = file.WriteAt(pages[start:end], offset+int64(start)); err != nil {
				return usage, false, err
			}
		}
	}
	e.next = min(e.next+length, e.end)
	return usage, e.next >= e.end, err
}

func isZero(data []byte) bool { return !slices.ContainsFunc(data, func(b byte) bool { return b != 0 }) }

// clearPayloads erases the records before releasePosition in pages, which are at offset in a file of fileBytes. It returns
// the range of the pages that it has changed.
func clearPayloads(pages []byte, offset, fileBytes, releasePosition int64) (start, end int) {
	start = len(pages)
	for index := 0; index < len(pages); index += sectorBytes {
		sector := pages[index:][:sectorBytes]
		id, isIntact := decodeSector(sector)
		payload := sector[sectorHeaderBytes:]
		// A later sector of a record has the same offset as its first one only in another file, and then has no record header.
		if isIntact && id.position%fileBytes == offset+int64(index) && isRecordHeader(payload, id.position) {
			payload = payload[recordHeaderBytes:]
		}
		if id.position >= releasePosition || isZero(payload) {
			continue
		}
		if clear(payload); isIntact {
			sealSector(sector)
		}
		start, end = min(start, index&^(pageBytes-1)), index&^(pageBytes-1)+pageBytes
	}
	return start, end
}

func isRecordHeader(body []byte, position int64) bool {
	return (&record{recordHeader: decodeRecordHeader(body), position: position}).isPlausible()
}

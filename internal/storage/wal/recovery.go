package wal

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"pacelog/internal/storage/vfs"
)

// Open calls replay for every payload from the latest durable release point on, in order. payload is
// valid during the call only. A torn last write is dropped. Damage to anything that was durable and
// not released, a missing file or directory included, returns vfs.ErrDamaged, possibly after some
// calls of replay. Open works on a full disk.
func Open(fs vfs.FS, directory string, replay func(sequence uint64, payload []byte) error) (*Log, error) {
	l := &Log{ring: ring{fs: fs, directory: directory}}
	err := l.recoverState(replay)
	// A process that crashed may have left its last record and manifest readable but not durable.
	if err == nil {
		lastPosition := l.livePositions[len(l.livePositions)-1]
		err = l.ring.forEachExtent(lastPosition, l.end, func(file vfs.File, _, _ int64) error { return file.Sync() })
	}
	if err == nil {
		err = fs.SyncDirectory(directory)
	}
	if err == nil {
		err = l.loadReleasedFiles()
	}
	if err != nil {
		return nil, errors.Join(err, l.Close())
	}
	return l, nil
}

// SalvagePayloads calls replay for every intact payload that the files still hold, in order: those after damage, and
// released ones. It writes nothing, and the log may be open. It omits the old part of the file that is being
// overwritten, so that the first payload does not change with each write. It passes unreadable pages, and returns
// the first of their errors at the end.
func SalvagePayloads(fs vfs.FS, directory string, replay func(sequence uint64, payload []byte) error) error {
	tolerant := &tolerantFS{FS: fs, unreadablePages: map[filePage]bool{}}
	err := replayIntactPayloads(tolerant, directory, replay)
	return cmp.Or(tolerant.firstErr, err)
}

func replayIntactPayloads(fs vfs.FS, directory string, replay func(sequence uint64, payload []byte) error) error {
	files := &ring{fs: fs, directory: directory, rereadsInvalidSectors: true}
	defer func() { _ = files.closeFiles() }() // nothing was written
	if err := files.readManifest(); errors.Is(err, vfs.ErrNewerFormat) {
		return err
	} else if err != nil {
		if err := files.inferMapping(); err != nil {
			return err
		}
	}
	if err := files.openFiles(); err != nil {
		return err
	}
	reader := &reader{ring: files}
	newest, err := reader.findNewestRecord()
	reader.readAheadEnd = newest.end
	oldestGeneration := max(0, newest.position/files.fileBytes+1-int64(len(files.order)))
	if oldestGeneration <= files.firstGeneration {
		oldestGeneration = min(oldestGeneration, files.getFirstRetainedGeneration())
	}
	for position := oldestGeneration * files.fileBytes; position <= newest.position && err == nil; {
		var current record
		if fileNumber, offset := files.locate(position); files.files[fileNumber] == nil {
			position += files.fileBytes - offset
		} else if current, err = reader.readRecord(position); err == nil && current.state == recordComplete && current.sequence > 0 {
			position, err = current.end, replay(current.sequence, current.payload)
		} else {
			position += pageBytes
		}
	}
	return err
}

// recoverState implements this table. A record is written only after all earlier ones are durable, so
// only the newest position that any sector names can hold a torn write.
//
//	Observation                                              Outcome
//	manifest or a needed file missing, or of the wrong size  damaged
//	no sector names a record                                 damaged
//	newest record complete, next page incomplete             clean end
//	newest record complete, next page corrupt                damaged: a record was overwritten with garbage
//	newest record incomplete                                 torn write: the previous record is the last
//	newest record corrupt                                    damaged: the write had reached every sector
//	a record from the release point to the last not complete damaged
func (l *Log) recoverState(replay func(sequence uint64, payload []byte) error) error {
	if err := l.ring.readManifest(); vfs.IsMediaError(err) && l.ring.hasBadManifestPage() {
		return fmt.Errorf("%w: %w", vfs.ErrDamaged, err)
	} else if err != nil {
		return err
	}
	if err := l.ring.openFiles(); err != nil {
		return err
	}
	fileDamage := l.ring.checkFiles(l.ring.order)
	if fileDamage != nil && !errors.Is(fileDamage, vfs.ErrDamaged) {
		return fileDamage
	}
	reader, last, next, err := l.ring.findConfirmedTail()
	if err == nil {
		l.last, l.end = last.recordHeader, last.end
		err = l.replayRecords(reader, replay)
	}
	if err == nil && next.state == recordCorrupt {
		err = reader.newDamageError(next.position)
	}
	if err == nil {
		l.detachReleasedFiles()
		err = l.ring.checkFiles(l.ring.retained)
	}
	if errors.Is(err, vfs.ErrDamaged) && reader.badPageErr != nil {
		err = fmt.Errorf("%w: %w", err, reader.badPageErr)
	}
	return cmp.Or(fileDamage, err)
}

// findConfirmedTail is findTail, and a second read of what follows the last record. A wrong read that hides records looks
// like the end of the log, and the next write would replace them. The first of them starts at that position.
func (r *ring) findConfirmedTail() (tailReader *reader, last, next record, err error) {
	const maxAttemptCount = 4
	for range maxAttemptCount {
		tailReader = &reader{ring: r, keepsScans: true}
		if last, next, err = tailReader.findTail(); err != nil {
			return tailReader, last, next, err
		}
		reread, err := (&reader{ring: r}).readRecord(last.end)
		if err != nil || reread.state == next.state && reread.state != recordComplete {
			return tailReader, last, next, err
		}
	}
	return tailReader, last, next, fmt.Errorf("reads of the WAL at %s disagree in %d attempts", r.describePosition(last.end), maxAttemptCount)
}

func (r *reader) newDamageError(position int64) error {
	return fmt.Errorf("%w: no valid WAL record at %s", vfs.ErrDamaged, r.ring.describePosition(position))
}

// findTail returns the last complete record and what follows it.
func (r *reader) findTail() (last, next record, err error) {
	newest, err := r.findNewestRecord()
	if err != nil {
		return last, next, err
	}
	if newest.state == recordComplete {
		next, err = r.readRecord(newest.end)
		return newest, next, err
	}
	previousPosition := int64(noPosition)
	if newest.position > 0 {
		fileNumber, offset := r.ring.locate(newest.position - pageBytes)
		if previousPosition, err = r.findNewestPosition(fileNumber, offset, offset+pageBytes); err != nil {
			return last, next, err
		}
	}
	if previousPosition == noPosition {
		return last, next, r.newDamageError(max(newest.position-pageBytes, 0))
	}
	last, err = r.readRecord(previousPosition)
	if err == nil && (last.state != recordComplete || last.end != newest.position) {
		err = r.newDamageError(previousPosition)
	}
	return last, newest, err
}

// findNewestRecord returns the record at the highest position that any sector names. The first pages
// select the files to scan, so that the cost does not depend on the size of the ring.
func (r *reader) findNewestRecord() (record, error) {
	fileNumbers := r.ring.listFileNumbers()
	firstPositions, scannedFrom := make([]int64, len(fileNumbers)), map[int]int64{}
	for index, fileNumber := range fileNumbers {
		scannedFrom[fileNumber] = r.ring.fileBytes
		var err error
		if firstPositions[index], err = r.findNewestPosition(fileNumber, 0, pageBytes); err != nil {
			return record{}, err
		}
	}
	newestFirstPosition := slices.Max(firstPositions)
	scan := tailScan{reader: r, newest: max(newestFirstPosition, 0), scannedFrom: scannedFrom}
	for index, position := range firstPositions {
		if position == newestFirstPosition && position != noPosition {
			scan.extend(fileNumbers[index], 0)
		}
	}
	// A torn record may have left sectors in files beyond its successors, and the first page of the
	// newest file may be damaged. So the files at both ends of the newest record are scanned too.
	for {
		newest, err := r.readRecord(scan.newest)
		scan.extend(r.ring.locate(newest.position))
		scan.extend(r.ring.locate(newest.end))
		if err = cmp.Or(err, scan.err); err != nil || scan.newest == newest.position {
			return newest, err
		}
	}
}

// tailScan finds the newest position in suffixes of files, reading no page twice.
type tailScan struct {
	reader      *reader
	scannedFrom map[int]int64 // by file number
	newest      int64
	err         error
}

func (s *tailScan) extend(fileNumber int, offset int64) {
	position, err := s.reader.findNewestPosition(fileNumber, offset, s.scannedFrom[fileNumber])
	s.scannedFrom[fileNumber] = min(s.scannedFrom[fileNumber], offset)
	s.newest, s.err = max(s.newest, position), cmp.Or(s.err, err)
}

func (l *Log) replayRecords(reader *reader, replay func(sequence uint64, payload []byte) error) error {
	position := l.last.releasePosition
	if position/l.ring.fileBytes < l.ring.getFirstRetainedGeneration() {
		return fmt.Errorf("%w: the records in %s are older than its manifest", vfs.ErrDamaged, l.ring.directory)
	}
	reader.readAheadEnd = l.end
	for sequence := min(l.last.releaseBefore, l.last.sequence); sequence <= l.last.sequence; sequence++ {
		current, err := reader.readRecord(position)
		if err != nil {
			return err
		}
		if current.state != recordComplete || current.sequence != sequence || (current.end == l.end) != (sequence == l.last.sequence) {
			return reader.newDamageError(position)
		}
		if sequence >= l.last.releaseBefore {
			if err := replay(sequence, current.payload); err != nil {
				return err
			}
		}
		l.livePositions = append(l.livePositions, position)
		position = current.end
	}
	return nil
}

package walwriter

import (
	"cmp"
	"encoding/binary"
	"slices"
	"sort"

	"pacelog/internal/storage/wal"
)

// retention is the writer's state for the deferred flush; see package deferral.
type retention struct {
	isEnabled bool
	// locator has every unreleased write of this process. Only those below endSequence may be referenced.
	locator       Locator
	endSequence   uint64
	releasedFiles []int
	err           error  // of the last attempt to retain files
	buffer        []byte // belongs to the write in progress
}

// Locator implements segment.Locator for the writes that were durable at one time. It is immutable.
type Locator struct {
	logID         int64
	files         wal.RetainedFiles
	firstSequence uint64
	writes        []writeLayout
}

// writeLayout tells where the bytes of one payload are stored. address is 0 if it was compressed.
type writeLayout struct {
	address     int64
	partOffsets []int32      // see Part
	moves       []recordMove // by ascending source; nil if the records are in their original order
}

// recordMove is a record's offset in the payload before and after sortRecords.
type recordMove struct{ source, target int32 }

// SetRetaining starts or ends the retention of files. Once a write has retained them, the batches of that write and
// of all unreleased earlier ones can be referenced under logID.
func (w *Writer) SetRetaining(isEnabled bool, logID int64) {
	w.retention.isEnabled, w.retention.locator.logID = isEnabled, logID
}

// IsRetaining returns the last argument of SetRetaining.
func (w *Writer) IsRetaining() bool { return w.retention.isEnabled }

// TakeRetentionError returns, once, why a write could not retain its files.
func (w *Writer) TakeRetentionError() (err error) {
	err, w.retention.err = w.retention.err, nil
	return err
}

// TakeReleasedFiles is wal.Log's. No later Locator names those files.
func (w *Writer) TakeReleasedFiles() (fileNumbers []int) {
	fileNumbers, w.retention.releasedFiles = w.retention.releasedFiles, nil
	return fileNumbers
}

// GetLocator returns the current Locator.
func (w *Writer) GetLocator() Locator {
	locator := w.retention.locator
	locator.writes = locator.writes[:max(w.retention.endSequence, locator.firstSequence)-locator.firstSequence]
	return locator
}

// observeLog takes the state of a log that is not being written.
func (r *retention) observeLog(log *wal.Log) {
	r.locator.files = log.GetRetainedFiles()
	r.releasedFiles = append(r.releasedFiles, log.TakeReleasedFiles()...)
}

// addWrite records the next durable write, and forgets those below releaseBefore.
func (r *retention) addWrite(layout writeLayout, isRetained bool, releaseBefore uint64) {
	l := &r.locator
	l.writes = append(l.writes, layout)
	if isRetained {
		r.endSequence = l.firstSequence + uint64(len(l.writes))
	} else {
		r.buffer = nil
	}
	for l.firstSequence < releaseBefore && len(l.writes) > 0 {
		l.firstSequence, l.writes = l.firstSequence+1, l.writes[1:]
	}
}

// GetLogID implements segment.Locator.
func (l *Locator) GetLogID() int64 { return l.logID }

// GetFiles returns the files that the locator may name.
func (l *Locator) GetFiles() wal.RetainedFiles { return l.files }

// Contains reports whether AppendExtents would find the bytes.
func (l *Locator) Contains(location wal.Location, length int) bool {
	_, isFound := l.findAddress(location, length)
	return isFound
}

// AppendExtents implements segment.Locator.
func (l *Locator) AppendExtents(extents []wal.Extent, location wal.Location, length int) []wal.Extent {
	if address, isFound := l.findAddress(location, length); isFound {
		return l.files.AppendExtents(extents, address, int64(length))
	}
	return extents
}

func (l *Locator) findAddress(location wal.Location, length int) (address int64, isFound bool) {
	if location.End == 0 || location.Sequence < l.firstSequence || location.Sequence-l.firstSequence >= uint64(len(l.writes)) {
		return 0, false
	}
	write := &l.writes[location.Sequence-l.firstSequence]
	offset := write.getPayloadOffset(location.End) - length
	if next := sort.Search(len(write.moves), func(i int) bool { return int(write.moves[i].source) > offset }); next > 0 {
		offset += int(write.moves[next-1].target - write.moves[next-1].source)
	}
	address = write.address + int64(offset)
	return address, write.address != 0 && l.files.Contains(address, int64(length))
}

// A payload is not sorted, which saves a copy, if less than 1/smallShareDivisor of it is in records below minUnsortedBytes.
// Larger ones fill their pages anyway.
const (
	minUnsortedBytes  = 32 << 10
	smallShareDivisor = 64
)

// sortRecords returns payload with the records of each replica adjacent, so that fewer pages hold its batches. Replicas
// are independent and a write is atomic, so a replay has the same result. Records of other kinds are not passed.
// It runs off the loop.
func (r *retention) sortRecords(payload []byte) ([]byte, []recordMove) {
	type record struct {
		group             uint64
		index, start, end int32
	}
	var records []record
	runStart, smallBytes := 0, 0
	sortRun := func() {
		slices.SortFunc(records[runStart:], func(a, b record) int {
			return cmp.Or(cmp.Compare(a.group, b.group), cmp.Compare(a.index, b.index))
		})
	}
	for start := 0; start < len(payload); {
		end := start + 4 + int(binary.LittleEndian.Uint32(payload[start:]))
		if !isReplicaRecord(payload[start+4]) {
			sortRun()
			runStart = len(records) + 1
		}
		if end-start < minUnsortedBytes {
			smallBytes += end - start
		}
		group, _ := binary.Uvarint(payload[start+5:])
		records, start = append(records, record{group, int32(len(records)), int32(start), int32(end)}), end
	}
	if smallBytes < len(payload)/smallShareDivisor {
		return payload, nil
	}
	sortRun()
	moves := make([]recordMove, len(records))
	r.buffer = slices.Grow(r.buffer[:0], len(payload))
	for _, moved := range records {
		moves[moved.index] = recordMove{moved.start, int32(len(r.buffer))}
		r.buffer = append(r.buffer, payload[moved.start:moved.end]...)
	}
	return r.buffer, moves
}

func isReplicaRecord(kind byte) bool {
	return kind == RecordRaft || kind == RecordBase || kind == RecordSyncBase || kind == RecordSyncedOffset
}

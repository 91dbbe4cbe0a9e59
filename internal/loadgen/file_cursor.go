package loadgen

import (
	"bytes"
	"encoding/base64"
	"encoding/binary"
	"strconv"
	"sync"
	"time"
)

// fileCursors gives each group the records of one payload file in order, from a start index of its own. The
// workloads that name the same file share it, so that a group gets no record twice.
//
// A value carries no stamp. Its content determines its position in the group's traversal, and the stamps stay
// in memory, by position.
type fileCursors struct {
	file *payloadFile
	// keyPrefix identifies the run and the file, so that compaction by other records cannot remove these.
	keyPrefix []byte
	groups    []groupCursor
}

type groupCursor struct {
	startIndex int

	mutex  sync.Mutex
	stamps []storedStamp // by position
}

// storedStamp is a stamp without its run, in 16 bytes.
type storedStamp struct {
	scheduled      time.Duration
	workloadAndKey uint32
	sequence       uint32
}

// newFileCursors returns the cursors by workload, with nil for a generated payload.
func newFileCursors(workloads []Workload, run uint32, groupCount int) []*fileCursors {
	byWorkload := make([]*fileCursors, len(workloads))
	byPayload := map[Payload]*fileCursors{}
	for index, workload := range workloads {
		if workload.file != nil && byPayload[workload.Payload] == nil {
			tag := binary.LittleEndian.AppendUint32(nil, run+uint32(index))[:3]
			cursors := &fileCursors{
				file: workload.file, keyPrefix: base64.RawURLEncoding.AppendEncode(nil, tag), groups: make([]groupCursor, groupCount),
			}
			for group := range cursors.groups {
				cursors.groups[group].startIndex = group * len(workload.file.records) / groupCount
			}
			byPayload[workload.Payload] = cursors
		}
		byWorkload[index] = byPayload[workload.Payload]
	}
	return byWorkload
}

// reservePositions returns the first of the group's next recordCount positions. Without mayRepeat, it fails if
// fewer records of the file remain.
func (c *fileCursors) reservePositions(group, recordCount int, mayRepeat bool) (firstPosition int, ok bool) {
	cursor := &c.groups[group]
	cursor.mutex.Lock()
	defer cursor.mutex.Unlock()
	firstPosition = len(cursor.stamps)
	if !mayRepeat && firstPosition+recordCount > len(c.file.records) {
		return 0, false
	}
	cursor.stamps = append(cursor.stamps, make([]storedStamp, recordCount)...)
	return firstPosition, true
}

func (c *fileCursors) storeStamp(group, position int, identity stamp) {
	cursor, id := &c.groups[group], identity.id
	cursor.mutex.Lock()
	defer cursor.mutex.Unlock()
	cursor.stamps[position] = storedStamp{identity.scheduled, uint32(id.workload*maxKeyCount + id.key), id.sequence}
}

func (c *fileCursors) getRecordIndex(group, position int) int {
	return (c.groups[group].startIndex + position) % len(c.file.records)
}

func (c *fileCursors) getKeyIndex(group, position int) uint32 {
	return c.file.records[c.getRecordIndex(group, position)].keyIndex
}

func (c *fileCursors) appendKey(buffer []byte, group, position int, isDistinct bool) []byte {
	buffer = append(append(buffer, c.keyPrefix...), c.file.keys[c.getKeyIndex(group, position)]...)
	if isDistinct {
		buffer = strconv.AppendInt(append(buffer, '-'), int64(position), 10)
	}
	return buffer
}

func (c *fileCursors) appendValue(buffer []byte, group, position int) []byte {
	return c.file.appendValue(buffer, c.getRecordIndex(group, position), position/len(c.file.records))
}

// findStamp returns the stamp, without its run, and the position of a value that was sent to the group.
func (c *fileCursors) findStamp(group int, value []byte) (identity stamp, position int, isFound bool) {
	index, repetition, isFound := c.file.findValue(value)
	cursor, recordCount := &c.groups[group], len(c.file.records)
	position = repetition*recordCount + (index-cursor.startIndex+recordCount)%recordCount
	cursor.mutex.Lock()
	defer cursor.mutex.Unlock()
	if !isFound || position >= len(cursor.stamps) {
		return stamp{}, 0, false
	}
	stored := cursor.stamps[position]
	id := recordID{
		workload: int(stored.workloadAndKey / maxKeyCount), key: int(stored.workloadAndKey % maxKeyCount), sequence: stored.sequence,
	}
	return stamp{id: id, scheduled: stored.scheduled}, position, true
}

// identifiedRecord is a record that was read, with what the run knows about it.
type identifiedRecord struct {
	Record
	stamp
	isOwn    bool // it claims to be of this run
	isIntact bool // its value is one that was sent, and the stamp is valid
}

// identifyRecord finds the stamp of a record that was read from group.
func (r *Runner) identifyRecord(group int, record Record) identifiedRecord {
	for _, cursors := range r.fileCursors {
		// A driver may drop the key.
		if cursors == nil || (record.Key != nil && !bytes.HasPrefix(record.Key, cursors.keyPrefix)) {
			continue
		}
		identity, position, isFound := cursors.findStamp(group, record.Value)
		if isFound && record.Key != nil {
			isDistinct := r.config.Workloads[identity.id.workload].DistinctKeys
			isFound = bytes.Equal(record.Key, cursors.appendKey(make([]byte, 0, 64), group, position, isDistinct))
		}
		if isFound || record.Key != nil {
			return identifiedRecord{Record: record, stamp: identity, isOwn: true, isIntact: isFound}
		}
	}
	identity, isIntact, hasStamp := parseStamp(record.Value)
	return identifiedRecord{Record: record, stamp: identity, isOwn: hasStamp && identity.run == r.run, isIntact: isIntact}
}

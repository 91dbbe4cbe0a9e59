package segment

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"

	"pacelog/internal/storage/vfs"
)

// A header slot is one page: headerMagic, a version byte, varint fields, zeros, and a CRC-32C at its end.
const (
	headerMagic   = "PLSG"
	headerVersion = referencesVersion
	maxFileBytes  = 1 << 30 // bounds what a header can make a reader allocate
)

// marks records what compaction has established for a range.
type marks struct {
	cleanPoint  int64 // no record in it is replaced by a record below this offset
	purgedPoint int64 // it has no tombstone below this offset
}

// header is the content of one slot.
type header struct {
	*layout
	marks
	// A nonzero pendingPosition announces a sync: the blocks from there, which start at pendingOffset,
	// count only if they verify.
	pendingPosition, pendingOffset int64
	// Other files have replaced the blocks below replacedEnd. It follows the spans, where earlier releases have zeros.
	replacedEnd int64
	// isCompared is not stored. It reports that the other slot was valid too, and is not newer.
	isCompared bool
}

func (h *header) listFields(version byte) []*int64 {
	return append(h.layout.listFields(version), &h.cleanPoint, &h.purgedPoint, &h.pendingPosition, &h.pendingOffset)
}

func (h *header) isNewerThan(other *header) bool {
	if h.endPosition != other.endPosition {
		return h.endPosition > other.endPosition
	}
	return h.pendingPosition == 0
}

func (h *header) encode(slot []byte) {
	clear(slot)
	spanCount := int64(len(h.spans))
	encoded := append(append(slot[:0], headerMagic...), h.getFormatVersion())
	encoded = appendFields(encoded, append(h.listFields(h.getFormatVersion()), &spanCount))
	for index := range h.spans {
		encoded = appendFields(encoded, h.spans[index].listFields())
	}
	encoded = appendFields(encoded, []*int64{&h.replacedEnd})
	end := len(slot) - checksumBytes
	if len(encoded) > end {
		panic(fmt.Sprintf("segment header with %d spans takes %d bytes, limit %d", spanCount, len(encoded), end))
	}
	binary.LittleEndian.PutUint32(slot[end:], crc32.Checksum(slot[:end], castagnoliTable))
}

func decodeHeader(slot []byte) (*header, error) {
	if len(slot) != vfs.Alignment || string(slot[:len(headerMagic)]) != headerMagic || !hasValidChecksum(slot) {
		return nil, fmt.Errorf("%w: segment header fails its checksum", vfs.ErrDamaged)
	}
	version := slot[len(headerMagic)]
	if version > headerVersion {
		return nil, fmt.Errorf("%w: segment version is %d, expected %d", vfs.ErrNewerFormat, version, headerVersion)
	}
	decoded := &header{layout: &layout{}}
	var spanCount int64
	reader := fieldReader{remaining: slot[len(headerMagic)+1:]}
	isValid := reader.readFields(append(decoded.listFields(version), &spanCount)) && decoded.isValid() && spanCount <= maxSpanCount
	previous := span{end: decoded.Start, endPosition: dataPosition}
	for ; isValid && spanCount > 0; spanCount-- {
		var next span
		isValid = reader.readFields(next.listFields()) && next.end > previous.end && next.endPosition > previous.endPosition
		decoded.spans, previous = append(decoded.spans, next), next
	}
	isValid = isValid && reader.readFields([]*int64{&decoded.replacedEnd})
	if !isValid || previous.end != decoded.End || previous.endPosition != decoded.endPosition ||
		decoded.pendingPosition < 0 || decoded.pendingPosition > decoded.endPosition {
		return nil, fmt.Errorf("%w: segment header for %s is inconsistent", vfs.ErrDamaged, decoded.format())
	}
	return decoded, nil
}

func appendFields(destination []byte, fields []*int64) []byte {
	for _, field := range fields {
		destination = binary.AppendVarint(destination, *field)
	}
	return destination
}

type fieldReader struct{ remaining []byte }

// readFields reports whether all fields were present.
func (r *fieldReader) readFields(fields []*int64) bool {
	for _, field := range fields {
		value, size := binary.Varint(r.remaining)
		if size <= 0 {
			return false
		}
		*field, r.remaining = value, r.remaining[size:]
	}
	return true
}

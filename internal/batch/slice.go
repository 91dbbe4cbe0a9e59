package batch

import (
	"encoding/binary"
	"math"
)

// AppendSlice appends to destination the part of b within the offsets [start, end): b itself if that is all of it,
// and nothing if the part has no record. Codec and size are as in AppendFiltered.
func (b Batch) AppendSlice(destination []byte, start, end int64) ([]byte, error) {
	start, end = max(start, b.GetBaseOffset()), min(end, b.GetNextOffset())
	if start == b.GetBaseOffset() && end == b.GetNextOffset() {
		return append(destination, b...), nil
	}
	part, err := b.sliceOffsets(start, end)
	switch {
	case err != nil || part.GetRecordCount() == 0:
		return destination, err
	case !b.IsCompressed():
		return append(destination, part...), nil
	}
	return part.appendWithinSize(destination, b.getAttributes()&attributeCodec, max(len(b), MinSplitBytes))
}

// sliceOffsets returns an uncompressed batch that covers [start, end), which is within the offsets of b.
func (b Batch) sliceOffsets(start, end int64) (Batch, error) {
	part := append(Batch(nil), b[:HeaderBytes]...)
	skippedOffsetCount, recordCount, maxTimestamp := start-b.GetBaseOffset(), 0, int64(math.MinInt64)
	var body []byte
	err := b.scanRecords(func(parsed parsedRecord) bool {
		if offsetDelta := parsed.offsetDelta - skippedOffsetCount; offsetDelta >= 0 && offsetDelta < end-start {
			body = binary.AppendVarint(append(body[:0], 0), parsed.timestampDelta)
			body = binary.AppendVarint(body, offsetDelta)
			body = appendField(appendField(body, parsed.key), parsed.value)
			body = append(binary.AppendVarint(body, parsed.headerCount), parsed.encodedHeaders...)
			part, maxTimestamp = appendField(part, body), max(maxTimestamp, b.getTimestamp(&parsed))
			recordCount++
		}
		return true
	})
	part.setCodec(codecNone)
	part.SetPosition(start, b.GetLeaderEpoch())
	binary.BigEndian.PutUint32(part[23:], uint32(end-start-1))
	if sequence := b.GetBaseSequence(); sequence >= 0 { // sequences wrap from MaxInt32 to 0
		binary.BigEndian.PutUint32(part[53:], uint32((int64(sequence)+skippedOffsetCount)&math.MaxInt32))
	}
	part.finishHeader(recordCount, maxTimestamp)
	return part, err
}

// splitInHalves divides the records and the offset range of an uncompressed batch with at least two records.
func (b Batch) splitInHalves() (first, second Batch, err error) {
	var middle int64
	index := 0
	err = b.scanRecords(func(parsed parsedRecord) bool {
		if index++; index <= b.GetRecordCount()/2 {
			middle = b.GetBaseOffset() + parsed.offsetDelta + 1
		}
		return true
	})
	if err == nil {
		first, err = b.sliceOffsets(b.GetBaseOffset(), middle)
	}
	if err == nil {
		second, err = b.sliceOffsets(middle, b.GetNextOffset())
	}
	return first, second, err
}

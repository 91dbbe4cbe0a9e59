package batch

import (
	"encoding/binary"
	"math"
)

const (
	noTimestamp        = -1
	maxRecordOverhead  = 40 // the varints and the attributes byte of one record, without headers
	producerFieldStart = 43 // producer ID, producer epoch and base sequence
	producerFieldEnd   = 57
)

// Build encodes records, uncompressed and with no producer ID. Record.Offset is ignored. The caller keeps
// the result within MaxDecompressedBytes.
func Build(records []Record) Batch {
	baseTimestamp, capacity := int64(noTimestamp), HeaderBytes
	if len(records) > 0 {
		baseTimestamp = records[0].Timestamp
	}
	for index := range records {
		capacity += maxRecordOverhead + len(records[index].Key) + len(records[index].Value)
	}
	b := newHeader(capacity, int64(len(records)), baseTimestamp)
	maxTimestamp := baseTimestamp
	var body []byte
	for index := range records {
		record := &records[index]
		maxTimestamp = max(maxTimestamp, record.Timestamp)
		body = append(body[:0], 0)
		body = binary.AppendVarint(body, record.Timestamp-baseTimestamp)
		body = binary.AppendVarint(body, int64(index))
		body = appendField(appendField(body, record.Key), record.Value)
		body = binary.AppendVarint(body, int64(len(record.Headers)))
		for _, header := range record.Headers {
			body = append(binary.AppendVarint(body, int64(len(header.Key))), header.Key...)
			body = appendField(body, header.Value)
		}
		b = appendField(b, body)
	}
	b.finishHeader(len(records), maxTimestamp)
	return b
}

// BuildEmpty returns a batch without records that covers [baseOffset, nextOffset), or as much of it as
// one batch can. It moves a consumer past offsets that compaction removed.
func BuildEmpty(baseOffset, nextOffset int64, leaderEpoch int32) Batch {
	b := newHeader(HeaderBytes, min(nextOffset-baseOffset, math.MaxInt32), noTimestamp)
	b.SetPosition(baseOffset, leaderEpoch)
	b.finishHeader(0, noTimestamp)
	return b
}

func newHeader(capacity int, offsetCount, baseTimestamp int64) Batch {
	b := make(Batch, HeaderBytes, capacity)
	b[magicPosition] = supportedMagic
	binary.BigEndian.PutUint32(b[23:], uint32(offsetCount-1))
	binary.BigEndian.PutUint64(b[27:], uint64(baseTimestamp))
	for position := producerFieldStart; position < producerFieldEnd; position++ {
		b[position] = 0xff // each field is -1
	}
	return b
}

func appendField(destination, field []byte) []byte {
	if field == nil {
		return binary.AppendVarint(destination, -1)
	}
	return append(binary.AppendVarint(destination, int64(len(field))), field...)
}

package batch

import (
	"encoding/binary"
	"math"
)

// MinSplitBytes is the size up to which a batch is not split: a codec's framing alone can make it grow.
const MinSplitBytes = 1 << 10

// AppendFiltered appends to destination those records of b that shouldKeep accepts: b itself if it accepts all,
// and nothing if it accepts none. Otherwise the result keeps the offset range, epoch and producer of b, and its
// codec if that saves space.
//
// A consumer that could receive b must be able to receive the result. If the client's compressor was the
// stronger one, the records are therefore divided among consecutive batches, of which only one with a single
// record can be larger than both b and MinSplitBytes.
func (b Batch) AppendFiltered(destination []byte, shouldKeep func(KeyedRecord) bool) ([]byte, error) {
	// The records are collected at the position that they have in an uncompressed result, which needs no copy.
	start, keptCount := len(destination), 0
	destination = append(destination, b[:HeaderBytes]...)
	maxTimestamp := int64(math.MinInt64)
	err := b.scanRecords(func(parsed parsedRecord) bool {
		if shouldKeep(b.getKeyedRecord(&parsed)) {
			destination = append(destination, parsed.encoded...)
			keptCount++
			maxTimestamp = max(maxTimestamp, b.getTimestamp(&parsed))
		}
		return true
	})
	if err != nil || keptCount == 0 {
		return destination[:start], err
	}
	if keptCount == b.GetRecordCount() {
		return append(destination[:start], b...), nil
	}
	filtered := Batch(destination[start:])
	filtered.setCodec(codecNone)
	filtered.finishHeader(keptCount, maxTimestamp)
	if !b.IsCompressed() {
		return destination, nil
	}
	compressed, err := filtered.appendWithinSize(nil, b.getAttributes()&attributeCodec, max(len(b), MinSplitBytes))
	return append(destination[:start], compressed...), err
}

// appendWithinSize appends the uncompressed batch b in codec, as batches of at most maxBytes or of one record.
func (b Batch) appendWithinSize(destination []byte, codec uint16, maxBytes int) ([]byte, error) {
	smallest, err := b.Compress(codec)
	if err != nil {
		return nil, err
	}
	if len(b) <= len(smallest) {
		smallest = b
	}
	if len(smallest) <= maxBytes || b.GetRecordCount() == 1 {
		return append(destination, smallest...), nil
	}
	first, second, err := b.splitInHalves()
	if err == nil {
		destination, err = first.appendWithinSize(destination, codec, maxBytes)
	}
	if err != nil {
		return nil, err
	}
	return second.appendWithinSize(destination, codec, maxBytes)
}

// splitInHalves divides the records and the offset range of an uncompressed batch with at least two records.
func (b Batch) splitInHalves() (first, second Batch, err error) {
	first, second = append(first, b[:HeaderBytes]...), append(second, b[:HeaderBytes]...)
	firstMaxTimestamp, secondMaxTimestamp := int64(math.MinInt64), int64(math.MinInt64)
	firstRecordCount, index := b.GetRecordCount()/2, 0
	var firstOffsetCount int64
	var body []byte
	err = b.scanRecords(func(parsed parsedRecord) bool {
		timestamp := b.getTimestamp(&parsed)
		if index++; index <= firstRecordCount {
			first, firstOffsetCount = append(first, parsed.encoded...), parsed.offsetDelta+1
			firstMaxTimestamp = max(firstMaxTimestamp, timestamp)
			return true
		}
		body = binary.AppendVarint(append(body[:0], 0), parsed.timestampDelta)
		body = binary.AppendVarint(body, parsed.offsetDelta-firstOffsetCount)
		body = appendField(appendField(body, parsed.key), parsed.value)
		body = append(binary.AppendVarint(body, parsed.headerCount), parsed.encodedHeaders...)
		second, secondMaxTimestamp = appendField(second, body), max(secondMaxTimestamp, timestamp)
		return true
	})
	binary.BigEndian.PutUint32(first[23:], uint32(firstOffsetCount-1))
	first.finishHeader(firstRecordCount, firstMaxTimestamp)

	second.SetPosition(first.GetNextOffset(), b.GetLeaderEpoch())
	binary.BigEndian.PutUint32(second[23:], uint32(b.GetOffsetCount()-firstOffsetCount-1))
	if sequence := b.GetBaseSequence(); sequence >= 0 { // sequences wrap from MaxInt32 to 0
		binary.BigEndian.PutUint32(second[53:], uint32((int64(sequence)+firstOffsetCount)&math.MaxInt32))
	}
	second.finishHeader(b.GetRecordCount()-firstRecordCount, secondMaxTimestamp)
	return first, second, err
}

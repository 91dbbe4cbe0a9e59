package batch

import "math"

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

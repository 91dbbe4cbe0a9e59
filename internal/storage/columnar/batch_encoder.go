package columnar

import (
	"fmt"
	"slices"

	"pacelog/internal/batch"
)

// maxItemCount bounds the records and headers of a block that become columns. Each takes up to 200 bytes of the
// encoder's memory, and as few as 2 of the input. Batches beyond that stay opaque.
const maxItemCount = 1 << 16

// span is the bytes [start, end) of the input. A null string has an end below its start.
type span struct{ start, end int }

func (s span) isNull() bool { return s.end < s.start }

type parsedRecord struct {
	timestampDelta, offsetDelta uint64
	key, value                  span
	headerCount                 int
}

// recordReader accepts only the shortest form of each varint, because the decoder writes that form.
type recordReader struct {
	data      []byte
	position  int
	hasFailed bool
}

func (r *recordReader) readVarint() uint64 {
	value, end := parseVarint(r.data, r.position)
	if end < 0 {
		r.hasFailed = true
		return 0
	}
	r.position = end
	return decodeZigzag(value)
}

func (r *recordReader) readString() span {
	length := int(r.readVarint())
	if length < -1 || length > len(r.data)-r.position {
		r.hasFailed, length = true, 0
	}
	start := r.position
	r.position += max(length, 0)
	return span{start, start + length}
}

// parseRecords fills e.records and e.headers, and reports whether they determine the bytes of content
// and fit maxItemCount.
func (e *encoder) parseRecords(content span) bool {
	r := recordReader{data: e.raw[:content.end], position: content.start}
	for r.position < content.end && !r.hasFailed {
		length := int(r.readVarint())
		end := r.position + length
		attributes := r.readVarint()
		e.records = append(e.records, parsedRecord{})
		record := &e.records[len(e.records)-1]
		record.timestampDelta, record.offsetDelta = r.readVarint(), r.readVarint()
		record.key, record.value, record.headerCount = r.readString(), r.readString(), int(r.readVarint())
		if e.itemCount += 1 + min(max(record.headerCount, 0), maxItemCount); e.itemCount > maxItemCount {
			return false
		}
		for index := 0; index < record.headerCount && !r.hasFailed; index++ {
			key, value := r.readString(), r.readString()
			e.headers, r.hasFailed = append(e.headers, key, value), r.hasFailed || key.isNull()
		}
		r.hasFailed = r.hasFailed || attributes != 0 || record.headerCount < 0 || r.position != end
	}
	return !r.hasFailed
}

// addBatches fills the columns, and returns how many bytes of raw they cover.
func (e *encoder) addBatches(raw []byte, limit Limit) (int, error) {
	if e.raw = raw; cap(raw)-len(raw) < inputPaddingBytes {
		e.padded = append(slices.Grow(e.padded[:0], len(raw)+inputPaddingBytes), raw...)
		e.raw = e.padded
	}
	e.dictionary.reset(len(raw))
	for index := range fixedFieldCount {
		e.addField(fieldType{kind: getFixedKind(index)}, 1)
	}
	position, ends := 0, append(slices.Clip(limit.Ends), len(raw))
	for current := range batch.Split(raw) {
		if current[magicPosition] != supportedMagic {
			break
		}
		e.addBatch(current, position)
		if position += len(current); position == ends[0] && len(ends) > 1 {
			if ends = ends[1:]; e.estimateEncodedBytes()*ends[0]/position > limit.EncodedBytes {
				return position, nil
			}
		}
	}
	if position != len(raw) {
		return 0, fmt.Errorf("%w: no batch at position %d of %d", ErrUnsupported, position, len(raw))
	}
	return position, nil
}

func (e *encoder) addInteger(fieldIndex int, value uint64) {
	e.fields[fieldIndex].addSample(value, e.context, 0)
}

// addBatch adds the producer after the records, so that the last key predicts it.
func (e *encoder) addBatch(current batch.Batch, position int) {
	var actual headerNumbers
	actual.parseHeader(current)
	content := span{position + batch.HeaderBytes, position + len(current)}
	e.context, e.records, e.headers = 0, e.records[:0], e.headers[:0]
	if current.IsCompressed() || !e.parseRecords(content) || len(e.records) == 0 {
		e.addInteger(fieldRecordCount, 0)
		e.addInteger(fieldTimestamp, actual[residualBaseTimestamp])
		e.predictor.startBatch(actual[residualBaseTimestamp])
		e.addString(e.fields[fieldOpaqueRecords], content)
	} else {
		e.addInteger(fieldRecordCount, uint64(len(e.records)))
		e.addRecords(actual[residualBaseTimestamp])
	}
	producer := e.addString(e.fields[fieldProducer], span{position + producerPosition, position + sequencePosition})
	e.predictor.setProducer(producer)
	e.context = 0
	mask := uint64(0)
	for index := range actual {
		if residual := actual[index] - e.predictor.expected[index]; residual != 0 || e.findHeadSlot(index) >= 0 {
			mask |= 1 << index
			e.addInteger(fieldFirstResidual+index, residual)
		}
	}
	e.addInteger(fieldResidualMask, mask)
	e.predictor.finishBatch(&actual, producer)
}

func (e *encoder) addRecords(baseTimestamp uint64) {
	e.predictor.startBatch(baseTimestamp + e.records[0].timestampDelta)
	headers, nextOffsetDelta := e.headers, uint64(0)
	for index := range e.records {
		record := &e.records[index]
		e.context = 0
		flags := uint64(record.headerCount) << recordFlagBits
		if record.key.isNull() {
			flags |= flagNullKey
		}
		if record.value.isNull() {
			flags |= flagNullValue
		}
		if record.offsetDelta != nextOffsetDelta {
			flags |= flagOffsetGap
			e.addInteger(fieldOffsetGap, record.offsetDelta-nextOffsetDelta)
		}
		nextOffsetDelta = record.offsetDelta + 1
		e.addInteger(fieldRecordFlags, flags)
		e.addInteger(fieldTimestamp, baseTimestamp+record.timestampDelta)
		e.predictor.addRecord(baseTimestamp+record.timestampDelta, record.offsetDelta)
		if !record.key.isNull() {
			e.context = uint16(e.addString(e.fields[fieldKey], record.key) % maxContextCount)
		}
		if !record.value.isNull() {
			e.addDocument(e.fields[fieldValue], record.value)
		}
		for range record.headerCount {
			e.addHeader(headers[0], headers[1])
			headers = headers[2:]
		}
	}
}

func (e *encoder) addHeader(key, value span) {
	keyIndex := e.addString(e.fields[fieldHeaderKey], key)
	if value.isNull() {
		e.addInteger(fieldHeaderIsNull, 1)
		return
	}
	e.addInteger(fieldHeaderIsNull, 0)
	e.addDocument(e.fields[fieldFirstHeaderValue+keyIndex%headerValueFieldCount], value)
}

package columnar

import (
	"encoding/binary"
	"math/bits"

	"pacelog/internal/batch"
)

func (d *decoder) takeInteger(fieldIndex int) uint64 {
	return d.fields[fieldIndex].values.takeNumber(d.context)
}

func (d *decoder) writeBatch(start int) int {
	d.context = 0
	var actual headerNumbers
	for mask := uint8(d.takeInteger(fieldResidualMask)); mask != 0; mask &= mask - 1 {
		index := bits.TrailingZeros8(mask)
		actual[index] = d.takeInteger(fieldFirstResidual + index)
	}
	end := start + batch.HeaderBytes
	if recordCount := d.takeInteger(fieldRecordCount); recordCount > 0 {
		end = d.writeRecords(end, recordCount, actual[residualBaseTimestamp])
	} else {
		d.predictor.startBatch(d.takeInteger(fieldTimestamp))
		end, _ = d.writeString(&d.fields[fieldOpaqueRecords], end)
	}
	// A write overwrites bytes beyond its end, so the producer cannot be written before existing records.
	producers := &d.fields[fieldProducer]
	producer := producers.values.takeReference(d.context)
	if producer == uint64(len(producers.strings)) {
		producers.strings = append(producers.strings, d.text.GetBytes())
	}
	if d.hasFailed || producer >= uint64(len(producers.strings)) {
		return d.fail()
	}
	copy(d.output[start+producerPosition:start+sequencePosition], producers.strings[producer])
	d.predictor.setProducer(int(producer))
	for index := range actual {
		actual[index] += d.predictor.expected[index]
	}
	actual.finishBatch(d.output[start:end])
	d.predictor.finishBatch(&actual, int(producer))
	return end
}

func (d *decoder) writeRecords(position int, recordCount, baseTimestampResidual uint64) int {
	var baseTimestamp, offsetDelta uint64
	for index := uint64(0); index < recordCount && !d.hasFailed; index++ {
		d.context = 0
		flags, timestamp := d.takeInteger(fieldRecordFlags), d.takeInteger(fieldTimestamp)
		if index == 0 {
			baseTimestamp = timestamp + baseTimestampResidual
			d.predictor.startBatch(timestamp)
		}
		if flags&flagOffsetGap != 0 {
			offsetDelta += d.takeInteger(fieldOffsetGap)
		}
		d.predictor.addRecord(timestamp, offsetDelta)
		prefix := &d.fields[fieldRecordFlags].prefix
		start := position + prefix.size
		d.output[start] = 0 // attributes
		end := d.writeVarint(start+1, encodeZigzag(timestamp-baseTimestamp))
		end = d.writeRecordContent(d.writeVarint(end, encodeZigzag(offsetDelta)), flags)
		position = d.writePrefix(prefix, position, span{start, end}, zigzagShift)
		offsetDelta++
	}
	return position
}

func (d *decoder) writeRecordContent(position int, flags uint64) int {
	if flags&flagNullKey != 0 {
		position = d.writeVarint(position, nullLength)
	} else {
		var keyIndex int
		position, keyIndex = d.writeKey(&d.fields[fieldKey], position)
		d.context = min(keyIndex%maxContextCount, d.contextCount-1)
	}
	position = d.writeValue(&d.fields[fieldValue], position, flags&flagNullValue != 0)
	headerCount := flags >> recordFlagBits
	position = d.writeVarint(position, encodeZigzag(headerCount))
	for ; headerCount > 0 && !d.hasFailed; headerCount-- {
		keyEnd, keyIndex := d.writeKey(&d.fields[fieldHeaderKey], position)
		root := &d.fields[fieldFirstHeaderValue+keyIndex%headerValueFieldCount]
		position = d.writeValue(root, keyEnd, d.takeInteger(fieldHeaderIsNull) != 0)
	}
	return position
}

func (d *decoder) writeKey(keys *decodedField, position int) (end, keyIndex int) {
	start := position + keys.prefix.size
	end, keyIndex = d.writeString(keys, start)
	return d.writePrefix(&keys.prefix, position, span{start, end}, zigzagShift), keyIndex
}

func (d *decoder) writeValue(root *decodedField, position int, isNull bool) int {
	if isNull {
		return d.writeVarint(position, nullLength)
	}
	start := position + root.prefix.size
	return d.writePrefix(&root.prefix, position, span{start, d.writeDocument(root, start)}, zigzagShift)
}

func (d *decoder) writeVarint(position int, value uint64) int {
	if position > d.limit {
		return d.fail()
	}
	return position + binary.PutUvarint(d.output[position:], value)
}

const (
	nullLength  = 1 // -1 as a zigzag varint
	zigzagShift = 1 // turns a length into its zigzag form
)

// lengthPrefix is the size of a field's previous length. Content is written before its length is known, at the
// position that this size predicts.
type lengthPrefix struct{ size int }

// writePrefix writes the length of content, shifted left by shift, at position, and moves content behind it.
func (d *decoder) writePrefix(prefix *lengthPrefix, position int, content span, shift uint) int {
	if d.hasFailed || content.end > d.limit {
		return d.fail()
	}
	length := content.end - content.start
	value := uint64(length) << (shift & 1)
	prefix.size = int(getWidth(value|1)+6) / 7
	if position+prefix.size != content.start {
		copy(d.output[position+prefix.size:], d.output[content.start:content.end])
	}
	return position + binary.PutUvarint(d.output[position:], value) + length
}

package columnar

import (
	"encoding/binary"

	"pacelog/internal/wire"
)

// writeDocument follows edges from field to the end of a document.
func (d *decoder) writeDocument(field *decodedField, position int) int {
	if d.depth++; d.depth > maxDepth || field == nil {
		return d.fail()
	}
	output := d.output
	for {
		choice := uint64(0)
		if len(field.edges) > 1 {
			if field.leadingCount--; field.leadingCount < 0 {
				choice = field.choices.takeReference(d.context)
			}
		}
		if d.edgeBudget--; d.edgeBudget < 0 || choice >= uint64(len(field.edges)) {
			return d.fail()
		}
		edge := &field.edges[choice]
		if position+len(edge.literal) > d.limit {
			return d.fail()
		}
		if len(edge.literal) <= shortBytes {
			copyShort(output[position:position+shortBytes], edge.short[:])
		} else {
			copy(output[position:], edge.literal)
		}
		position += len(edge.literal)
		if field = edge.target; field == nil {
			d.depth--
			return position
		}
		switch field.kind {
		case kindDecimal:
			scale, minScale := field.format.scale, field.format.minScale
			if field.format.hasScaleColumn {
				scale = d.takeScale(field)
				minScale = scale
			}
			var value uint64
			if field.values.contexts == nil {
				value = field.values.takeValue() // saves the call in the most frequent case
			} else {
				value = field.values.takeNumber(d.context)
			}
			if value < uint64(len(fourDigits)) && scale|minScale == 0 {
				position += formatSmallInteger(getWindow(output, position), value)
			} else {
				position += formatDecimal(getWindow(output, position), value, uint(scale), uint(minScale))
			}
		case kindString:
			position = d.writeReference(field, position, field.values.takeReference(d.context))
		case kindVarint:
			position += binary.PutUvarint(output[position:], field.values.takeNumber(d.context))
		case kindNested:
			start := position + field.prefix.size
			position = d.writePrefix(&field.prefix, position, span{start, d.writeDocument(field.child, start)}, 0)
		case kindText:
			position = d.writeBytes(position, takeString(&d.text))
		default:
			position += d.formatNumber(field, getWindow(output, position))
		}
	}
}

// copyShort copies shortBytes in halves, which the compiler inlines although the slices might overlap.
func copyShort(destination, source []byte) {
	*(*[16]byte)(destination) = [16]byte(source)
	*(*[16]byte)(destination[16:]) = [16]byte(source[16:])
}

func (d *decoder) takeScale(field *decodedField) uint8 {
	return uint8(min(field.scales.takeNumber(d.context), maxDigitCount))
}

// formatNumber writes the next value of field, and returns its size.
func (d *decoder) formatNumber(field *decodedField, output *window) int {
	value, format := field.values.takeNumber(d.context), field.format
	if format.hasScaleColumn {
		format.scale = d.takeScale(field)
		format.minScale = format.scale
	}
	switch field.kind {
	case kindTimestamp:
		return formatTimestamp(output, value, field.parameter, uint(format.scale), uint(format.minScale))
	case kindDigits:
		return formatDigits(output[:], value, uint(format.minScale))
	case kindLowerHex, kindUpperHex:
		return formatHex(output, value, min(uint(field.parameter), maxHexDigits), field.kind)
	case kindFixed32:
		if format.isScaledFloat {
			value = getFloat32Bits(value, format.scale)
		}
		binary.LittleEndian.PutUint32(output[:], uint32(value))
		return 4
	case kindFixed64:
		if format.isScaledFloat {
			value = getFloat64Bits(value, format.scale)
		}
		binary.LittleEndian.PutUint64(output[:], value)
		return 8
	}
	return 0
}

func (d *decoder) writeBytes(position int, data []byte) int {
	if position+len(data) > d.limit {
		return d.fail()
	}
	if len(data) <= shortBytes && cap(data) >= shortBytes {
		copyShort(d.output[position:position+shortBytes], data[:shortBytes])
		return position + len(data)
	}
	return position + copy(d.output[position:], data)
}

// writeString also returns the index of the string among those of field.
func (d *decoder) writeString(field *decodedField, position int) (end, index int) {
	reference := field.values.takeReference(d.context)
	return d.writeReference(field, position, reference), int(min(reference, uint64(len(field.strings))))
}

func (d *decoder) writeReference(field *decodedField, position int, reference uint64) (end int) {
	switch {
	case reference < uint64(len(field.strings)):
		return d.writeBytes(position, field.strings[reference])
	case reference > uint64(len(field.strings)):
		return d.fail()
	case field.child == nil || len(field.strings) < field.plainCount:
		field.strings = append(field.strings, takeString(&d.text))
		return d.writeBytes(position, field.strings[reference])
	}
	if end = d.writeDocument(field.child, position); d.hasFailed || len(d.stringBuffer) > d.limit {
		return d.fail()
	}
	// The output is no stable source, because writePrefix moves it.
	start := len(d.stringBuffer)
	d.stringBuffer = append(d.stringBuffer, d.output[position:end]...)
	field.strings = append(field.strings, d.stringBuffer[start:])
	return end
}

// takeString is r.GetBytes with the capacity that writeBytes can use.
func takeString(r *wire.Reader) []byte {
	size := r.GetCount()
	text := r.Buffer[:size]
	r.Buffer = r.Buffer[size:]
	return text
}

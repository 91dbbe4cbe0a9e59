package columnar

import "encoding/binary"

const (
	wireVarint          = 0
	wireFixed64         = 1
	wireLengthDelimited = 2
	wireFixed32         = 5
	maxTagBytes         = 3
	// maxRepeatedIndex is the index from which repeated numbers share a field. Coordinates have their own.
	maxRepeatedIndex = 2
)

var kindsByWireType = [8]kind{
	wireVarint: kindVarint, wireFixed64: kindFixed64, wireLengthDelimited: kindNested, wireFixed32: kindFixed32,
}

// parseVarint accepts only the shortest form of a value.
func parseVarint(data []byte, position int) (value uint64, end int) {
	if uint(position) < uint(len(data)) && data[position] < 0x80 {
		return uint64(data[position]), position + 1
	}
	value, size := binary.Uvarint(data[position:])
	if size <= 0 || data[position+size-1] == 0 {
		return 0, noMatch
	}
	return value, position + size
}

// parseLengthDelimited returns the content that follows a length, or a span that ends at noMatch.
func parseLengthDelimited(data []byte, position int) span {
	length, start := parseVarint(data, position)
	if start == noMatch || length > uint64(len(data)-start) {
		return span{end: noMatch}
	}
	return span{start, start + int(length)}
}

// isProtobufMessage inspects a bounded prefix, because it runs for each new edge.
func isProtobufMessage(data []byte) bool {
	const maxInspectedCount = 16
	position := 0
	for count := 0; position != noMatch && position < len(data); count++ {
		if count == maxInspectedCount {
			return true
		}
		tag, start := parseVarint(data, position)
		if tag>>3 == 0 || start-position > maxTagBytes {
			return false
		}
		switch tag & 7 {
		case wireVarint:
			_, position = parseVarint(data, start)
		case wireFixed64:
			position = start + 8
		case wireLengthDelimited:
			position = parseLengthDelimited(data, start).end
		case wireFixed32:
			position = start + 4
		default:
			return false
		}
	}
	return position == len(data)
}

// inferProtobufEdge returns an edge whose literal ends with the tag at position.
func (e *encoder) inferProtobufEdge(source *field, path int32, data []byte, position int) (literalEnd int, target *field) {
	if !isProtobufMessage(data[position:]) {
		return noMatch, nil
	}
	tag, end := parseVarint(data, position)
	key := fieldIdentity{tag: uint32(tag), path: path, fieldType: fieldType{kind: kindsByWireType[tag&7]}, syntax: syntaxProtobuf}
	if key.kind == kindNested {
		content := parseLengthDelimited(data, end)
		text := data[content.start:content.end]
		if len(text) > 0 && isText(text) && !isTimestampDocument(data[:content.end], content.start) {
			key.fieldType = fieldType{kind: kindString, delimiter: delimitByLength}
		}
	} else if key.tag == source.tag {
		key.element = min(source.element+1, maxRepeatedIndex)
	}
	return end, e.ensureField(key, source.depth)
}

// inferPackedKind recognizes floats of moderate magnitude and varints of similar size. Random bytes are rarely either.
func inferPackedKind(data []byte) (elementKind kind, isPacked bool) {
	switch {
	case hasModerateExponents(data, 8, 0x3e, 0x41):
		return kindFixed64, true
	case hasModerateExponents(data, 4, 0x38, 0x4a):
		return kindFixed32, true
	}
	minSize, maxSize := binary.MaxVarintLen64, 0
	for position := 0; position < len(data); {
		_, end := parseVarint(data, position)
		if end == noMatch {
			return 0, false
		}
		if size := end - position; size < binary.MaxVarintLen64 { // which is the size of every negative int64
			minSize, maxSize = min(minSize, size), max(maxSize, size)
		}
		position = end
	}
	// Varints of one byte might be text with control characters, which zstd compresses better.
	return kindVarint, maxSize > 1 && maxSize-minSize <= 1
}

// hasModerateExponents reports whether the last byte of each element, without the sign, is 0 or in [lowest, highest].
func hasModerateExponents(data []byte, elementBytes int, lowest, highest byte) bool {
	for position := elementBytes - 1; position < len(data); position += elementBytes {
		if exponent := data[position] & 0x7f; exponent != 0 && (exponent < lowest || exponent > highest) {
			return false
		}
	}
	return len(data)%elementBytes == 0
}

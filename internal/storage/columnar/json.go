package columnar

import (
	"bytes"
	"math/bits"
)

const (
	// maxElementIndex is the array index from which scalar elements share a field. Earlier ones, as in coordinates
	// and other tuples, have their own.
	maxElementIndex = 16
	maxLiteralBytes = 1024
	maxPathCount    = 4 * maxFieldCount
)

func isJSON(data []byte) bool {
	data = bytes.TrimLeft(data, " \t\r\n")
	// A protobuf message whose first field has 123 bytes starts with "\n{" too.
	return len(data) > 1 && (data[0] == '[' && bytes.HasSuffix(bytes.TrimSpace(data), []byte("]")) ||
		data[0] == '{' && bytes.HasPrefix(bytes.TrimSpace(data[1:]), []byte(`"`)))
}

func isDigit(character byte) bool { return character-'0' < 10 }

func isLetter(character byte) bool { return (character|0x20)-'a' < 26 }

func countBytesBeforeQuote(word uint64) int {
	word ^= '"' * everyByte
	return bits.TrailingZeros64((word-everyByte)&^word&(0x80*everyByte)) >> 3
}

// findQuote returns the position of the first quote from start that no backslash escapes.
func findQuote(data []byte, start int) int {
	for position := start; ; position++ {
		input := loadShortString(data, position)
		distance := countBytesBeforeQuote(input.low)
		if distance += distance / 8 * countBytesBeforeQuote(input.high); distance == 16 {
			distance = bytes.IndexByte(data[position:], '"')
		}
		if position += distance; distance < 0 || position >= len(data) {
			return noMatch
		}
		escapeStart := position
		for escapeStart > start && data[escapeStart-1] == '\\' {
			escapeStart--
		}
		if (position-escapeStart)%2 == 0 {
			return position
		}
	}
}

// findJSONStringEnd refuses a value that belongs in a field of numbers or timestamps.
func findJSONStringEnd(data []byte, start int, ending delimiter) int {
	if ending == delimitByQuote {
		if mayBeTimestamp(data, start) && isJSONTimestamp(data, start) {
			return noMatch
		}
		return findQuote(data, start)
	}
	end := start
	for end < len(data) && (isLetter(data[end]) || isDigit(data[end]) || data[end] == '.' || data[end] == '-') {
		end++
	}
	if end == start {
		return noMatch
	}
	if !isLetter(data[start]) {
		if _, _, decimalEnd := parseDecimal(data, start); decimalEnd != noMatch {
			return noMatch
		}
	}
	return end
}

// isJSONTimestamp reports whether the string at start is a timestamp and at most a time zone.
func isJSONTimestamp(data []byte, start int) bool {
	if !mayBeTimestamp(data, start) {
		return false
	}
	_, _, end := parseTimestamp(data, start, data[start+dateBytes])
	return end != noMatch && bytes.IndexByte(data[end:min(end+maxZoneBytes+1, len(data))], '"') >= 0
}

// inferJSONEdge scans from the value of source, which is at path, to the next scalar or the end of the document.
func (e *encoder) inferJSONEdge(source *field, path int32, data []byte, start int) (literalEnd int, target *field) {
	position := start
	switch {
	case source.kind == kindTimestamp || source.delimiter == delimitByQuote:
		if position = findQuote(data, start) + 1; position == 0 {
			return noMatch, nil
		}
	case source.kind == kindDecimal && data[start]|0x20 == 'e':
		// Exponents take few values, so they are part of the literal.
		for position++; position < len(data) && (isDigit(data[position]) || data[position] == '-' || data[position] == '+'); {
			position++
		}
	}
	isValueExpected := false
	for ; position-start <= maxLiteralBytes && len(e.inference.paths) < maxPathCount; position++ {
		if position == len(data) {
			return position, nil
		}
		switch character := data[position]; {
		case character == ' ' || character == '\n' || character == '\t' || character == '\r':
		case character == '{' || character == '[':
			path, isValueExpected = e.inference.enterContainer(path, character), character == '['
		case path < 0:
			return noMatch, nil
		case character == '}' || character == ']':
			path, isValueExpected = e.inference.paths[path].parent, false
		case character == ':':
			isValueExpected = true
		case character == ',':
			key := e.inference.paths[path]
			if isValueExpected = key.container == '['; isValueExpected {
				key.name = min(key.name+1, maxElementIndex)
				path = e.inference.internPath(key)
			}
		case isValueExpected:
			return e.inferJSONScalar(source, path, data, position)
		default:
			nameEnd := findQuote(data, position+1)
			if character != '"' || nameEnd == noMatch {
				return noMatch, nil
			}
			path = e.inference.internMemberPath(e.inference.paths[path].parent, data[position:nameEnd])
			position = nameEnd
		}
	}
	return noMatch, nil
}

// enterContainer returns the path of the first element of the container at path. The containers in one array share
// their fields.
func (n *inference) enterContainer(path int32, bracket byte) int32 {
	if path >= 0 && n.paths[path].container == '[' {
		path = n.internPath(pathKey{0, n.paths[path].parent, '['})
	}
	return n.internPath(pathKey{0, path, int32(bracket)})
}

func (e *encoder) inferJSONScalar(source *field, path int32, data []byte, position int) (literalEnd int, target *field) {
	valueType := fieldType{kind: kindString, delimiter: delimitByWord}
	if data[position] == '"' {
		position++
		if valueType.delimiter = delimitByQuote; isJSONTimestamp(data, position) {
			valueType = fieldType{kind: kindTimestamp, parameter: data[position+dateBytes]}
		}
	} else if _, _, end := parseDecimal(data, position); end != noMatch {
		valueType = fieldType{kind: kindDecimal}
	}
	return position, e.ensureField(fieldIdentity{path: path, fieldType: valueType, syntax: syntaxJSON}, source.depth)
}

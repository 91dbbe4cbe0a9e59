package columnar

import (
	"unicode/utf8"

	"github.com/zeebo/xxh3"
)

// syntax is the language in which the document continues after a field.
type syntax uint8

const (
	syntaxUnknown syntax = iota
	syntaxJSON
	syntaxProtobuf
	syntaxPacked   // a packed repeated field of protobuf
	syntaxTimeZone // what follows a timestamp that is a document by itself
)

const (
	// maxFailureCount is after how many documents that it could not parse a field stops inferring edges.
	maxFailureCount = 16
	// maxInferredFieldCount leaves each field room for the target of its restEdge.
	maxInferredFieldCount = maxFieldCount/2 - 2*maxPatternParts
	// rawBytesPerEdge limits the schema of data without repeated structure, such as objects with IDs as member names.
	rawBytesPerEdge = 32
)

// pathKey identifies a JSON member or array element by its container.
type pathKey struct {
	name      uint64 // the hash of a member's name, or an element's index
	parent    int32
	container int32 // '{' or '['
}

// fieldIdentity is equal for the values that share a field.
type fieldIdentity struct {
	fieldType
	syntax  syntax
	path    int32  // the JSON member, or the protobuf message
	tag     uint32 // in protobuf
	element uint32 // the index in a repeated protobuf field of numbers
}

// inference finds the field that a value belongs to, so that values with the same meaning share a column whatever
// precedes them. A negative path is the top level of the documents of one root field.
type inference struct {
	paths       []pathKey
	pathIndexes map[pathKey]int32
	fields      map[fieldIdentity]*field
}

func newInference() inference {
	return inference{pathIndexes: map[pathKey]int32{}, fields: map[fieldIdentity]*field{}}
}

func (n *inference) reset() {
	n.paths = n.paths[:0]
	clear(n.pathIndexes)
	clear(n.fields)
}

func (n *inference) internPath(key pathKey) int32 {
	path, isKnown := n.pathIndexes[key]
	if !isKnown {
		path = int32(len(n.paths))
		n.paths, n.pathIndexes[key] = append(n.paths, key), path
	}
	return path
}

func (n *inference) internMemberPath(parent int32, name []byte) int32 {
	return n.internPath(pathKey{xxh3.Hash(name), parent, '{'})
}

func (e *encoder) ensureField(key fieldIdentity, depth int) *field {
	found := e.inference.fields[key]
	if found == nil {
		found = e.addField(key.fieldType, depth)
		found.fieldIdentity, e.inference.fields[key] = key, found
		if key.kind == kindNested {
			found.child = e.addField(fieldType{kind: kindRoot}, depth+1)
		}
	}
	return found
}

func (e *encoder) canExtendSchema(source *field) bool {
	return source.failureCount < maxFailureCount && len(source.edges) < maxEdgeCount-1 && source.depth < maxDepth-1 &&
		len(e.fields) < maxInferredFieldCount && e.edgeCount < 128+len(e.raw)/rawBytesPerEdge
}

// inferEdge returns the end of the literal and the target of an edge from source for data at position.
func (e *encoder) inferEdge(source *field, data []byte, position int) (literalEnd int, target *field) {
	if !e.canExtendSchema(source) {
		return noMatch, nil
	}
	if position == len(data) {
		return position, nil
	}
	switch source.syntax {
	case syntaxJSON:
		return e.inferJSONEdge(source, source.path, data, position)
	case syntaxProtobuf:
		return e.inferProtobufEdge(source, source.path, data, position)
	case syntaxPacked:
		key := source.fieldIdentity
		key.element = min(key.element+1, maxRepeatedIndex)
		return position, e.ensureField(key, source.depth)
	case syntaxTimeZone:
		if len(data)-position > maxZoneBytes {
			return noMatch, nil
		}
		return len(data), nil
	}
	return e.inferFirstEdge(source, data, position)
}

// inferFirstEdge selects the syntax of a document.
func (e *encoder) inferFirstEdge(root *field, data []byte, position int) (literalEnd int, target *field) {
	path, isNested := -int32(root.index), root.depth > 1
	start := position
	if !isNested {
		start += countFramingBytes(data[position:])
	}
	content := data[start:]
	if isJSON(content) {
		return e.inferJSONEdge(root, path, data, start)
	}
	if isTimestampDocument(data, start) {
		valueType := fieldType{kind: kindTimestamp, parameter: content[dateBytes]}
		return start, e.ensureField(fieldIdentity{path: path, fieldType: valueType, syntax: syntaxTimeZone}, root.depth)
	}
	if isText(content) {
		return noMatch, nil
	}
	// Packed varints often parse as a message, but few messages start with a tag of several bytes.
	isMessage := isProtobufMessage(content)
	if isNested && root.failureCount == 0 && (!isMessage || content[0] >= 0x80) {
		if elementKind, isPacked := inferPackedKind(content); isPacked {
			key := fieldIdentity{path: path, fieldType: fieldType{kind: elementKind}, syntax: syntaxPacked}
			return position, e.ensureField(key, root.depth)
		}
	}
	if isMessage {
		return e.inferProtobufEdge(root, path, data, start)
	}
	return noMatch, nil
}

// countFramingBytes returns the size of the prefix that schema registry serializers write: a zero, a schema ID of
// four bytes and, for the first message type of a protobuf schema, another zero.
func countFramingBytes(value []byte) int {
	switch {
	case len(value) <= 6 || value[0] != 0:
		return 0
	case value[5] == 0:
		return 6
	}
	return 5
}

// isText reports whether data is UTF-8 and starts without control characters, which nearly every protobuf message has.
func isText(data []byte) bool {
	for _, character := range data[:min(len(data), 32)] {
		if character < ' ' {
			return false
		}
	}
	return utf8.Valid(data)
}

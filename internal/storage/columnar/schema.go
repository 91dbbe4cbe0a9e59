package columnar

// The schema of a block is a graph. A document, such as a record's value, is a path through it that starts at a root
// field. Each edge contributes its literal bytes, and then one value of the field that it leads to. So
// {"a":1,"b":"x"} is the edge `{"a":` to a decimal field, `,"b":"` to a string field, and `"}` to the end. A field
// with several edges has a column of the choices made, which covers optional members, arrays and changes of type.
//
// Only the encoder knows JSON and protobuf, and only to infer useful edges. Any path reproduces its bytes.

// kind is how the values of a field are written in a document. The numbers are part of the format.
type kind uint8

const (
	kindRoot      kind = iota // no bytes
	kindInteger               // a number of the batch format, which no edge leads to
	kindDecimal               // -12.50
	kindTimestamp             // 2027-01-08T10:00:00.123; the parameter is the byte between date and time
	kindDigits                // 007
	kindLowerHex              // the parameter is the number of digits, at most 8
	kindUpperHex
	kindVarint
	kindFixed32
	kindFixed64
	kindNested // a varint length, then a document that starts at the field's child
	kindText   // the next string of the text
	// kindString is a reference to the field's distinct strings. The first is in the schema. A later one is the next
	// string of the text or, once the field has plainCount strings, a document that starts at the field's child.
	kindString
	kindCount
)

func (k kind) hasScale() bool { return k == kindDecimal || k == kindTimestamp || k == kindDigits }

func (k kind) hasParameter() bool {
	return k == kindTimestamp || k == kindLowerHex || k == kindUpperHex
}

func (k kind) hasChild() bool { return k == kindNested || k == kindString }

// The fields that every schema starts with.
const (
	fieldRecordCount = iota // 0 if the batch's records are opaque
	fieldRecordFlags
	fieldTimestamp
	fieldOffsetGap
	fieldHeaderIsNull
	fieldResidualMask // which of the batch header's residuals are not zero
	fieldFirstResidual
)

const (
	fieldProducer = fieldFirstResidual + residualCount + iota
	fieldKey
	fieldHeaderKey
	fieldOpaqueRecords
	fieldValue
	fieldFirstHeaderValue // selected by the header's key

	headerValueFieldCount = 12
	fixedFieldCount       = fieldFirstHeaderValue + headerValueFieldCount
)

func getFixedKind(index int) kind {
	switch {
	case index < fieldProducer:
		return kindInteger
	case index < fieldValue:
		return kindString
	}
	return kindRoot
}

// The bits of fieldRecordFlags. The number of headers is above them.
const (
	flagNullKey = 1 << iota
	flagNullValue
	flagOffsetGap
	recordFlagBits = iota
)

// Limits of the format.
const (
	maxFieldCount = 8192
	maxEdgeCount  = 64 // of one field
	maxDepth      = 12 // of nested documents
)

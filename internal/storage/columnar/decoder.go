package columnar

import (
	"fmt"

	"pacelog/internal/batch"
	"pacelog/internal/storage/blockzstd"
	"pacelog/internal/wire"
)

// shortBytes is the size up to which bytes are copied as one fixed-size array, which needs no call.
const shortBytes = 32

type decodedEdge struct {
	short   [shortBytes]byte // the start of literal
	literal []byte
	target  *decodedField // nil at the end of a document
}

type decodedField struct {
	kind      kind
	parameter uint8
	format    numberFormat
	edges     []decodedEdge
	values    column

	leadingCount int // visits that take the first edge before choices starts
	choices      column
	scales       column
	child        *decodedField
	strings      [][]byte
	plainCount   int
	prefix       lengthPrefix
}

// decoder rebuilds batches. Its write methods take a position in output, and return the position after what they
// wrote. They may overwrite bytes beyond that. Each compares with limit first, and returns fail() on any inconsistency.
type decoder struct {
	columnDecoder
	fields    []decodedField
	edges     []decodedEdge
	text      wire.Reader
	predictor headerPredictor

	output     []byte
	limit      int // above the raw size, because content may lie behind length prefixes that will shrink
	context    int
	depth      int
	edgeBudget int // edges need not produce output, so limit alone does not end a cycle

	textBuffer   []byte
	stringBuffer []byte // the strings that were written as documents
}

// reset drops the references to input and output, and returns the number of elements whose capacity remains.
func (d *decoder) reset() int {
	clear(d.edges)
	capacity := cap(d.arena) + 8*cap(d.edges)
	for index := range d.fields {
		field := &d.fields[index]
		clear(field.strings)
		*field = decodedField{strings: field.strings[:0]}
	}
	for index := range d.fields[:cap(d.fields)] {
		capacity += cap(d.fields[:index+1][index].strings)
	}
	d.fields, d.edges, d.arena, d.stringBuffer = d.fields[:0], d.edges[:0], d.arena[:0], d.stringBuffer[:0]
	d.text, d.output, d.lastCount, d.depth = wire.Reader{}, nil, 0, 0
	d.predictor.reset()
	return capacity
}

// fail returns a position at which every further write fails too.
func (d *decoder) fail() int {
	d.hasFailed = true
	return d.limit + 1
}

// decode fills output except for its last SlackBytes.
func (d *decoder) decode(output, body []byte) (err error) {
	rawBytes := len(output) - SlackBytes
	d.output, d.limit = output, rawBytes+SlackBytes/3
	d.valueBudget, d.edgeBudget = getValueLimit(rawBytes), getValueLimit(rawBytes)
	sections := wire.Reader{Buffer: body}
	d.setInput(sections.GetBytes())
	textBytes := sections.GetUint()
	if sections.Err != nil || textBytes > uint64(getValueLimit(rawBytes)) {
		return fmt.Errorf("%w: invalid section sizes", ErrMalformed)
	}
	text := sections.Buffer
	if textBytes > 0 {
		if d.textBuffer, err = blockzstd.AppendDecompressed(d.textBuffer[:0], text, int(textBytes)); err != nil {
			return fmt.Errorf("%w: text: %w", ErrMalformed, err)
		}
		text = d.textBuffer
	}
	schemaStart := d.readCount(len(text))
	d.text.Buffer, d.contextCount = text[:schemaStart:len(text)], d.readCount(maxContextCount-1)+1
	if !d.readSchema(&wire.Reader{Buffer: text[schemaStart:]}) {
		return fmt.Errorf("%w: invalid schema", ErrMalformed)
	}
	for index := 0; index < len(d.fields) && !d.hasFailed; index++ {
		d.readColumns(&d.fields[index])
	}
	if d.hasFailed {
		return fmt.Errorf("%w: invalid column", ErrMalformed)
	}
	position := 0
	for position+batch.HeaderBytes <= rawBytes {
		position = d.writeBatch(position)
	}
	if d.hasFailed || d.text.Err != nil || position != rawBytes {
		return fmt.Errorf("%w: columns do not form batches of %d bytes", ErrMalformed, rawBytes)
	}
	return nil
}

func (d *decoder) readSchema(r *wire.Reader) bool {
	fieldCount := fixedFieldCount + r.GetCount()
	if fieldCount > maxFieldCount {
		return false
	}
	d.fields, d.edges = resize(d.fields, fieldCount), resize(d.edges, min(r.GetCount(), len(r.Buffer)/2))
	edges := d.edges
	for index := range d.fields {
		field := &d.fields[index]
		if field.kind = getFixedKind(index); index >= fixedFieldCount {
			field.kind = kind(r.GetByte())
		}
		if field.kind == kindInteger {
			continue
		}
		if field.kind.hasParameter() {
			field.parameter = r.GetByte()
		}
		if field.kind == kindString {
			field.strings = append(field.strings, takeString(r))
		}
		if field.kind.hasChild() {
			if field.child = d.readLink(r, index); field.child != nil {
				field.plainCount = int(r.GetByte())
			}
		}
		edgeCount := r.GetCount()
		if field.kind >= kindCount || edgeCount > len(edges) {
			return false
		}
		field.edges, edges = edges[:edgeCount], edges[edgeCount:]
		for edgeIndex := range field.edges {
			edge := &field.edges[edgeIndex]
			edge.target, edge.literal = d.readLink(r, index), r.GetBytes()
			copy(edge.short[:], edge.literal)
		}
	}
	return r.Err == nil
}

// readLink reads what putLink wrote for the field at index.
func (d *decoder) readLink(r *wire.Reader, index int) *decodedField {
	link := r.GetUint()
	if link == 0 {
		return nil
	}
	target := uint64(index) + decodeZigzag(link-1)
	if target < fixedFieldCount || target >= uint64(len(d.fields)) {
		r.Fail()
		return nil
	}
	return &d.fields[target]
}

func (d *decoder) readColumns(field *decodedField) {
	switch field.kind {
	case kindRoot, kindNested, kindText:
	case kindString:
		field.values = d.readReferences()
	default:
		field.format = readNumberFormat(&d.bitReader, field.kind)
		if field.values = d.readNumbers(); field.format.hasScaleColumn {
			field.scales = d.readNumbers()
		}
	}
	if len(field.edges) > 1 {
		field.leadingCount = d.readCount(d.edgeBudget)
		field.choices = d.readReferences()
	}
}

package columnar

import (
	"encoding/binary"
	"fmt"

	"pacelog/internal/storage/blockzstd"
	"pacelog/internal/wire"
)

// shortString is the first 16 bytes of a string, padded with zeros. It is compared without a call or a loop.
type shortString struct{ low, high uint64 }

func loadShortString(data []byte, position int) shortString {
	words := data[position : position+16 : position+16]
	return shortString{binary.LittleEndian.Uint64(words), binary.LittleEndian.Uint64(words[8:])}
}

func (s shortString) applyMask(mask shortString) shortString {
	return shortString{s.low & mask.low, s.high & mask.high}
}

// shortMasks selects the bytes of a string, by its length.
var shortMasks = func() (masks [17]shortString) {
	for length := range uint(len(masks)) {
		masks[length] = shortString{getMask(8 * length), getMask(8 * (max(length, 8) - 8))}
	}
	return masks
}()

type edge struct {
	literal     []byte // a part of the input
	target      *field // nil at the end of a document
	short, mask shortString
}

func newEdge(literal []byte, target *field) edge {
	if len(literal) == 0 {
		return edge{target: target}
	}
	mask := shortMasks[min(len(literal), 16)]
	return edge{literal, target, loadShortString(literal, 0).applyMask(mask), mask}
}

// mayMatch compares the first 16 bytes of the literal.
func (e *edge) mayMatch(input shortString) bool {
	return (input.low&e.mask.low^e.short.low)|(input.high&e.mask.high^e.short.high) == 0
}

// delimiter is how the encoder finds the end of a string. The decoder does not need it.
type delimiter uint8

const (
	delimitByEnd delimiter = iota // the remainder of the document
	delimitByQuote
	delimitByWord   // true, null, or a number that kindDecimal cannot reproduce
	delimitByLength // a protobuf string, whose length is kept as its first bytes
)

// fieldType is what the bytes of a value must look like.
type fieldType struct {
	kind      kind
	parameter uint8
	delimiter delimiter
}

// field is a node of the schema, with its columns.
type field struct {
	fieldIdentity
	edges      []edge
	likelyEdge int // tried first
	samples    []sample
	// The first leadingCount visits took the first edge. choices has the later ones.
	leadingCount   int
	leadingContext uint16 // of the last of them
	choices        []sample

	index       int
	child       *field
	stringCount int
	plainCount  int
	firstString span

	depth        int // of its document
	restEdge     int // the edge that takes the remainder of a document as one string, or -1
	failureCount int // of attempts to infer an edge
}

func (f *field) addSample(value uint64, context uint16, scale uint8) {
	f.samples = append(f.samples, sample{value, context, scale})
}

// encoder splits the batches raw into the columns of fields, and writes those.
type encoder struct {
	columnEncoder
	raw        []byte
	fields     []*field // beyond its length are fields for reuse
	edgeCount  int
	stepCount  int // edges followed
	itemCount  int // records and headers parsed
	text       wire.Writer
	dictionary dictionary
	inference  inference
	predictor  headerPredictor
	context    uint16

	records    []parsedRecord // of the current batch
	headers    []span         // their keys and values
	parts      []patternPart
	literals   []byte // of folded edges
	compressed []byte
	decoded    []byte
	padded     []byte // a copy of an input that lacks the capacity for inputPaddingBytes

	// These serve NewDraft.
	reservesHead bool
	headSlots    headSlots
	body         []byte
}

func newEncoder() *encoder { return &encoder{inference: newInference()} }

// reset drops the references to the input, and returns the number of samples whose capacity remains.
func (e *encoder) reset() (capacity int) {
	for _, used := range e.fields {
		clear(used.edges)
	}
	for _, pooled := range e.fields[:cap(e.fields)] {
		if pooled != nil {
			capacity += cap(pooled.samples) + cap(pooled.choices)
		}
	}
	e.raw, e.fields, e.text.Buffer, e.reservesHead = nil, e.fields[:0], e.text.Buffer[:0], false
	e.cursor, e.edgeCount, e.stepCount, e.itemCount, e.lastCount, e.valueCount = bitCursor{}, 0, 0, 0, 0, 0
	e.inference.reset()
	e.predictor.reset()
	return capacity
}

func (e *encoder) addField(valueType fieldType, depth int) *field {
	index := len(e.fields)
	if index < cap(e.fields) && e.fields[:index+1][index] != nil {
		e.fields = e.fields[:index+1]
	} else {
		e.fields = append(e.fields, new(field))
	}
	added := e.fields[index]
	*added = field{
		fieldIdentity: fieldIdentity{fieldType: valueType}, index: index, depth: depth, restEdge: -1,
		edges: added.edges[:0], samples: added.samples[:0], choices: added.choices[:0],
	}
	return added
}

// estimateEncodedBytes assumes that the text does not compress, and that each column's last difference is typical.
func (e *encoder) estimateEncodedBytes() int {
	bitCount := 0
	for _, current := range e.fields {
		if count := len(current.samples); count > 1 {
			bitCount += count * int(getWidth(encodeZigzag(current.samples[count-1].value-current.samples[count-2].value)))
		}
	}
	return len(e.text.Buffer) + bitCount/8
}

// appendBody appends the size of the columns, the columns, the size of the text (0 unless compressed) and the text.
func (e *encoder) appendBody(destination []byte, rawBytes int) ([]byte, error) {
	e.contextCount = min(max(e.fields[fieldKey].stringCount, 1), maxContextCount)
	e.putNumber(uint64(len(e.text.Buffer)))
	e.putNumber(uint64(e.contextCount - 1))
	e.foldConstants()
	e.writeSchema(&e.text)
	visitCount := 0
	for _, current := range e.fields {
		e.writeColumns(current)
		visitCount += current.leadingCount + len(current.choices)
	}
	if count, limit := max(e.valueCount, visitCount, len(e.text.Buffer)), getValueLimit(rawBytes); count > limit {
		return nil, fmt.Errorf("%w: it has %d values, limit %d", ErrUnsupported, count, limit)
	}
	output := wire.Writer{Buffer: destination}
	output.PutBytes(e.getBytes())
	var isSmaller bool
	if e.compressed, isSmaller = blockzstd.AppendCompressed(e.compressed[:0], e.text.Buffer); isSmaller {
		return append(binary.AppendUvarint(output.Buffer, uint64(len(e.text.Buffer))), e.compressed...), nil
	}
	return append(append(output.Buffer, 0), e.text.Buffer...), nil
}

func (f *field) isConstant() bool { return f != nil && f.stringCount == 1 && len(f.edges) == 1 }

// foldConstants moves each string that never changed into the literals of the edges that lead to it, which saves
// the decoder a step.
func (e *encoder) foldConstants() {
	e.literals = e.literals[:0]
	for _, source := range e.fields {
		for index := range source.edges {
			folded, start := &source.edges[index], len(e.literals)
			if source.isConstant() || !folded.target.isConstant() {
				continue
			}
			e.literals = append(e.literals, folded.literal...)
			for ; folded.target.isConstant(); folded.target = folded.target.edges[0].target {
				constant := folded.target.firstString
				e.literals = append(append(e.literals, e.raw[constant.start:constant.end]...), folded.target.edges[0].literal...)
			}
			folded.literal = e.literals[start:]
		}
	}
	keptCount := 0
	for index, current := range e.fields {
		if current.isConstant() {
			clear(current.edges)
			e.edgeCount--
			continue
		}
		e.fields[keptCount], e.fields[index], current.index = current, e.fields[keptCount], keptCount
		keptCount++
	}
	e.fields = e.fields[:keptCount]
}

func (e *encoder) writeSchema(w *wire.Writer) {
	w.PutCount(len(e.fields) - fixedFieldCount)
	w.PutCount(e.edgeCount)
	for index, current := range e.fields {
		if index >= fixedFieldCount {
			w.PutByte(byte(current.kind))
		}
		if current.kind == kindInteger {
			continue
		}
		if current.kind.hasParameter() {
			w.PutByte(current.parameter)
		}
		if current.kind == kindString {
			w.PutBytes(e.raw[current.firstString.start:current.firstString.end])
		}
		if current.kind.hasChild() {
			if putLink(w, current, current.child); current.child != nil {
				w.PutByte(byte(current.plainCount))
			}
		}
		w.PutCount(len(current.edges))
		for _, outgoing := range current.edges {
			putLink(w, current, outgoing.target)
			w.PutBytes(outgoing.literal)
		}
	}
}

// putLink writes 0 for no target, and otherwise its distance from source, which is usually 1.
func putLink(w *wire.Writer, source, target *field) {
	if target == nil {
		w.PutUint(0)
	} else {
		w.PutUint(encodeZigzag(uint64(target.index-source.index)) + 1)
	}
}

func (e *encoder) writeColumns(current *field) {
	if slot := e.findHeadSlot(current.index - fieldFirstResidual); slot >= 0 {
		e.headSlots[slot] = e.writeHeadSlot(current.samples)
		return
	}
	switch current.kind {
	case kindRoot, kindNested, kindText:
	case kindString:
		e.writeReferences(current.samples)
	default:
		format := normalizeNumbers(current.samples, current.kind, &e.values)
		format.write(&e.bitWriter, current.kind)
		if e.writeNumbers(current.samples); format.hasScaleColumn {
			for index := range current.samples {
				current.samples[index].value = uint64(current.samples[index].scale)
			}
			e.writeNumbers(current.samples)
		}
	}
	if len(current.edges) > 1 {
		e.putNumber(uint64(current.leadingCount))
		e.writeReferences(current.choices)
	}
}

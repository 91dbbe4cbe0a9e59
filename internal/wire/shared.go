package wire

import (
	"iter"
	"slices"
)

// MinSharedBytes is the smallest value that is shared. Copying a smaller one costs less than passing on a reference.
const MinSharedBytes = 256

// sharedValue belongs before Writer.Buffer[position].
type sharedValue struct {
	position int
	data     []byte
}

// PutImmutableBytes is PutBytes for a value that never changes. With SharesValues, a large one is not copied.
func (w *Writer) PutImmutableBytes(value []byte) {
	if !w.SharesValues || len(value) < MinSharedBytes {
		w.PutBytes(value)
		return
	}
	w.PutCount(len(value))
	w.ShareValue(value)
}

// ShareValue appends value without a length, and without copying it. It must not change until Reset.
func (w *Writer) ShareValue(value []byte) {
	w.shared, w.sharedBytes = append(w.shared, sharedValue{len(w.Buffer), value}), w.sharedBytes+len(value)
}

// GetSize returns the number of bytes written, with the shared values.
func (w *Writer) GetSize() int { return len(w.Buffer) + w.sharedBytes }

// Mark is a boundary between two values of a Writer. The zero Mark is its start.
type Mark struct{ position, sharedCount int }

// GetMark returns the end of what has been written.
func (w *Writer) GetMark() Mark { return Mark{len(w.Buffer), len(w.shared)} }

// PutRange appends the content of source from start to end. Values that source shares remain shared.
func (w *Writer) PutRange(source *Writer, start, end Mark) {
	for _, value := range source.shared[start.sharedCount:end.sharedCount] {
		w.Buffer, start.position = append(w.Buffer, source.Buffer[start.position:value.position]...), value.position
		w.ShareValue(value.data)
	}
	w.Buffer = append(w.Buffer, source.Buffer[start.position:end.position]...)
}

// GetParts yields slices whose concatenation is the content from start to end. They are valid until w changes.
func (w *Writer) GetParts(start, end Mark) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		position := start.position
		for _, value := range w.shared[start.sharedCount:end.sharedCount] {
			if !yield(w.Buffer[position:value.position]) || !yield(value.data) {
				return
			}
			position = value.position
		}
		yield(w.Buffer[position:end.position])
	}
}

// AppendParts appends GetParts of the whole content.
func (w *Writer) AppendParts(parts [][]byte) [][]byte {
	return slices.AppendSeq(parts, w.GetParts(Mark{}, w.GetMark()))
}

// Reset empties w, and keeps the capacity of Buffer.
func (w *Writer) Reset() {
	clear(w.shared)
	w.Buffer, w.shared, w.sharedBytes = w.Buffer[:0], w.shared[:0], 0
}

// Package wire encodes the integers and byte strings of peer messages and WAL records.
package wire

import (
	"encoding/binary"
	"errors"
)

// ErrMalformed reports input that ends early or holds an impossible length.
var ErrMalformed = errors.New("malformed encoding")

// Writer appends values to Buffer.
type Writer struct {
	Buffer []byte
	// Origin is the position of Buffer's first byte, for an owner that joins several buffers.
	Origin int
	// SharesValues lets PutImmutableBytes omit values from Buffer. The owner must then use the methods in shared.go.
	SharesValues bool

	shared      []sharedValue
	sharedBytes int
}

// GetPosition returns the position of the next byte.
func (w *Writer) GetPosition() int { return w.Origin + w.GetSize() }

// PutByte appends one byte.
func (w *Writer) PutByte(value byte) { w.Buffer = append(w.Buffer, value) }

// PutBool appends one byte, 0 or 1.
func (w *Writer) PutBool(value bool) {
	if value {
		w.PutByte(1)
	} else {
		w.PutByte(0)
	}
}

// PutUint appends an unsigned varint.
func (w *Writer) PutUint(value uint64) { w.Buffer = binary.AppendUvarint(w.Buffer, value) }

// PutInt appends a zigzag varint.
func (w *Writer) PutInt(value int64) { w.Buffer = binary.AppendVarint(w.Buffer, value) }

// PutCount appends the number of elements that follow.
func (w *Writer) PutCount(count int) { w.PutUint(uint64(count)) }

// PutBytes appends value with its length.
func (w *Writer) PutBytes(value []byte) {
	w.PutCount(len(value))
	w.Buffer = append(w.Buffer, value...)
}

// PutString appends value with its length.
func (w *Writer) PutString(value string) {
	w.PutCount(len(value))
	w.Buffer = append(w.Buffer, value...)
}

// Reader consumes values from Buffer. After the first error, Buffer is empty and reads return zero.
type Reader struct {
	Buffer []byte
	Err    error
}

// Fail marks the input as malformed.
func (r *Reader) Fail() { r.Buffer, r.Err = nil, ErrMalformed }

// GetByte reads one byte.
func (r *Reader) GetByte() byte {
	if len(r.Buffer) == 0 {
		r.Fail()
		return 0
	}
	value := r.Buffer[0]
	r.Buffer = r.Buffer[1:]
	return value
}

// GetBool reads one byte.
func (r *Reader) GetBool() bool { return r.GetByte() != 0 }

// GetUint reads an unsigned varint.
func (r *Reader) GetUint() uint64 {
	value, size := binary.Uvarint(r.Buffer)
	if size <= 0 {
		r.Fail()
		return 0
	}
	r.Buffer = r.Buffer[size:]
	return value
}

// GetInt reads a zigzag varint.
func (r *Reader) GetInt() int64 {
	value := r.GetUint()
	return int64(value>>1) ^ -int64(value&1)
}

// GetCount reads a number of elements. Each takes at least one byte, which bounds allocations.
func (r *Reader) GetCount() int {
	count := r.GetUint()
	if count > uint64(len(r.Buffer)) {
		r.Fail()
		return 0
	}
	return int(count)
}

// GetBytes reads a byte string. The result aliases Buffer.
func (r *Reader) GetBytes() []byte {
	size := r.GetCount()
	value := r.Buffer[:size:size]
	r.Buffer = r.Buffer[size:]
	return value
}

// GetString reads a string.
func (r *Reader) GetString() string { return string(r.GetBytes()) }

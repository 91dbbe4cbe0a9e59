// Package buffers allocates memory that its caller overwrites at once.
package buffers

import (
	"strings"
	"unsafe"
)

// minUninitializedBytes is the size from which clearing a buffer takes longer than allocating it.
const minUninitializedBytes = 16 << 10

// NewUninitialized returns size bytes with arbitrary content, which may be earlier records of any topic. The caller
// must overwrite every byte that it passes on. Clearing took an eighth of the time of a replay; see journal/large-batches.md.
func NewUninitialized(size int) []byte {
	if size < minUninitializedBytes {
		return make([]byte, size)
	}
	// A Builder is the standard library's way to allocate without clearing. Its string is not used as one.
	var builder strings.Builder
	builder.Grow(size)
	builder.WriteByte(0)
	return unsafe.Slice(unsafe.StringData(builder.String()), size)
}

// Grow is slices.Grow, except that the added capacity is as from NewUninitialized.
func Grow(data []byte, byteCount int) []byte {
	if cap(data)-len(data) >= byteCount {
		return data
	}
	grown := NewUninitialized(max(len(data)+byteCount, cap(data)+cap(data)/4))
	return grown[:copy(grown, data)]
}

package columnar

import (
	"encoding/binary"
	"math/bits"
	"slices"
)

const (
	// maxNarrowBits is the most that one 64-bit load or store transfers at any bit position.
	maxNarrowBits = 56
	// bitPaddingBytes on each side of a bitReader's input let it load whole words without a test for the ends.
	bitPaddingBytes = 24
)

func getMask(width uint) uint64 { return 1<<width - 1 }

func getWidth(value uint64) uint { return uint(bits.Len64(value)) }

func encodeZigzag(value uint64) uint64 { return value<<1 ^ uint64(int64(value)>>63) }

func decodeZigzag(value uint64) uint64 { return value>>1 ^ -(value & 1) }

// bitCursor is the position of a bitWriter. Loops copy it, so that it stays in registers.
type bitCursor struct {
	byteIndex   uint
	pending     uint64 // the bits of the byte at byteIndex
	pendingBits uint
}

// put requires that value has at most width bits, and width is at most maxNarrowBits.
func (c bitCursor) put(buffer []byte, value uint64, width uint) bitCursor {
	pending, total := c.pending|value<<(c.pendingBits&7), c.pendingBits+width
	binary.LittleEndian.PutUint64(buffer[c.byteIndex:c.byteIndex+8:c.byteIndex+8], pending)
	return bitCursor{c.byteIndex + total>>3, pending >> (total & 56), total & 7}
}

// bitWriter writes bit fields, least significant bit first.
type bitWriter struct {
	buffer []byte
	cursor bitCursor
}

// reserve provides the buffer for byteCount more bytes.
func (w *bitWriter) reserve(byteCount int) {
	if missing := int(w.cursor.byteIndex) + byteCount + 16 - len(w.buffer); missing > 0 {
		w.buffer = slices.Grow(w.buffer, missing)
		w.buffer = w.buffer[:cap(w.buffer)]
	}
}

func (w *bitWriter) putBits(value uint64, width uint) {
	w.reserve(8)
	if width > maxNarrowBits {
		w.cursor = w.cursor.put(w.buffer, value&getMask(32), 32)
		value, width = value>>32, width-32
	}
	w.cursor = w.cursor.put(w.buffer, value&getMask(width), width)
}

// putGamma writes the Elias gamma code of value+1, for a value below 65,535.
func (w *bitWriter) putGamma(value uint64) {
	width := getWidth(value+1) - 1
	w.putBits(((value+1)<<1|1)<<width, 2*width+1)
}

// putNumber writes the width of value, and then its bits below the highest.
func (w *bitWriter) putNumber(value uint64) {
	width := getWidth(value)
	w.putGamma(uint64(width))
	w.putBits(value, max(width, 1)-1)
}

func (w *bitWriter) getPosition() uint { return 8*w.cursor.byteIndex + w.cursor.pendingBits }

// patchBits sets a field that was written as zeros at position.
func (w *bitWriter) patchBits(position uint, value uint64) {
	word := w.buffer[position>>3:]
	binary.LittleEndian.PutUint64(word, binary.LittleEndian.Uint64(word)|value<<(position&7))
	w.cursor.pending = uint64(w.buffer[w.cursor.byteIndex])
}

func (w *bitWriter) getBytes() []byte { return w.buffer[:(w.getPosition()+7)/8] }

// bitReader reads what a bitWriter wrote. A read beyond the end returns zero and sets hasFailed.
type bitReader struct {
	padded        []byte
	position, end uint // in bits
	hasFailed     bool
}

func (r *bitReader) setInput(data []byte) {
	r.padded = resize(r.padded, len(data)+2*bitPaddingBytes)
	clear(r.padded[bitPaddingBytes+copy(r.padded[bitPaddingBytes:], data):])
	r.position, r.end, r.hasFailed = 8*bitPaddingBytes, 8*uint(bitPaddingBytes+len(data)), false
}

// loadNarrow returns at least maxNarrowBits bits from position.
func loadNarrow(data []byte, position uint) uint64 {
	return binary.LittleEndian.Uint64(data[position>>3:position>>3+8:position>>3+8]) >> (position & 7)
}

func loadWide(data []byte, position uint) uint64 {
	return loadNarrow(data, position)&(1<<32-1) | loadNarrow(data, position+32)<<32
}

// skipBits reports whether bitCount bits were present.
func (r *bitReader) skipBits(bitCount uint) bool {
	if r.hasFailed = r.hasFailed || bitCount > r.end-r.position; !r.hasFailed {
		r.position += bitCount
	}
	return !r.hasFailed
}

func (r *bitReader) readBits(width uint) uint64 {
	if !r.skipBits(width) {
		return 0
	}
	return loadWide(r.padded, r.position-width) & getMask(width)
}

func (r *bitReader) readGamma() uint64 {
	width := uint(bits.TrailingZeros16(uint16(loadNarrow(r.padded, r.position))))
	return (r.readBits(2*width+1)>>(width+1) | 1<<width) - 1
}

func (r *bitReader) readNumber() uint64 {
	width := uint(r.readGamma())
	if width == 0 {
		return 0
	}
	return r.readBits(width-1) | 1<<(width-1)
}

// readCount reads a number, and fails if it exceeds limit.
func (r *bitReader) readCount(limit int) int {
	count := r.readNumber()
	if r.hasFailed = r.hasFailed || count > uint64(limit); r.hasFailed {
		return 0
	}
	return int(count)
}

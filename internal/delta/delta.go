// Package delta compresses a small input as its difference from a dictionary of similar inputs. It is several times
// faster than general codecs, so that the event loop can decode it; see journal/leader-compression.md.
//
// An encoding is a checksum of the input (4 bytes), its head, and its body. The head is the first 16 bytes, as four
// big-endian words that are each XORed with the dictionary's and stored as a varint. It is separate so that the body
// can be encoded before a batch has its offset.
//
// The body is the sizes of the next two parts (varints), the operations, the plain literals, and the numeric literals
// at two per byte. Each operation appends a literal and then a part of the dictionary. It is a little-endian 16-bit word:
//
//	bit 0       the literal is numeric
//	bits 1-5    the length of the literal
//	bits 6-11   the length of the match
//	bits 12-15  maxShift + the match's position - (the end of the previous match + the length of the literal),
//	            or absoluteShift if the next word is the position
package delta

import (
	"encoding/binary"
	"errors"
	"math/bits"
	"sync"

	"github.com/zeebo/xxh3"
)

const (
	// MaxRawBytes is the largest input. It bounds the time of one call.
	MaxRawBytes = 32 << 10
	// MaxDictionaryBytes is the largest content of a Dictionary.
	MaxDictionaryBytes = 8 << 10

	checksumBytes   = 4
	headBytes       = 16
	maxLiteralBytes = 31
	maxMatchBytes   = 63
	maxShift        = 7
	absoluteShift   = 15

	// The 16 characters from firstNumeric on are numeric: "-./0123456789:;<".
	firstNumeric = '-'
	eachByte     = 0x0101010101010101

	// paddingBytes follow every buffer, because loads and copies have fixed sizes.
	paddingBytes = 64
	bufferBytes  = 1<<16 + paddingBytes
)

// ErrMalformed reports an encoding that was not made with the given dictionary.
var ErrMalformed = errors.New("malformed delta encoding")

// Dictionary is immutable. Encodings need its content and nothing else.
type Dictionary struct {
	padded []byte
}

// NewDictionary copies the first MaxDictionaryBytes of content.
func NewDictionary(content []byte) *Dictionary {
	content = content[:min(len(content), MaxDictionaryBytes)]
	padded := make([]byte, len(content)+paddingBytes)
	copy(padded, content)
	return &Dictionary{padded}
}

// GetContent returns the bytes that NewDictionary copied.
func (d *Dictionary) GetContent() []byte { return d.padded[:len(d.padded)-paddingBytes] }

// buffer can be indexed by any uint16 without a bounds check.
type buffer [bufferBytes]byte

func (b *buffer) getWindow(position int) *[paddingBytes]byte {
	return (*[paddingBytes]byte)(b[uint16(position):])
}

func (b *buffer) loadWord(position int) uint64 {
	return binary.LittleEndian.Uint64(b.getWindow(position)[:])
}

func loadWord(data []byte, position int) uint64 {
	return binary.LittleEndian.Uint64(data[position : position+8])
}

// copyLiteral copies more than maxLiteralBytes, in parts that the compiler moves without a call.
func copyLiteral(target, source *[paddingBytes]byte) {
	*(*[16]byte)(target[:]) = *(*[16]byte)(source[:])
	*(*[16]byte)(target[16:]) = *(*[16]byte)(source[16:])
}

// copyMatch copies at least byteCount, which is at most maxMatchBytes.
func copyMatch(target, source *[paddingBytes]byte, byteCount int) {
	copyLiteral(target, source)
	if byteCount > 32 {
		*(*[32]byte)(target[32:]) = *(*[32]byte)(source[32:])
	}
}

// countNumeric returns how many of the first bytes of word are numeric.
func countNumeric(word uint64) int {
	return bits.TrailingZeros64((word-firstNumeric*eachByte)&(0xf0*eachByte)) / 8
}

// computeChecksum is not a CRC-32C, because batches embed that of their own content, and the two could cancel.
func computeChecksum(raw []byte, bodyHash uint64) uint32 {
	return uint32(xxh3.Hash(raw[:headBytes]) ^ bodyHash)
}

func hashBody(raw []byte) uint64 { return xxh3.Hash(raw[headBytes:]) }

// Pooled buffers hold bytes of earlier inputs, from any topic. No result may depend on those.
var (
	encoderPool = sync.Pool{New: func() any { return new(encoder) }}
	decoderPool = sync.Pool{New: func() any { return new(decoder) }}
)

package delta

import (
	"encoding/binary"
	"math/bits"
	"slices"
)

const (
	// hashedBytes is the shortest match that is found anywhere in the dictionary.
	hashedBytes = 6
	// minMatchBytes is the shortest match at the predicted position.
	minMatchBytes = 3
	// minResumeBytes is the shortest match after a replaced number.
	minResumeBytes = 4
	hashMultiplier = 0x9e3779b97f4a7c15
)

// index finds matches in a dictionary.
type index struct {
	dictionary *Dictionary
	positions  []uint16 // by hash; the first of several
	hashShift  uint8
}

func newIndex(content []byte) *index {
	dictionary := NewDictionary(content)
	size := len(dictionary.GetContent())
	hashBits := bits.Len(uint(size) | 1)
	x := &index{dictionary, make([]uint16, 1<<hashBits), uint8(64 - hashBits)}
	for position := size - hashedBytes; position >= 0; position-- {
		x.positions[x.hashWord(loadWord(dictionary.padded, position))] = uint16(position)
	}
	return x
}

func (x *index) hashWord(word uint64) uint64 {
	return word << (64 - 8*hashedBytes) * hashMultiplier >> (x.hashShift & 63)
}

func haveEqualPrefix(a, b uint64, byteCount int) bool { return (a^b)<<(64-8*byteCount) == 0 }

type encoder struct {
	input          buffer
	literals       [2]buffer // plain and numeric
	literalBytes   [2]int
	operations     buffer
	operationBytes int
	verifier       decoder
}

// match is a position in the input and one in the dictionary from which both have the same bytes.
type match struct{ start, position int }

func (e *encoder) findOperations(x *index, raw []byte) {
	clear(e.input.getWindow(copy(e.input[:], raw))[:])
	e.literalBytes, e.operationBytes = [2]int{}, 0
	padded := x.dictionary.padded
	// The previous match ended at done in the input, and at expected in the dictionary.
	for done, expected := headBytes, headBytes; done < len(raw); {
		// Most differences are one number in place of another, which needs no search.
		found, kind := match{skipNumeric(e.input[:], done), skipNumeric(padded, expected)}, 1
		if !haveEqualPrefix(e.input.loadWord(found.start), loadWord(padded, found.position), minResumeBytes) ||
			found.start+minResumeBytes > len(raw) || found.position+minResumeBytes+paddingBytes > len(padded) {
			numericEnd := found.start
			if found = e.searchMatch(x, done, expected, len(raw)); found.start > numericEnd {
				kind = 0
			}
		}
		limit, matchBytes := min(len(raw)-found.start, len(padded)-paddingBytes-found.position), 0
		for count := 16; count == 16 && matchBytes < limit; matchBytes += count {
			count = countEqual(e.input.getWindow(found.start+matchBytes), padded[found.position+matchBytes:])
		}
		matchBytes = min(matchBytes, limit)
		e.addOperations(done, kind, expected, found, matchBytes)
		done, expected = found.start+matchBytes, found.position+matchBytes
	}
}

func skipNumeric(padded []byte, position int) int {
	for count := 8; count == 8; position += count {
		count = countNumeric(loadWord(padded, position))
	}
	return position
}

// countEqual returns the length of the common prefix, up to 16, without a branch.
func countEqual(a *[paddingBytes]byte, b []byte) int {
	low := bits.TrailingZeros64(binary.LittleEndian.Uint64(a[:])^binary.LittleEndian.Uint64(b)) >> 3
	high := bits.TrailingZeros64(binary.LittleEndian.Uint64(a[8:])^binary.LittleEndian.Uint64(b[8:16])) >> 3
	return low + high&-(low>>3)
}

// searchMatch returns the first match from done on, or an empty one at size.
func (e *encoder) searchMatch(x *index, done, expected, size int) match {
	padded := x.dictionary.padded
	lastPosition := len(padded) - paddingBytes - minMatchBytes
	// The step grows in a long literal, which is probably incompressible.
	for start := done; start+minMatchBytes <= size; start += 1 + (start-done)>>5 {
		word, position := e.input.loadWord(start), expected+start-done
		if position > lastPosition || !haveEqualPrefix(word, loadWord(padded, position), minMatchBytes) {
			position = int(x.positions[x.hashWord(word)])
			if position > lastPosition || !haveEqualPrefix(word, loadWord(padded, position), hashedBytes) {
				continue
			}
		}
		for start > done && position > 0 && e.input[start-1] == padded[position-1] {
			start, position = start-1, position-1
		}
		return match{start, position}
	}
	return match{start: size}
}

// addOperations encodes the input from done through the end of a match.
func (e *encoder) addOperations(done, kind, expected int, found match, matchBytes int) {
	for done < found.start || matchBytes > 0 {
		literalPart, matchPart, position := found.start-done, min(matchBytes, maxMatchBytes), found.position
		if literalPart > maxLiteralBytes {
			literalPart, matchPart, position = maxLiteralBytes, 0, min(expected+maxLiteralBytes, position)
		}
		copyLiteral(e.literals[kind&1].getWindow(e.literalBytes[kind&1]), e.input.getWindow(done))
		e.literalBytes[kind&1] += literalPart
		shift, wordBytes := position-expected-literalPart+maxShift, 2
		if uint(shift) >= absoluteShift {
			shift, wordBytes = absoluteShift, 4
		}
		words := kind | literalPart<<1 | matchPart<<6 | shift<<12 | position<<16
		binary.LittleEndian.PutUint32(e.operations.getWindow(e.operationBytes)[:], uint32(words))
		e.operationBytes += wordBytes
		done, expected = done+literalPart, position+matchPart
		found.position, matchBytes = found.position+matchPart, matchBytes-matchPart
	}
}

// buildBody returns the body after maxPrefixBytes of free space, or nil if it is longer than maxBytes.
func (e *encoder) buildBody(maxBytes int) []byte {
	header := make([]byte, maxPrefixBytes, 2*maxPrefixBytes)
	header = binary.AppendUvarint(header, uint64(e.operationBytes))
	header = binary.AppendUvarint(header, uint64(e.literalBytes[0]))
	operations, plain, packed := e.operations[:e.operationBytes], e.literals[0][:e.literalBytes[0]], e.packNumeric()
	if len(header)+len(operations)+len(plain)+len(packed) > maxPrefixBytes+maxBytes {
		return nil
	}
	return slices.Concat(header, operations, plain, packed)
}

// packNumeric overwrites the numeric literals with their packed form, and returns that.
func (e *encoder) packNumeric() []byte {
	numeric, count := &e.literals[1], e.literalBytes[1]
	numeric[count] = firstNumeric // completes the last byte
	for position := 0; position < count; position += 8 {
		word := (numeric.loadWord(position) - firstNumeric*eachByte) & (0x0f * eachByte)
		word = (word | word>>4) & 0x00ff00ff00ff00ff
		word = (word | word>>8) & 0x0000ffff0000ffff
		binary.LittleEndian.PutUint32(numeric.getWindow(position / 2)[:], uint32(word|word>>16))
	}
	return numeric[:(count+1)/2]
}

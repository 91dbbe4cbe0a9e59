package delta

import (
	"bytes"
	"encoding/binary"

	"pacelog/internal/wire"
)

type decoder struct {
	literals buffer // the plain ones, then the numeric ones
	output   buffer
}

// Decode returns the input of encoded in a new allocation.
func (d *Dictionary) Decode(encoded []byte) ([]byte, error) {
	if len(encoded) < checksumBytes {
		return nil, ErrMalformed
	}
	state := decoderPool.Get().(*decoder)
	defer decoderPool.Put(state)
	r := wire.Reader{Buffer: encoded[checksumBytes:]}
	var head [headBytes]byte
	for position := 0; position < headBytes; position += 4 {
		binary.BigEndian.PutUint32(head[position:], uint32(r.GetUint())^binary.BigEndian.Uint32(d.padded[position:]))
	}
	raw := state.decodeBody(d, r.Buffer)
	if copy(raw, head[:]) < headBytes || computeChecksum(raw, hashBody(raw)) != binary.LittleEndian.Uint32(encoded) {
		return nil, ErrMalformed
	}
	return bytes.Clone(raw), nil
}

// decodeBody returns a part of d.output whose head is undefined, or nil if body is malformed.
func (d *decoder) decodeBody(dictionary *Dictionary, body []byte) []byte {
	r := wire.Reader{Buffer: body}
	operationBytes, plainBytes := r.GetCount(), r.GetCount()
	if r.Err != nil || len(body) > MaxRawBytes || operationBytes+plainBytes > len(r.Buffer) {
		return nil
	}
	copy(d.literals[:plainBytes], r.Buffer[operationBytes:])
	packed := r.Buffer[operationBytes+plainBytes:]
	d.unpackNumeric(plainBytes, packed)
	raw, ends := d.runOperations(dictionary, r.Buffer[:operationBytes], [2]int{0, plainBytes})
	// These ends prove that every literal came from body.
	if ends[0] != plainBytes || (ends[1]-plainBytes+1)/2 != len(packed) {
		return nil
	}
	return raw
}

func (d *decoder) unpackNumeric(start int, packed []byte) {
	copy(d.output[:], packed) // for its padding
	for position := 0; position < len(packed); position += 4 {
		word := d.output.loadWord(position) & 0xffffffff
		word = (word | word<<16) & 0x0000ffff0000ffff
		word = (word | word<<8) & 0x00ff00ff00ff00ff
		word = (word | word<<4) & (0x0f * eachByte)
		binary.LittleEndian.PutUint64(d.literals.getWindow(start + 2*position)[:], word+firstNumeric*eachByte)
	}
}

// runOperations returns nil for an invalid operation. cursors are the positions of the next plain and numeric literal.
func (d *decoder) runOperations(dictionary *Dictionary, operations []byte, cursors [2]int) (raw []byte, ends [2]int) {
	size, position, padded := headBytes, headBytes, dictionary.padded
	for next := 0; next+1 < len(operations); next += 2 {
		operation := int(operations[next]) | int(operations[next+1])<<8
		kind, literalBytes, matchBytes, shift := operation&1, operation>>1&maxLiteralBytes, operation>>6&maxMatchBytes, operation>>12
		position += literalBytes + shift - maxShift
		if shift == absoluteShift {
			if next += 2; next+1 >= len(operations) {
				return nil, cursors
			}
			position = int(binary.LittleEndian.Uint16(operations[next:]))
		}
		if position < 0 || position+matchBytes+paddingBytes > len(padded) || size+literalBytes+matchBytes > MaxRawBytes {
			return nil, cursors
		}
		copyLiteral(d.output.getWindow(size), d.literals.getWindow(cursors[kind]))
		copyMatch(d.output.getWindow(size+literalBytes), (*[paddingBytes]byte)(padded[position:position+paddingBytes]), matchBytes)
		cursors[kind] += literalBytes
		size += literalBytes + matchBytes
		position += matchBytes
	}
	return d.output[:size], cursors
}

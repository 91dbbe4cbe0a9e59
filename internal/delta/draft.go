package delta

import (
	"bytes"
	"encoding/binary"
)

// maxPrefixBytes is the most that precedes the body.
const maxPrefixBytes = checksumBytes + headBytes/4*binary.MaxVarintLen32

// Draft is the encoded body of one input. It may be used once. The zero Draft fits no input.
type Draft struct {
	index    *index
	bodyHash uint64
	buffer   []byte // as from buildBody
}

// encodeBody takes between headBytes and MaxRawBytes. It decodes its result and compares that with raw, so a defect of
// the codec costs only compression.
func (x *index) encodeBody(raw []byte, maxBytes int) Draft {
	e := encoderPool.Get().(*encoder)
	defer encoderPool.Put(e)
	e.findOperations(x, raw)
	draft := Draft{x, hashBody(raw), e.buildBody(maxBytes)}
	if draft.buffer != nil {
		decoded := e.verifier.decodeBody(x.dictionary, draft.buffer[maxPrefixBytes:])
		if decoded == nil || !bytes.Equal(decoded[headBytes:], raw[headBytes:]) {
			draft.buffer = nil
		}
	}
	return draft
}

// addHead returns the encoding of raw, or nil if its body did not shrink.
func (d Draft) addHead(raw []byte) []byte {
	if d.buffer == nil {
		return nil
	}
	prefix := binary.LittleEndian.AppendUint32(make([]byte, 0, maxPrefixBytes), computeChecksum(raw, d.bodyHash))
	for position := 0; position < headBytes; position += 4 {
		word := binary.BigEndian.Uint32(raw[position:]) ^ binary.BigEndian.Uint32(d.index.dictionary.padded[position:])
		prefix = binary.AppendUvarint(prefix, uint64(word))
	}
	encoded := d.buffer[maxPrefixBytes-len(prefix):]
	copy(encoded, prefix)
	return encoded
}

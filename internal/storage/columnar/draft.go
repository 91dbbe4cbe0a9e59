package columnar

import (
	"encoding/binary"
	"slices"

	"github.com/zeebo/xxh3"

	"pacelog/internal/batch"
)

// headResiduals are the numbers that a leader sets when it proposes a batch. A draft stores each in a slot of 64 bits.
var headResiduals = [...]int{residualBaseOffset, residualLeaderEpoch}

// headSlots holds the position of each of headResiduals in an encoding, in bits.
type headSlots [len(headResiduals)]uint

// Draft is the verified encoding of one batch whose base offset and leader epoch may still change. The zero Draft
// fits no batch.
type Draft struct {
	body     []byte
	slots    headSlots
	bodyHash uint64 // of the batch without its base offset, length and leader epoch
}

// NewDraft does nearly all the work of AppendEncoded for one batch.
func NewDraft(data batch.Batch) (draft Draft, err error) {
	if len(data) < batch.HeaderBytes || data.GetSize() != len(data) {
		return Draft{}, ErrUnsupported
	}
	// The bytes after data may belong to another goroutine, so the encoder must not use them as its padding.
	err = useEncoder(data, func(e *encoder) error {
		e.reservesHead = true
		_, err := e.addBatches(slices.Clip(data), Limit{})
		if err == nil {
			e.body, err = e.appendBody(e.body[:0], len(data))
		}
		if err != nil {
			return err
		}
		_, sizeBytes := binary.Uvarint(e.body)
		for index, position := range e.headSlots {
			draft.slots[index] = 8*uint(sizeBytes) + position
		}
		draft.body, draft.bodyHash = slices.Clone(e.body), xxh3.Hash(data[magicPosition:])
		draft.slots.fillSlots(e.body, data)
		return e.verifyEncoding(e.body, data)
	})
	if err != nil {
		return Draft{}, err
	}
	return draft, nil
}

// GetEncodedBytes returns the size of the encoding that AppendEncoded appends, or 0 for the zero Draft.
func (d *Draft) GetEncodedBytes() int {
	if d.body == nil {
		return 0
	}
	return len(d.body) + checksumBytes
}

// AppendEncoded appends an encoding of data that AppendDecoded accepts. It returns nil if data differs from the
// drafted batch in more than its base offset and leader epoch.
func (d *Draft) AppendEncoded(destination []byte, data batch.Batch) []byte {
	if d.body == nil || len(data) < batch.HeaderBytes || data.GetSize() != len(data) || xxh3.Hash(data[magicPosition:]) != d.bodyHash {
		return nil
	}
	result := append(slices.Grow(destination, d.GetEncodedBytes()), d.body...)
	d.slots.fillSlots(result[len(destination):], data)
	return binary.LittleEndian.AppendUint64(result, xxh3.Hash(data))
}

// fillSlots requires that the slots of body are zero. Nothing precedes the batch, so each residual is the number itself.
func (s headSlots) fillSlots(body []byte, data batch.Batch) {
	var numbers headerNumbers
	numbers.parseHeader(data)
	for index, position := range s {
		for value := numbers[headResiduals[index]]; value != 0; value, position = value>>1, position+1 {
			body[position/8] |= byte(value&1) << (position % 8)
		}
	}
}

// writeHeadSlot writes a column of one number as a packed sequence of width 64, and returns the position of its bits.
func (e *columnEncoder) writeHeadSlot(samples []sample) uint {
	e.startColumn(samples)
	e.putBits(uint64(predictNothing), predictorBits)
	e.putNumber(0) // base
	e.putGamma(64)
	e.putNumber(0)  // multiplier - 1
	e.putBits(0, 2) // neither signed nor entropy-coded
	position := e.getPosition()
	e.putBits(0, 64)
	return position
}

// findHeadSlot returns the index of the slot for a residual of the batch header, or -1 if it has none.
func (e *encoder) findHeadSlot(residual int) int {
	if !e.reservesHead {
		return -1
	}
	return slices.Index(headResiduals[:], residual)
}

// Package largebatch encodes a batch that is worth a block of its own, once, for its leader. Messages, WALs and the segments
// of all replicas hold that encoding, and a follower verifies it by decoding it. See journal/large-batches.md.
//
// An encoding is the size of the batch as a varint, and then a result of columnar.AppendEncoded.
package largebatch

import (
	"encoding/binary"
	"runtime"
	"sync"
	"sync/atomic"

	"pacelog/internal/batch"
	"pacelog/internal/storage/blockzstd"
	"pacelog/internal/storage/columnar"
)

const (
	// MinBytes admits the full batches of a producer with batch.size=100000. Such a batch takes about a quarter more bytes
	// than in a block of several, and half the CPU time. Front ends may append up to 64 KiB on the loop.
	MinBytes = 88 << 10
	// minRatio bounds the memory of the encodings, which no budget counts, to a third of that of their batches.
	minRatio = 3
	// skippedBatchCount large batches stay raw after one that did not reach minRatio.
	skippedBatchCount = 32
	// maxDraftCount bounds the memory of the encoders, each of which takes about 3.5 times its batch.
	maxDraftCount = 8
)

// draftSlots bounds the encodings of all groups that run at once, so that about half of the processors remain for the event
// loop and the disk. The memory budget of appends bounds the callers that wait for a slot.
var draftSlots = make(chan struct{}, min((runtime.GOMAXPROCS(0)+1)/2, maxDraftCount))

// Draft is the encoding of a batch that has no offset yet. A nil Draft fits no batch.
type Draft struct {
	encoding columnar.Draft
	running  sync.WaitGroup
}

// Wait must follow StartDraft, before the draft is used or its batch is modified.
func (d *Draft) Wait() {
	if d != nil {
		d.running.Wait()
	}
}

// Encode returns the encoding of data, or nil if data differs from the drafted batch in more than its position.
func (d *Draft) Encode(data []byte) []byte {
	if d == nil {
		return nil
	}
	return d.encoding.AppendEncoded(binary.AppendUvarint(nil, uint64(len(data))), data)
}

// Drafter decides which batches of a group to encode. Any goroutine may use it. Its zero value is disabled.
type Drafter struct {
	isEnabled atomic.Bool
	skipCount atomic.Int32
}

// SetEnabled tells whether the replica expects to propose encodings.
func (c *Drafter) SetEnabled(isEnabled bool) {
	if c.isEnabled.Load() != isEnabled { // a store for each append would make all readers miss their cache
		c.isEnabled.Store(isEnabled)
	}
}

// StartDraft returns nil unless data is worth encoding. It blocks while all draftSlots are taken.
func (c *Drafter) StartDraft(data batch.Batch) *Draft {
	if len(data) < MinBytes || len(data) > columnar.MaxRawBytes || !c.isEnabled.Load() ||
		data.IsCompressed() || data.HasLogAppendTime() || blockzstd.IsHighEntropy(data) {
		return nil
	}
	if c.skipCount.Load() > 0 {
		c.skipCount.Add(-1)
		return nil
	}
	result := &Draft{}
	draftSlots <- struct{}{}
	result.running.Go(func() {
		defer func() { <-draftSlots }()
		// After an error the entry stays raw. Its flush then encodes it again, and reports a defect of the codec.
		if draft, err := columnar.NewDraft(data); err == nil && draft.GetEncodedBytes()*minRatio <= len(data) {
			result.encoding = draft
		} else {
			c.skipCount.Store(skippedBatchCount)
		}
	})
	return result
}

// Decode is the inverse of Draft.Encode. It verifies the checksum of its result.
func Decode(encoded []byte) ([]byte, error) {
	rawBytes, sizeBytes := binary.Uvarint(encoded)
	if sizeBytes <= 0 || rawBytes > columnar.MaxRawBytes {
		return nil, columnar.ErrMalformed
	}
	return columnar.AppendDecoded(nil, encoded[sizeBytes:], int(rawBytes))
}

// GetRawBytes returns the size of Decode's result, or at most columnar.MaxRawBytes for an invalid encoding.
func GetRawBytes(encoded []byte) int {
	rawBytes, _ := binary.Uvarint(encoded)
	return int(min(rawBytes, columnar.MaxRawBytes))
}

// GetPayload returns the part of an encoding that is the payload of a columnar block.
func GetPayload(encoded []byte) []byte {
	_, sizeBytes := binary.Uvarint(encoded)
	return encoded[sizeBytes:]
}

package raft

import (
	"encoding/binary"
	"runtime"
	"sync"
	"sync/atomic"

	"pacelog/internal/batch"
	"pacelog/internal/delta"
	"pacelog/internal/storage/blockzstd"
	"pacelog/internal/storage/columnar"
)

// A batch that fills a block by itself is encoded once, by the leader. Messages, WALs and the segments of all replicas
// hold that encoding. A follower verifies it by decoding it. See journal/large-batches.md.

const (
	// MinColumnarBytes is the size from which one batch takes at most 7% more bytes than in a block of several.
	MinColumnarBytes = 224 << 10
	// minColumnarRatio bounds the memory of the encodings, which no budget counts, to a third of that of their batches.
	minColumnarRatio = 3
	// columnarSkipCount large batches stay raw after one that did not reach minColumnarRatio.
	columnarSkipCount = 32
	// maxDraftCount bounds the memory of the encoders, each of which takes about 3.5 times its batch.
	maxDraftCount = 8
)

// draftSlots bounds the encodings of all groups that run at once, so that half of the processors remain for the event
// loop and the disk. The memory budget of appends bounds the callers that wait for a slot.
var draftSlots = make(chan struct{}, min(max(1, runtime.GOMAXPROCS(0)/2), maxDraftCount))

// Draft is the part of an entry's compression that precedes its proposal. The zero Draft fits no entry.
type Draft struct {
	delta    delta.Draft
	columnar *columnarDraft
}

type columnarDraft struct {
	columnar.Draft
	running sync.WaitGroup
}

// Wait must follow PrepareDraft, before the draft is used or its data is modified.
func (d Draft) Wait() {
	if d.columnar != nil {
		d.columnar.running.Wait()
	}
}

// columnarDrafter decides which batches of a group to encode. Any goroutine may use it.
type columnarDrafter struct {
	isAllowed atomic.Bool // only in the Leader role
	skipCount atomic.Int32
}

// AllowColumnar lets a leader encode large batches with storage/columnar until it steps down. That needs cluster
// version 5.
func (g *Group) AllowColumnar() {
	if !g.drafter.isAllowed.Load() {
		g.drafter.isAllowed.Store(true)
	}
}

// startDraft returns nil unless data is worth encoding. It blocks while all draftSlots are taken.
func (c *columnarDrafter) startDraft(data batch.Batch) *columnarDraft {
	if len(data) < MinColumnarBytes || len(data) > columnar.MaxRawBytes || !c.isAllowed.Load() ||
		data.IsCompressed() || data.HasLogAppendTime() || blockzstd.IsHighEntropy(data) {
		return nil
	}
	if c.skipCount.Load() > 0 {
		c.skipCount.Add(-1)
		return nil
	}
	result := &columnarDraft{}
	draftSlots <- struct{}{}
	result.running.Go(func() {
		defer func() { <-draftSlots }()
		// After an error the entry stays raw. Its flush then encodes it again, and reports a defect of the codec.
		if draft, err := columnar.NewDraft(data); err == nil && draft.GetEncodedBytes()*minColumnarRatio <= len(data) {
			result.Draft = draft
		} else {
			c.skipCount.Store(columnarSkipCount)
		}
	})
	return result
}

// encodeEntry returns the size of data as a varint and then its encoding, or nil if draft does not fit data.
func (c *columnarDrafter) encodeEntry(data []byte, draft *columnarDraft) []byte {
	if draft == nil || !c.isAllowed.Load() {
		return nil
	}
	return draft.AppendEncoded(binary.AppendUvarint(nil, uint64(len(data))), data)
}

// decodeColumnarEntry is the inverse of encodeEntry. It verifies the checksum of its result.
func decodeColumnarEntry(encoded []byte) ([]byte, error) {
	rawBytes, sizeBytes := binary.Uvarint(encoded)
	if sizeBytes <= 0 || rawBytes > columnar.MaxRawBytes {
		return nil, columnar.ErrMalformed
	}
	return columnar.AppendDecoded(nil, encoded[sizeBytes:], int(rawBytes))
}

// GetColumnar returns nil, or a verified result of columnar.AppendEncoded for Data.
func (e *Entry) GetColumnar() []byte {
	if !e.compressed.isColumnar {
		return nil
	}
	_, sizeBytes := binary.Uvarint(e.compressed.encoded)
	return e.compressed.encoded[sizeBytes:]
}

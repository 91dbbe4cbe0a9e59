package reuse

import (
	"bytes"
	"crypto/sha256"
	"hash"

	"pacelog/internal/batch"
	"pacelog/internal/storage/segment"
	"pacelog/internal/wire"
)

// summary identifies the records from a known offset to End, however they are divided into batches, blocks and files.
type summary struct {
	End             int64 `json:"end"`
	RecordCount     int64 `json:"record_count"`
	CompactionPoint int64 `json:"compaction_point"` // the highest of the blocks
	// At most one of these is set.
	Digest uint64 `json:"digest,string"` // the log's running digest at End, if no record was removed
	Hash   []byte `json:"hash"`          // the SHA-256 of the records
}

// matches reports that both are proven to describe the same records.
func (s *summary) matches(other *summary) bool {
	hasSameDigest := s.Digest != segment.UnknownDigest && s.Digest == other.Digest
	hasSameHash := len(s.Hash) > 0 && bytes.Equal(s.Hash, other.Hash)
	return s.End == other.End && (hasSameDigest || hasSameHash)
}

// summarizer computes a summary from contiguous blocks.
type summarizer interface {
	addBlock(block *segment.Block) (shouldContinue bool, err error)
	getSummary() summary
}

// digestChain summarizes uncompacted blocks from their headers.
type digestChain struct {
	offsets  segment.Range
	digest   uint64
	isBroken bool // the last digest does not follow from all earlier blocks
}

func newDigestChain(start int64) *digestChain {
	return &digestChain{offsets: segment.Range{Start: start, End: start}}
}

func (c *digestChain) addBlock(block *segment.Block) (bool, error) {
	before, after := block.GetDigests()
	c.isBroken = c.isBroken || after == segment.UnknownDigest || block.Start > c.offsets.Start && before != c.digest
	c.offsets.End, c.digest = block.End, after
	return true, nil
}

func (c *digestChain) getSummary() summary {
	result := summary{End: c.offsets.End, RecordCount: c.offsets.End - c.offsets.Start}
	if !c.isBroken {
		result.Digest = c.digest
	}
	return result
}

// recordHasher summarizes blocks by their records. It stops between a compacted and an uncompacted block, so that one
// compaction point suits the whole summary, and once it has more than maxRecordCount records.
type recordHasher struct {
	summary
	start, maxRecordCount int64
	hash                  hash.Hash
	offsets               offsetSetWriter
	raw                   []byte
	encoded               wire.Writer
}

func newRecordHasher(start, maxRecordCount int64) *recordHasher {
	return &recordHasher{summary: summary{End: start}, start: start, maxRecordCount: maxRecordCount, hash: sha256.New()}
}

func (h *recordHasher) addBlock(block *segment.Block) (_ bool, err error) {
	if h.End > h.start && (block.CompactionPoint == 0) != (h.CompactionPoint == 0) {
		return false, nil
	}
	h.CompactionPoint = max(h.CompactionPoint, block.CompactionPoint)
	if h.raw, err = block.AppendBatches(h.raw[:0]); err != nil {
		return false, err
	}
	err = h.addBatches(h.raw, block.Range)
	return h.RecordCount <= h.maxRecordCount, err
}

// addBatches skips the records outside bounds, which are stale copies in a batch that straddles two blocks.
func (h *recordHasher) addBatches(raw []byte, bounds segment.Range) error {
	h.End = bounds.End
	for contained := range batch.Split(raw) {
		if err := contained.VisitRecords(func(record *batch.Record) bool {
			if record.Offset >= bounds.Start && record.Offset < bounds.End {
				h.addRecord(contained, record)
			}
			return true
		}); err != nil {
			return err
		}
	}
	return nil
}

func (h *recordHasher) addRecord(container batch.Batch, record *batch.Record) {
	h.encoded.Buffer = h.encoded.Buffer[:0]
	h.encoded.PutInt(record.Offset)
	h.encoded.PutCount(len(record.Headers))
	container.EncodeRecordFields(&h.encoded, record)
	h.hash.Write(h.encoded.Buffer)
	h.offsets.addOffset(record.Offset)
	h.RecordCount++
}

func (h *recordHasher) getSummary() summary {
	result := h.summary
	result.Hash = h.hash.Sum(nil)
	return result
}

// getOffsets returns nil if there are too many.
func (h *recordHasher) getOffsets() *offsetSet {
	if h.RecordCount > h.maxRecordCount {
		return nil
	}
	return h.offsets.finishSet()
}

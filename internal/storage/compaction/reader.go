package compaction

import (
	"pacelog/internal/storage/segment"
	"pacelog/internal/storage/vfs"
)

const stepRawBytes = 4 << 20 // bounds the CPU time of a step over highly compressible data

// blockReader decompresses a store's blocks in order, one step's worth per call.
type blockReader struct {
	store  *segment.Store
	guard  *stepGuard
	offset int64 // of the next read
	raw    []byte
}

// getStepBytes returns the size of two blocks, which are slightly larger than their target.
func (r *blockReader) getStepBytes() int { return r.store.GetBlockBytes() * 5 / 2 }

// readBlocks calls visit for the next blocks below end, until it returns false, and advances r.offset.
func (r *blockReader) readBlocks(end int64, usage *vfs.Usage, visit func(*segment.Block, []byte) (bool, error)) error {
	var blocks []segment.Block
	var err error
	read := PendingRead{Offsets: segment.Range{Start: r.offset, End: end}, StoredBytes: r.getStepBytes()}
	if guardErr := r.guard.runRead(read, func() {
		var readUsage vfs.Usage
		blocks, readUsage, err = r.store.ReadBlocks(read.Offsets, read.StoredBytes)
		usage.Add(readUsage)
	}); guardErr != nil {
		return guardErr
	}
	shouldContinue := err == nil
	for index, rawBytes := 0, 0; shouldContinue && index < len(blocks) && rawBytes < stepRawBytes; index++ {
		block := &blocks[index]
		if r.raw, err = block.AppendBatches(r.raw[:0]); err != nil {
			return err
		}
		if shouldContinue, err = visit(block, r.raw); err != nil {
			return err
		}
		r.offset, rawBytes = block.End, rawBytes+block.RawBytes
	}
	return err
}

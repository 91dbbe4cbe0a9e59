package segment

import (
	"slices"

	"pacelog/internal/batch"
)

// Replicas may divide a compacted batch differently, so a block or an extent can start or end inside a batch. The
// records beyond that bound are stale copies: the adjacent block serves those offsets, and compaction visits only it.

// setMinOffset tells block, which overlaps v, where the block that precedes it in the store ends.
func (v *view) setMinOffset(block *Block) {
	if block.Start > v.extentStart || v.hasPredecessor {
		block.minOffset = max(block.Start, v.extentStart)
	}
}

// ClipBatches cuts the batches of data[start:] to bounds.
func ClipBatches(data []byte, start int, bounds Range) (_ []byte, err error) {
	for contained := range batch.Split(data[start:]) {
		if contained.GetBaseOffset() < bounds.Start || contained.GetNextOffset() > bounds.End {
			break
		}
		start += len(contained)
	}
	remaining := slices.Clone(data[start:])
	data = data[:start]
	for contained := range batch.Split(remaining) {
		if data, err = contained.AppendSlice(data, bounds.Start, bounds.End); err != nil {
			return nil, err
		}
	}
	return data, nil
}

// dropBatchesBelow removes the batches of data[start:] that end at or below offset. ClipBatches can produce some
// when it divides a compressed batch.
func dropBatchesBelow(data []byte, start int, offset int64) []byte {
	end := start
	for contained := range batch.Split(data[start:]) {
		if contained.GetNextOffset() > offset {
			break
		}
		end += len(contained)
	}
	return slices.Delete(data, start, end)
}

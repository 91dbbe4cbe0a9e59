package segment

import (
	"slices"

	"pacelog/internal/batch"
)

// RemoveBatches returns the blocks that replace the uncompacted block, without its batches below endOffset for which
// shouldRemove holds. endOffset is a batch boundary, and at most the log's compaction point.
func (o Options) RemoveBatches(block Block, endOffset int64, shouldRemove func(batch.Batch) bool) ([]Block, error) {
	raw, err := block.AppendBatches(nil)
	if err != nil {
		return nil, err
	}
	filtered := Block{Range: Range{block.Start, min(block.End, endOffset)}, AppendTime: block.AppendTime}
	filtered.CompactionPoint, raw = filtered.End, selectBatches(raw, filtered.Range)
	kept := slices.Concat(slices.DeleteFunc(slices.Collect(batch.Split(raw)), shouldRemove)...)
	if len(kept) == len(raw) {
		return []Block{block}, nil
	}
	o = o.applyDefaults()
	blocks := []Block{o.encodeBlock(filtered, kept, o.getBestCodec())}
	if block.End > endOffset {
		rest, err := block.trim(Range{endOffset, block.End})
		return append(blocks, rest), err
	}
	return blocks, nil
}

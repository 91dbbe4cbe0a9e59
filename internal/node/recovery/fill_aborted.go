package recovery

import (
	"errors"
	"slices"

	"pacelog/internal/aborted"
	"pacelog/internal/batch"
	"pacelog/internal/storage/segment"
)

// Below its purge point, a log no longer lists its aborted transactions, because compaction has removed their records.
// An older copy that fills a gap there may still have them, so its own markers decide which batches stay out.

// copyReader returns the first blocks of offsets from one copy, or an error that wraps errOffsetNotInCopy.
type copyReader func(offsets segment.Range, done func([]segment.Block, error))

// removeAborted calls done with blocks, which readCopy has returned, less the aborted batches below purgePoint. A
// transaction counts as aborted if the copy ends, or is compacted, before both its marker and purgePoint.
func removeAborted(options segment.Options, blocks []segment.Block, purgePoint int64, readCopy copyReader, done func([]segment.Block, error)) {
	first := slices.IndexFunc(blocks, func(block segment.Block) bool { return mayHoldAborted(block, purgePoint) })
	if first < 0 {
		done(blocks, nil)
		return
	}
	search := aborted.StartRebuild(aborted.Range{Start: blocks[first].Start, End: min(blocks[len(blocks)-1].End, purgePoint)}, purgePoint)
	var addBlocks func([]segment.Block, error)
	addBlocks = func(read []segment.Block, err error) {
		if errors.Is(err, errOffsetNotInCopy) {
			search.AbandonRebuild()
		} else if err != nil {
			done(nil, err)
			return
		}
		for _, block := range read {
			if err := addToRebuild(&search, block); err != nil {
				done(nil, err)
				return
			}
		}
		if offsets, isNeeded := search.GetNextRead(); isNeeded {
			readCopy(segment.Range(offsets), addBlocks)
		} else {
			done(filterBlocks(options, blocks, purgePoint, search.GetSet().Contains))
		}
	}
	addBlocks(blocks[first:], nil)
}

func mayHoldAborted(block segment.Block, purgePoint int64) bool {
	return block.Start < purgePoint && block.CompactionPoint == 0
}

func addToRebuild(search *aborted.Search, block segment.Block) error {
	if offsets, isNeeded := search.GetNextRead(); !isNeeded || block.End <= offsets.Start {
		return nil
	}
	if block.CompactionPoint > 0 { // Its markers may be purged or given up.
		search.MarkLoss()
	}
	raw, err := block.AppendBatches(nil)
	if err != nil {
		return err
	}
	return search.AddBatches([][]byte{raw}, block.End)
}

func filterBlocks(options segment.Options, blocks []segment.Block, purgePoint int64, isAborted func(batch.Batch) bool) (filtered []segment.Block, err error) {
	for _, block := range blocks {
		parts := []segment.Block{block}
		if mayHoldAborted(block, purgePoint) {
			if parts, err = options.RemoveBatches(block, purgePoint, isAborted); err != nil {
				return nil, err
			}
		}
		filtered = append(filtered, parts...)
	}
	return filtered, nil
}

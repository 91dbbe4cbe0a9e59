package compaction

import (
	"bytes"

	"pacelog/internal/aborted"
	"pacelog/internal/batch"
	"pacelog/internal/storage/segment"
	"pacelog/internal/storage/vfs"
)

// maxCachedPageCount bounds the pages that a pass keeps. Consecutive blocks mostly need the same few.
const maxCachedPageCount = 32

// findAborted returns the aborted transactions with records in block. A pass removes those records, and they replace no key.
func (p *pass) findAborted(block *segment.Block, usage *vfs.Usage) (aborted.Set, error) {
	if block.End <= p.cleanEnd {
		return nil, nil
	}
	search := p.target.Aborted.StartSearch(block.Start, block.End, p.target.LostRanges)
	for offsets, isNeeded := search.GetNextRead(); isNeeded; offsets, isNeeded = search.GetNextRead() {
		if marker := p.pages[offsets]; marker != nil {
			if err := search.AddBatches([][]byte{marker}, offsets.End); err != nil {
				return nil, err
			}
			continue
		}
		reader := blockReader{store: p.store, guard: p.guard, offset: offsets.Start}
		if err := reader.readBlocks(offsets.End, usage, func(read *segment.Block, raw []byte) (bool, error) {
			p.cachePage(offsets, raw)
			return false, search.AddBatches([][]byte{raw}, read.End)
		}); err != nil {
			return nil, err
		}
	}
	return search.GetSet(), nil
}

// cachePage keeps the marker in raw that has exactly those offsets, if there is one.
func (p *pass) cachePage(offsets aborted.Range, raw []byte) {
	if p.pages == nil || len(p.pages) >= maxCachedPageCount {
		p.pages = map[aborted.Range][]byte{}
	}
	for data := range batch.Split(raw) {
		if data.IsControl() && offsets == (aborted.Range{Start: data.GetBaseOffset(), End: data.GetNextOffset()}) {
			p.pages[offsets] = bytes.Clone(data)
		}
	}
}

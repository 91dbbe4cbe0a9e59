package compaction

import (
	"bytes"

	"pacelog/internal/aborted"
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
	search := p.target.Aborted.StartSearch(block.Start, block.End)
	for pageOffset, isNeeded := search.GetNextPage(); isNeeded; pageOffset, isNeeded = search.GetNextPage() {
		page, err := p.readPage(pageOffset, usage)
		if err == nil {
			err = search.AddPage(page)
		}
		if err != nil {
			return nil, err
		}
	}
	return search.GetSet(), nil
}

func (p *pass) readPage(pageOffset int64, usage *vfs.Usage) (page []byte, err error) {
	if page = p.pages[pageOffset]; page != nil {
		return page, nil
	}
	reader := blockReader{store: p.store, guard: p.guard, offset: pageOffset}
	err = reader.readBlocks(pageOffset+1, usage, func(_ *segment.Block, raw []byte) (bool, error) {
		page = bytes.Clone(aborted.FindPage(raw, pageOffset))
		return false, nil
	})
	if p.pages == nil || len(p.pages) >= maxCachedPageCount {
		p.pages = map[int64][]byte{}
	}
	p.pages[pageOffset] = page
	return page, err
}

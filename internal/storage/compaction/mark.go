package compaction

import (
	"pacelog/internal/batch"
	"pacelog/internal/storage/segment"
	"pacelog/internal/storage/vfs"
)

// isMarking reports that the table has ended the window before the target. The pass then only notes which records
// the window replaces, and loads the next one, so that each extent is rewritten once for all windows.
func (p *pass) isMarking() bool {
	return p.window.End < p.target.CompactionPoint && !p.replaced.isFull()
}

// selectExtentToMark is selectExtent while isMarking. loadKeys has marked the window's own records.
func (p *pass) selectExtentToMark() {
	if !p.isInPass(p.extentIndex) || p.getExtent().Start >= p.window.Start {
		p.startWindow(p.window.End)
		return
	}
	p.offset, p.chunkIndex, p.keyWriter = p.getExtent().Start, 0, nil
	p.runPhase = p.checkKeyFile
	if p.needsRewrite[p.extentIndex] || p.getExtent().End > p.window.Start {
		p.runPhase = p.markExtent
	}
}

// markExtent notes the replaced records in the next blocks of the extent.
func (p *pass) markExtent(usage *vfs.Usage) error {
	end := min(p.getExtent().End, p.window.Start)
	switch {
	case p.replaced.isFull(): // the pass ends with this window, whose keys the table still holds
		p.extentIndex, p.runPhase = 0, p.selectExtent
		return nil
	case p.offset >= end:
		p.extentIndex, p.runPhase = p.extentIndex+1, p.selectExtent
		return nil
	}
	return p.readKeys(end, usage, func(_ *segment.Block, record batch.KeyedRecord) bool {
		if !p.replaced.hasOffset(record.Offset) && p.isReplacedInWindow(record) {
			p.replaced.addOffset(record.Offset)
			p.needsRewrite[p.extentIndex] = true
		}
		return true
	})
}

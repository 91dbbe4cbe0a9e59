package compaction

import (
	"sort"

	"pacelog/internal/batch"
	"pacelog/internal/storage/segment"
	"pacelog/internal/storage/vfs"
)

// region is the part of the window that one step loaded. It ends at a block boundary.
type region struct {
	segment.Range
	appendTime    int64
	survivorCount int // its records that nothing loaded so far replaces
}

// findRegion returns nil if offset is in no region.
func (p *pass) findRegion(offset int64) *region {
	index := sort.Search(len(p.regions), func(index int) bool { return p.regions[index].End > offset })
	if index == len(p.regions) || p.regions[index].Start > offset {
		return nil
	}
	return &p.regions[index]
}

func (p *pass) requestRewrite(offset int64) {
	extents := p.rewriter.Extents
	p.needsRewrite[sort.Search(len(extents), func(index int) bool { return extents[index].End > offset })] = true
}

func (p *pass) finishLoading() {
	p.progress.CleanPoint = max(p.progress.CleanPoint, p.window.End)
	p.progress.PurgedPoint = max(p.progress.PurgedPoint, p.getPurgePoint())
	p.runPhase = p.selectExtent
}

// startPartitioning makes the whole log below the target the window.
func (p *pass) startPartitioning() {
	p.partitioner, p.regions = newPartitioner(p, p.spillBytes), nil
	p.window = segment.Range{Start: p.rewriter.Extents[0].Start, End: p.target.CompactionPoint}
	p.offset, p.runPhase = p.window.Start, p.partitioner.spillKeys
}

// loadKeys fills the table, and ends the window early if the table is full.
func (p *pass) loadKeys(usage *vfs.Usage) error {
	if p.offset >= p.window.End {
		if p.window.End < p.target.CompactionPoint && p.spillBytes > 0 {
			p.startPartitioning()
		} else {
			p.finishLoading()
		}
		return nil
	}
	p.regions = append(p.regions, region{Range: segment.Range{Start: p.offset, End: p.offset}})
	loaded := &p.regions[len(p.regions)-1]
	return p.readKeys(p.window.End, usage, func(block *segment.Block, record batch.KeyedRecord) bool {
		loaded.End, loaded.appendTime = block.End, max(loaded.appendTime, block.AppendTime)
		loaded.survivorCount++ // also for the record that does not fit, which stands for the rest of its block
		if record.Key == nil {
			return true
		}
		replacedOffset, isStored := p.table.putOffset(hashRecord(record), record.Offset)
		if !isStored {
			p.window.End = record.Offset
			return false
		}
		if replacedOffset != noOffset {
			p.findRegion(replacedOffset).survivorCount--
			p.requestRewrite(replacedOffset)
		}
		if p.isPurged(record) {
			p.requestRewrite(record.Offset)
		}
		return true
	})
}

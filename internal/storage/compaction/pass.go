package compaction

import (
	"encoding/binary"
	"errors"
	"fmt"

	"pacelog/internal/aborted"
	"pacelog/internal/batch"
	"pacelog/internal/storage/segment"
	"pacelog/internal/storage/vfs"
)

// pass makes the log below window.End compact, given that the log below window.Start already is. Extents
// are replaced in offset order, so a tombstone is never purged before the records that it replaced.
type pass struct {
	blockReader
	rewriter *segment.Rewriter
	target   Target
	table    *keyTable // the latest offset of each key in window
	// If the table overflows, partitioner takes its role, with spillBytes of memory. With 0, window ends there.
	partitioner *partitioner
	spillBytes  int

	window       segment.Range
	progress     segment.Progress
	needsRewrite []bool   // by index in rewriter.Extents
	regions      []region // sorted and disjoint
	isDone       bool

	cleanEnd int64                    // below which earlier passes have removed the aborted records
	pages    map[aborted.Range][]byte // the markers with pages of target.Aborted

	runPhase    func(*vfs.Usage) error
	extentIndex int
	chunkIndex  int
	keyWriter   *keyFileWriter
	filtered    []byte
}

// newPass returns nil if retention has deleted the whole range.
func newPass(store *segment.Store, guard *stepGuard, target Target, table *keyTable, spillBytes int) (*pass, error) {
	rewriter, err := store.NewRewriter(segment.Range{Start: target.LogStart, End: target.CompactionPoint})
	if err != nil || len(rewriter.Extents) == 0 {
		return nil, err
	}
	rewriter.RunOutputWrite = guard.runOutputWrite
	rewriter.LimitAppendTimeInterval(target.AppendTimeIntervalMillis)
	table.removeAll()
	coverage := store.GetCoverage()
	start := min(max(coverage.CompactedThrough, rewriter.Extents[0].Start), target.CompactionPoint)
	p := &pass{
		blockReader: blockReader{store: store, guard: guard, offset: start},
		rewriter:    rewriter, target: target, table: table, spillBytes: spillBytes,
		window:       segment.Range{Start: start, End: target.CompactionPoint},
		progress:     segment.Progress{CleanPoint: coverage.CompactedThrough, PurgedPoint: coverage.PurgedThrough},
		cleanEnd:     coverage.CompactedThrough,
		needsRewrite: make([]bool, len(rewriter.Extents)),
	}
	p.runPhase = p.loadKeys
	return p, nil
}

func (p *pass) releaseFiles() {
	_ = p.rewriter.Discard() // segment.Open removes what this cannot
	if p.partitioner != nil {
		p.partitioner.spill.removeFile()
	}
}

func (p *pass) runStep(usage *vfs.Usage) error {
	err := p.runPhase(usage)
	if deletedEnd := p.rewriter.GetDeletedEnd(); errors.Is(err, segment.ErrNotHeld) && deletedEnd > p.offset {
		// Retention overtook the pass. What it deleted could only have replaced other deleted records.
		p.offset = deletedEnd
		return p.rewriter.Discard()
	}
	return err
}

// readKeys is readBlocks for the records of [p.offset, end). It omits the aborted ones, and marks their extents.
func (p *pass) readKeys(end int64, usage *vfs.Usage, visit func(*segment.Block, batch.KeyedRecord) bool) error {
	shouldContinue := true
	return p.readBlocks(end, usage, func(block *segment.Block, raw []byte) (bool, error) {
		abortedSet, err := p.findAborted(block, usage)
		if err != nil {
			return false, err
		}
		for contained := range batch.Split(raw) {
			if abortedSet.Contains(contained) {
				p.requestRewrite(block.Start)
				continue
			}
			if contained.GetNextOffset() > p.target.CompactionPoint && !p.target.MaySplitBatch {
				return false, fmt.Errorf("the compaction point is inside the batch at offset %d", contained.GetBaseOffset())
			}
			if err := contained.VisitKeys(func(record batch.KeyedRecord) {
				if shouldContinue && record.Offset >= block.Start && record.Offset < block.End {
					shouldContinue = visit(block, record)
				}
			}); err != nil || !shouldContinue {
				return false, err
			}
		}
		return true, nil
	})
}

func (p *pass) getPurgePoint() int64 { return min(p.target.PurgePoint, p.window.End) }

func (p *pass) isPurged(record batch.KeyedRecord) bool {
	return record.IsTombstone && record.Offset < p.getPurgePoint()
}

func (p *pass) getExtent() *segment.Extent { return &p.rewriter.Extents[p.extentIndex] }

func (p *pass) isInPass(extentIndex int) bool {
	return extentIndex < len(p.rewriter.Extents) && p.rewriter.Extents[extentIndex].Start < p.window.End
}

// selectExtent decides what the current extent needs.
func (p *pass) selectExtent(usage *vfs.Usage) error {
	if !p.isInPass(p.extentIndex) {
		if err := p.rewriter.Commit(usage); err != nil {
			return err
		}
		p.isDone = true
		return p.rewriter.SaveProgress(p.window.End, p.progress, usage)
	}
	extent, next := p.getExtent(), p.extentIndex+1
	// Otherwise one step would skip the survivors of all extents that stay.
	if err := p.skipSurvivors(extent.Start, usage); err != nil {
		return err
	}
	hasMergePartner := p.rewriter.HasOutput() || p.isInPass(next) && (p.needsRewrite[next] || p.rewriter.Extents[next].IsSmall)
	mayHaveDueTombstone := extent.PurgedPoint < min(p.getPurgePoint(), extent.End) && extent.Start < p.getPurgePoint()
	p.offset, p.chunkIndex, p.keyWriter = extent.Start, 0, nil
	switch {
	case p.needsRewrite[p.extentIndex] || extent.IsSmall && hasMergePartner || extent.IsPartial && p.target.MustErase:
		p.runPhase = p.rewriteExtent
	case extent.EndsBeforeFile, extent.IsUnwritable: // a file's header can record only that a prefix is replaced
		p.runPhase = p.rewriteExtent
	case extent.Start >= p.window.Start || p.table.keyCount == 0 && !mayHaveDueTombstone:
		return p.finishCheck(false, usage)
	case extent.End > p.window.Start:
		p.runPhase = p.checkRecords
	default:
		p.runPhase = p.checkKeyFile
	}
	return p.runPhase(usage)
}

func (p *pass) finishCheck(needsRewrite bool, usage *vfs.Usage) error {
	if needsRewrite {
		p.offset, p.runPhase = p.getExtent().Start, p.rewriteExtent
		return nil
	}
	p.extentIndex++
	p.runPhase = p.selectExtent
	return p.rewriter.Commit(usage)
}

// checkKeyFile looks for replaced records and due tombstones in the next chunk of the extent's key file.
func (p *pass) checkKeyFile(usage *vfs.Usage) error {
	chunk, err := readKeyChunk(p.store.GetFS(), p.getExtent(), p.chunkIndex, usage)
	if err != nil {
		p.keyWriter, p.runPhase = newKeyFileWriter(p.store.GetFS(), p.getExtent()), p.checkRecords
		return p.checkRecords(usage)
	}
	needsRewrite := chunk.firstTombstone < p.getPurgePoint()
	for prefixes := chunk.encodedPrefixes; !needsRewrite && len(prefixes) > 0; prefixes = prefixes[8:] {
		needsRewrite = p.table.hasPrefix(binary.LittleEndian.Uint64(prefixes))
	}
	if p.chunkIndex++; needsRewrite || chunk.isLast {
		return p.finishCheck(needsRewrite, usage)
	}
	return nil
}

// checkRecords is checkKeyFile from the extent's own records below the window. It builds the key file.
func (p *pass) checkRecords(usage *vfs.Usage) error {
	end := min(p.getExtent().End, p.window.Start)
	if p.offset >= end { // deleted meanwhile
		return p.finishCheck(false, usage)
	}
	needsRewrite := false
	if err := p.readKeys(end, usage, func(_ *segment.Block, record batch.KeyedRecord) bool {
		if record.Key == nil {
			return true
		}
		hash := hashRecord(record)
		if p.keyWriter != nil {
			p.keyWriter.addKey(hash.prefix, record.Offset, record.IsTombstone, usage)
		}
		needsRewrite = p.isPurged(record) || p.table.hasPrefix(hash.prefix)
		return !needsRewrite
	}); err != nil || !needsRewrite && p.offset < end {
		return err
	}
	if !needsRewrite && p.keyWriter != nil {
		p.keyWriter.writeChunk(true, usage)
	}
	return p.finishCheck(needsRewrite, usage)
}

func (p *pass) skipSurvivors(start int64, usage *vfs.Usage) error {
	if p.partitioner == nil {
		return nil
	}
	return p.partitioner.survivors.skipTo(start, usage)
}

func (p *pass) shouldKeep(record batch.KeyedRecord, usage *vfs.Usage) (bool, error) {
	switch {
	case record.Key == nil:
		return true, nil
	case p.isPurged(record):
		return false, nil
	case p.partitioner != nil:
		return p.partitioner.survivors.seekOffset(record.Offset, usage)
	}
	return p.table.getOffset(hashRecord(record)) <= record.Offset, nil
}

// rewriteExtent copies the surviving records of the next blocks of the extent to the output.
func (p *pass) rewriteExtent(usage *vfs.Usage) error {
	end := min(p.getExtent().End, p.target.CompactionPoint)
	if p.offset >= end {
		p.extentIndex++
		p.runPhase = p.selectExtent
		return nil
	}
	compactionPoint := max(p.getExtent().CompactionPoint, p.target.CompactionPoint)
	if holder := p.findRegion(p.offset); holder != nil && holder.survivorCount == 0 {
		// With few keys this is nearly the whole window, which is then read only once.
		replaced := segment.Block{Range: segment.Range{Start: p.offset, End: min(holder.End, end)}, AppendTime: holder.appendTime}
		p.offset = replaced.End
		return p.rewriter.Append(&replaced, nil, compactionPoint, p.progress, usage)
	}
	return p.readBlocks(end, usage, func(block *segment.Block, raw []byte) (_ bool, err error) {
		if err = p.skipSurvivors(block.Start, usage); err != nil {
			return false, err
		}
		abortedSet, err := p.findAborted(block, usage)
		if err != nil {
			return false, err
		}
		bounds := block.Range
		if bounds.Start <= max(p.rewriter.Extents[0].Start, p.rewriter.GetDeletedEnd()) && !p.rewriter.HasOutput() {
			bounds.Start = 0 // no batch precedes the one at the log start, so it keeps its offset range
		}
		if raw, err = segment.ClipBatches(raw, 0, bounds); err != nil {
			return false, err
		}
		remaining := *block
		// A batch may straddle the log start. If it is split, no part of it may lie wholly outside the block.
		var keepErr error
		shouldKeep := func(record batch.KeyedRecord) (isKept bool) {
			if keepErr == nil && record.Offset >= block.Start {
				isKept, keepErr = p.shouldKeep(record, usage)
			}
			return isKept
		}
		p.filtered = p.filtered[:0]
		for contained := range batch.Split(raw) {
			if abortedSet.Contains(contained) {
				continue
			}
			// Filtering compresses a client's batches again, so the survivors may be too large for one block.
			if len(p.filtered) >= 2*p.rewriter.BlockBytes {
				full := remaining
				full.End, remaining.Start = contained.GetBaseOffset(), contained.GetBaseOffset()
				if err = p.rewriter.Append(&full, p.filtered, compactionPoint, p.progress, usage); err != nil {
					return false, err
				}
				p.filtered = p.filtered[:0]
			}
			if p.filtered, err = contained.AppendFiltered(p.filtered, shouldKeep); err != nil || keepErr != nil {
				return false, errors.Join(err, keepErr)
			}
		}
		return true, p.rewriter.Append(&remaining, p.filtered, compactionPoint, p.progress, usage)
	})
}

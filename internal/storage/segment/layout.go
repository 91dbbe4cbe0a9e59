package segment

import (
	"slices"
	"sort"

	"pacelog/internal/storage/vfs"
)

const (
	slotCount    = 2
	dataPosition = slotCount * vfs.Alignment // blocks follow the header slots
	maxSpanCount = 96                        // the index of a segment fits in one header slot
	// referencesVersion of headers and manifests adds summary.references.
	referencesVersion = 2
)

// summary describes the blocks of one segment file, which are contiguous and share a compaction point.
type summary struct {
	Range
	compactionPoint             int64
	endPosition                 int64 // of the last block, without padding
	blockBytes, rawBytes        int64
	maxTimestamp                int64
	firstAppendTime, appendTime int64
	digestBefore, digestAfter   int64
	references                  WALFiles // either all blocks are reference blocks of one WAL, or none is
}

// getFormatVersion returns the lowest version of a header or manifest that can hold s.
func (s *summary) getFormatVersion() byte {
	if s.hasReferences() {
		return referencesVersion
	}
	return 1
}

func (s *summary) listFields(version byte) []*int64 {
	fields := []*int64{
		&s.Start, &s.End, &s.compactionPoint, &s.endPosition, &s.blockBytes, &s.rawBytes, &s.maxTimestamp,
		&s.firstAppendTime, &s.appendTime, &s.digestBefore, &s.digestAfter,
	}
	if version >= referencesVersion {
		fields = append(fields, &s.references.LogID, &s.references.Start, &s.references.End)
	}
	return fields
}

// getStoredBytes includes the batches that references stand for.
func (s *summary) getStoredBytes() int64 {
	if s.hasReferences() {
		return s.endPosition + s.rawBytes
	}
	return s.endPosition
}

func (s *summary) isValid() bool {
	return s.Start >= 0 && s.End >= s.Start && s.endPosition >= dataPosition && s.endPosition <= maxFileBytes
}

// span is one entry of the sparse index: a run of blocks that is read, and lost to damage, as a whole.
// It starts where the previous span ends.
type span struct {
	end, endPosition, rawBytes, maxTimestamp, appendTime int64
}

func (s *span) listFields() []*int64 {
	return []*int64{&s.end, &s.endPosition, &s.rawBytes, &s.maxTimestamp, &s.appendTime}
}

// layout is a segment's summary and index at one moment. It is immutable once it is shared.
type layout struct {
	summary
	spans []span // nil while the index is not in memory
}

func newLayout(start, compactionPoint int64) *layout {
	return &layout{summary: summary{
		Range: Range{start, start}, compactionPoint: compactionPoint, endPosition: dataPosition, maxTimestamp: noTimestamp,
	}}
}

func (l *layout) clone() *layout { return &layout{l.summary, slices.Clone(l.spans)} }

// getSpanRange returns the offsets of the span at index.
func (l *layout) getSpanRange(index int) Range {
	if index == 0 {
		return Range{l.Start, l.spans[0].end}
	}
	return Range{l.spans[index-1].end, l.spans[index].end}
}

// getSpanPosition returns the file position at which the span at index starts, possibly with padding.
func (l *layout) getSpanPosition(index int) int64 {
	if index == 0 {
		return dataPosition
	}
	return l.spans[index-1].endPosition
}

// findSpan returns the index of the first span that ends after offset.
func (l *layout) findSpan(offset int64) int {
	return sort.Search(len(l.spans), func(index int) bool { return l.spans[index].end > offset })
}

// getSpanBytes returns the size of the span at index, with its references resolved.
func (l *layout) getSpanBytes(index int) int64 {
	if l.hasReferences() {
		return l.spans[index].rawBytes
	}
	return l.spans[index].endPosition - l.getSpanPosition(index)
}

func (l *layout) needsNewSpan(options Options) bool {
	last := len(l.spans) - 1
	return last < 0 || options.isSpanFull(l.getSpanBytes(last), l.spans[last].rawBytes)
}

func (l *layout) isFull(options Options) bool {
	return len(l.spans) > 0 && l.getStoredBytes()-dataPosition >= options.SegmentBytes ||
		len(l.spans) == maxSpanCount && l.needsNewSpan(options)
}

func (l *layout) isContinuedBy(block *Block) bool {
	return block.Start == l.End && block.CompactionPoint == l.compactionPoint && l.acceptsReferences(block.references)
}

// addBlock records that block, which continues l, is stored at position.
func (l *layout) addBlock(block *Block, position int64, options Options) {
	if len(l.spans) == 0 {
		l.firstAppendTime, l.digestBefore = block.AppendTime, int64(block.digestBefore)
	}
	if l.needsNewSpan(options) {
		l.spans = append(l.spans, span{maxTimestamp: noTimestamp})
	}
	l.End, l.endPosition, l.digestAfter = block.End, position+int64(block.GetEncodedBytes()), int64(block.digestAfter)
	l.references = WALFiles{block.references.LogID, l.references.extend(block.references.Range)}
	if l.hasReferences() {
		l.blockBytes += int64(blockHeaderBytes + block.RawBytes + checksumBytes) // as it is sent
	} else {
		l.blockBytes += int64(block.GetEncodedBytes())
	}
	l.rawBytes += int64(block.RawBytes)
	l.maxTimestamp = max(l.maxTimestamp, block.maxTimestamp)
	l.appendTime = max(l.appendTime, block.AppendTime)
	last := &l.spans[len(l.spans)-1]
	last.end, last.endPosition = l.End, l.endPosition
	last.rawBytes += int64(block.RawBytes)
	last.maxTimestamp = max(last.maxTimestamp, block.maxTimestamp)
	last.appendTime = max(last.appendTime, block.AppendTime)
}

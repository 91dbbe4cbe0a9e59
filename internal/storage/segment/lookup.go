package segment

import (
	"math"
	"slices"

	"pacelog/internal/batch"
	"pacelog/internal/storage/vfs"
)

var allOffsets = Range{0, math.MaxInt64}

// FindOffsetBySize returns the highest block boundary that has at least rawBytes after it, or 0.
func (s *Store) FindOffsetBySize(rawBytes int64) (int64, vfs.Usage, error) {
	return s.findBySize(rawBytes, func(block *Block, _ int64) (int64, error) { return block.Start, nil })
}

// FindSpanBySize is FindOffsetBySize with the boundaries of spans, for which it reads no block.
func (s *Store) FindSpanBySize(rawBytes int64) (int64, vfs.Usage, error) {
	return s.findBySize(rawBytes, nil)
}

// FindBatchBySize is FindOffsetBySize with the batch boundaries inside a columnar block, which it decodes.
func (s *Store) FindBatchBySize(rawBytes int64) (int64, vfs.Usage, error) {
	return s.findBySize(rawBytes, (*Block).skipBatches)
}

// boundarySelector returns an offset of block that has at most excessBytes of the block before it. Nil selects the
// start of the span.
type boundarySelector func(block *Block, excessBytes int64) (int64, error)

func (s *Store) findBySize(rawBytes int64, selectBoundary boundarySelector) (offset int64, usage vfs.Usage, err error) {
	err = retryIfMoved(func() error {
		missingBytes := rawBytes
		for _, v := range slices.Backward(s.listViews(allOffsets, math.MaxInt)) {
			if missingBytes <= 0 {
				offset = v.End
				return nil
			}
			if v.Range == v.layout.Range && v.layout.rawBytes < missingBytes {
				missingBytes -= v.layout.rawBytes
				continue
			}
			var findErr error
			if offset, missingBytes, findErr = s.findSizeInView(&v, missingBytes, selectBoundary, &usage); findErr != nil || missingBytes <= 0 {
				return findErr
			}
		}
		return nil
	})
	return offset, usage, err
}

// findSizeInView subtracts the blocks of v from missingBytes, last block first, until none are missing.
func (s *Store) findSizeInView(
	v *view, missingBytes int64, selectBoundary boundarySelector, usage *vfs.Usage,
) (offset, stillMissingBytes int64, err error) {
	if err = s.loadIndex(v, usage); err != nil {
		return 0, 0, err
	}
	for index := v.layout.findSpan(v.End - 1); index >= 0 && v.layout.spans[index].end > v.Start; index-- {
		spanRange, spanBytes := v.layout.getSpanRange(index), v.layout.spans[index].rawBytes
		if v.intersect(spanRange) == spanRange && spanBytes < missingBytes {
			missingBytes -= spanBytes
			continue
		}
		if selectBoundary == nil {
			if v.intersect(spanRange) == spanRange {
				return spanRange.Start, 0, nil
			}
			continue // the size of the part in use is unknown, and counts as 0
		}
		readSpans := s.readSpans
		if v.intersect(spanRange) == spanRange {
			readSpans = s.readStoredSpans // no block is trimmed, so the headers suffice
		}
		blocks, err := readSpans(v, index, index+1, usage)
		if err != nil {
			return 0, 0, err
		}
		for _, block := range slices.Backward(blocks) {
			if block.intersect(v.Range).isEmpty() {
				continue
			}
			// An estimate for a block that is partly in use could leave less than the requested size.
			used, err := block.trim(v.Range)
			if err != nil {
				return 0, 0, err
			}
			if missingBytes -= int64(used.RawBytes); missingBytes <= 0 {
				offset, err = selectBoundary(&used, -missingBytes)
				return offset, 0, err
			}
		}
	}
	return 0, missingBytes, nil
}

// skipBatches returns the offset after the first batches of a columnar block that have at most maxBytes in all.
func (b *Block) skipBatches(maxBytes int64) (offset int64, err error) {
	if b.getCodec() != codecColumnar {
		return b.Start, nil
	}
	scratch := acquireBuffer(b.RawBytes + decoderSlackBytes)
	defer scratch.release()
	raw, err := b.AppendBatches(scratch.bytes[:0])
	offset = b.Start
	for contained := range batch.Split(raw) {
		if maxBytes -= int64(len(contained)); maxBytes < 0 {
			break
		}
		offset = contained.GetNextOffset()
	}
	return offset, err
}

// AgeBoundary divides a log by append time.
type AgeBoundary struct {
	Offset int64
	// NextAppendTime is that of the first block that is not old, or 0 if there is none. No search for an earlier time
	// finds a higher Offset.
	NextAppendTime int64
}

// FindOffsetByAge returns the highest block boundary below which everything was appended before
// appendTime, or 0. A gap below such a boundary counts as old, because the log is in append order.
func (s *Store) FindOffsetByAge(appendTime int64) (int64, vfs.Usage, error) {
	boundary, usage, err := s.FindAgeBoundary(appendTime)
	return boundary.Offset, usage, err
}

// FindAgeBoundary is FindOffsetByAge with the time at which its result changes.
func (s *Store) FindAgeBoundary(appendTime int64) (boundary AgeBoundary, usage vfs.Usage, err error) {
	err = retryIfMoved(func() error {
		boundary = AgeBoundary{}
		for _, v := range s.listViews(allOffsets, math.MaxInt) {
			if v.layout.rawBytes == 0 && v.layout.appendTime >= appendTime {
				continue // like a gap, because an abandoned range has the time of its recovery
			}
			found, findErr := s.findAgeInView(&v, appendTime, &usage)
			if boundary.NextAppendTime = v.capAppendTime(found.NextAppendTime); found.Offset > v.Start {
				boundary.Offset = found.Offset
			}
			if findErr != nil || found.Offset < v.End {
				return findErr
			}
		}
		return nil
	})
	return s.applyTimeFloors(boundary, appendTime), usage, err
}

// findAgeInView returns the end of the prefix of v that was appended before appendTime.
func (s *Store) findAgeInView(v *view, appendTime int64, usage *vfs.Usage) (AgeBoundary, error) {
	if v.capAppendTime(v.layout.appendTime) < appendTime {
		return AgeBoundary{Offset: v.End}, nil
	}
	if v.layout.firstAppendTime >= appendTime {
		return AgeBoundary{v.Start, v.layout.firstAppendTime}, nil
	}
	if err := s.loadIndex(v, usage); err != nil {
		return AgeBoundary{}, err
	}
	for index := v.layout.findSpan(v.Start); index < len(v.layout.spans) && v.overlaps(v.layout.getSpanRange(index)); index++ {
		if v.layout.spans[index].appendTime < appendTime {
			continue
		}
		blocks, err := s.readStoredSpans(v, index, index+1, usage)
		if err != nil {
			return AgeBoundary{}, err
		}
		for _, block := range blocks {
			if block.AppendTime >= appendTime {
				return AgeBoundary{block.Start, block.AppendTime}, nil
			}
		}
	}
	return AgeBoundary{Offset: v.End}, nil
}

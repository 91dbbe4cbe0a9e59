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

// FindBatchBySize is FindOffsetBySize with the batch boundaries inside a columnar block, which it decodes.
func (s *Store) FindBatchBySize(rawBytes int64) (int64, vfs.Usage, error) {
	return s.findBySize(rawBytes, (*Block).skipBatches)
}

// boundarySelector returns an offset of block that has at most excessBytes of the block before it.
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

// FindOffsetByAge returns the highest block boundary below which everything was appended before
// appendTime, or 0. A gap below such a boundary counts as old, because the log is in append order.
func (s *Store) FindOffsetByAge(appendTime int64) (offset int64, usage vfs.Usage, err error) {
	err = retryIfMoved(func() error {
		offset = 0
		for _, v := range s.listViews(allOffsets, math.MaxInt) {
			if v.layout.appendTime < appendTime {
				offset = v.End
				continue
			}
			if v.layout.firstAppendTime >= appendTime {
				return nil
			}
			oldEnd, findErr := s.findAgeInView(&v, appendTime, &usage)
			if oldEnd > v.Start {
				offset = oldEnd
			}
			if findErr != nil || oldEnd < v.End {
				return findErr
			}
		}
		return nil
	})
	return offset, usage, err
}

// findAgeInView returns the end of the prefix of v that was appended before appendTime.
func (s *Store) findAgeInView(v *view, appendTime int64, usage *vfs.Usage) (int64, error) {
	if err := s.loadIndex(v, usage); err != nil {
		return 0, err
	}
	for index := v.layout.findSpan(v.Start); index < len(v.layout.spans) && v.overlaps(v.layout.getSpanRange(index)); index++ {
		if v.layout.spans[index].appendTime < appendTime {
			continue
		}
		blocks, err := s.readStoredSpans(v, index, index+1, usage)
		if err != nil {
			return 0, err
		}
		for _, block := range blocks {
			if block.AppendTime >= appendTime {
				return block.Start, nil
			}
		}
	}
	return v.End, nil
}

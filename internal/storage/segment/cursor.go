package segment

import (
	"errors"
	"fmt"
	"io/fs"

	"pacelog/internal/storage/vfs"
)

// errMoved reports that an extent was replaced or deleted during a read, which then starts again.
var errMoved = errors.New("extent changed during the read")

// retryIfMoved repeats read while concurrent changes invalidate it.
func retryIfMoved(read func() error) error {
	for {
		if err := read(); !errors.Is(err, errMoved) {
			return err
		}
	}
}

// view is a copy of an extent with its file's layout, for use without the mutex.
type view struct {
	extent
	layout         *layout
	extentStart    int64 // before clipping
	hasPredecessor bool  // another extent ends at extentStart
	appendTimeCap  int64
}

// listViews returns the extents that overlap bounds, at most maxCount, clipped to bounds.
func (s *Store) listViews(bounds Range, maxCount int) []view {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	var views []view
	for index := s.findExtent(bounds.Start); index < len(s.extents) && len(views) < maxCount; index++ {
		clipped := s.extents[index]
		if clipped.Range = clipped.intersect(bounds); clipped.isEmpty() {
			break
		}
		start := s.extents[index].Start
		views = append(views, view{
			clipped, clipped.file.written, start, index > 0 && s.extents[index-1].End == start, clipped.file.appendTimeCap,
		})
	}
	return views
}

// dropDamagedRange requires the mutex.
func (s *Store) dropDamagedRange(file *segmentFile, damaged Range) bool {
	isDropped := s.dropRange(file, damaged)
	if isDropped {
		s.damageCount++
		s.lastDamage = Damage{s.getPath(file.id, segmentSuffix), damaged}
	}
	return isDropped
}

// reportDamage suspends damaged and returns the error for the caller.
func (s *Store) reportDamage(file *segmentFile, damaged Range, cause error) error {
	return s.suspendAndReport(file, damaged, cause, true)
}

func (s *Store) suspendAndReport(file *segmentFile, damaged Range, cause error, isDamaged bool) error {
	var isDropped bool
	s.update(func() { isDropped = s.suspendLocked(file, damaged, isDamaged) })
	if !isDropped {
		return errMoved
	}
	if !errors.Is(cause, vfs.ErrDamaged) {
		cause = fmt.Errorf("%w: %w", vfs.ErrDamaged, cause)
	}
	return fmt.Errorf("dropped offsets %s of %s: %w", damaged.format(), s.getPath(file.id, segmentSuffix), cause)
}

// useView runs operation on the file of v. A file that is missing or has no valid header is suspended whole.
func (s *Store) useView(v *view, usage *vfs.Usage, operation func(dataFile) error) error {
	err := s.useSegment(v.file.id, usage, operation)
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, vfs.ErrDamaged) {
		return s.reportDamage(v.file, v.layout.Range, err)
	}
	return err
}

// loadIndex makes v.layout.spans available.
func (s *Store) loadIndex(v *view, usage *vfs.Usage) error {
	if v.layout.spans != nil {
		return nil
	}
	var loaded *header
	if err := s.useView(v, usage, func(file dataFile) (err error) {
		if loaded, err = file.loadHeader(); vfs.IsMediaError(err) {
			if matching, slotErr := file.loadMatchingSlot(&v.layout.summary); slotErr == nil {
				loaded, err = matching, nil
			}
		}
		return err
	}); err != nil {
		s.noteFailedRead(Range{v.Start, v.Start + 1}, err)
		return err
	}
	if loaded.Start != v.layout.Start || loaded.compactionPoint != v.layout.compactionPoint {
		return s.reportDamage(v.file, v.layout.Range, fmt.Errorf("header describes offsets %s", loaded.format()))
	}
	if loaded.End < v.End {
		return s.reportDamage(v.file, Range{loaded.End, v.layout.End}, fmt.Errorf("header ends at offset %d", loaded.End))
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if loaded.summary == v.file.written.summary && s.hasExtent(v.file) {
		v.file.written, v.file.durable = loaded.layout, loaded.layout
		s.markRecentlyUsed(v.file)
		s.evictIndexes()
	}
	v.layout = loaded.layout
	return nil
}

// readStoredSpans returns the verified blocks of the spans [first, end) that overlap v, untrimmed.
func (s *Store) readStoredSpans(v *view, first, end int, usage *vfs.Usage) (blocks []Block, err error) {
	damaged := v.layout.Range
	err = s.useSegment(v.file.id, usage, func(file dataFile) (err error) {
		blocks, err = vfs.ConfirmDamage(func() (scanned []Block, err error) {
			scanned, damaged, err = file.scanSpans(v.layout, first, end, v.Range)
			return scanned, err
		})
		return err
	})
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, vfs.ErrDamaged) {
		return nil, s.reportDamage(v.file, damaged, err)
	}
	if err != nil {
		s.noteFailedRead(Range{v.layout.getSpanRange(first).Start, v.layout.spans[end-1].end}, err)
		return nil, err
	}
	return blocks, nil
}

// scanSpans reads the blocks of the spans [first, end) that overlap served. With vfs.ErrDamaged it returns the damaged range.
func (f dataFile) scanSpans(stored *layout, first, end int, served Range) (blocks []Block, damaged Range, err error) {
	scanner := blockScanner{position: stored.getSpanPosition(first)}
	if scanner.remaining, err = f.read(scanner.position, stored.getSpanPosition(end)); err != nil {
		return nil, stored.Range, err
	}
	readEnd := scanner.position + int64(len(scanner.remaining))
	for index := first; index < end; index++ {
		spanRange := stored.getSpanRange(index)
		scanned, err := scanner.scanRange(spanRange, served.End)
		if err != nil {
			if readEnd < stored.spans[index].endPosition {
				spanRange.End = stored.End // the file is truncated
			}
			return nil, getUnreadRange(spanRange, scanned), err
		}
		for _, block := range scanned {
			if block.End > served.Start {
				blocks = append(blocks, block)
			}
		}
	}
	return blocks, Range{}, nil
}

package segment

import (
	"cmp"
	"errors"
	"fmt"
	"math"

	"pacelog/internal/storage/vfs"
	"pacelog/internal/storage/wal"
)

const (
	scrubStepBytes = 256 << 10
	// maxScrubFailureCount read errors in a row at one span, while the file's header stays readable,
	// indicate a bad sector. So do as many at a header, while other pages of the store stay readable.
	maxScrubFailureCount = 8
)

// ErrHeaderRepair marks a failed write or sync, which does not show that the file is unreadable.
var ErrHeaderRepair = errors.New("rewrite a header slot")

type scrubPosition struct {
	offset             int64
	end                int64 // 0 means no limit
	failureCount       int
	headerFailureCount int
}

// SetScrubRange sets what remains of the current pass. By default a pass runs until it reaches the newest block.
// It waits for a running ScrubStep.
func (s *Store) SetScrubRange(remaining Range) {
	s.scrubMutex.Lock()
	defer s.scrubMutex.Unlock()
	s.sweep.offset, s.sweep.end = remaining.Start, remaining.End
}

// SetRepairSource sets whether another replica can supply a file that the scrubber suspends for one unreadable header slot.
func (s *Store) SetRepairSource(isAvailable bool) { s.hasRepairSource.Store(isAvailable) }

// SetErrorIsLasting sets whether the scrubber may suspend the files of a store that has no readable page.
func (s *Store) SetErrorIsLasting(isLasting bool) { s.isErrorLasting.Store(isLasting) }

// GetScrubOffset returns where the next ScrubStep starts. It waits for a running one.
func (s *Store) GetScrubOffset() int64 {
	s.scrubMutex.Lock()
	defer s.scrubMutex.Unlock()
	return s.sweep.offset
}

// ScrubStep verifies the next chunk of stored data, indexes included, and reports the end of a full pass.
// It repairs a damaged header slot or manifest without losing a range.
func (s *Store) ScrubStep() (isPassDone bool, usage vfs.Usage, err error) {
	s.scrubMutex.Lock()
	defer s.scrubMutex.Unlock()
	err = s.scrubNextChunk(&s.sweep, &usage)
	isAtEnd := s.sweep.end != 0 && s.sweep.offset >= s.sweep.end
	if err != nil || !isAtEnd && len(s.listViews(Range{s.sweep.offset, math.MaxInt64}, 1)) > 0 {
		return false, usage, err
	}
	s.sweep.offset, s.sweep.end = 0, 0
	_, err = s.removeObsoleteFile()
	err = errors.Join(err, s.repairManifest(&usage))
	return err == nil, usage, err
}

func (s *Store) scrubNextChunk(position *scrubPosition, usage *vfs.Usage) error {
	return retryIfMoved(func() error {
		views := s.listViews(Range{position.offset, math.MaxInt64}, 1)
		if len(views) == 0 {
			return nil
		}
		return s.scrubView(&views[0], position, usage)
	})
}

func (s *Store) scrubView(v *view, position *scrubPosition, usage *vfs.Usage) error {
	if err := s.loadIndex(v, usage); err != nil {
		return s.countHeaderFailure(v, position, err)
	}
	first := v.layout.findSpan(v.Start)
	end := first + 1
	for position.failureCount == 0 && !v.layout.hasReferences() && v.layout.spans[end-1].end < v.End &&
		v.layout.spans[end].endPosition-v.layout.getSpanPosition(first) <= scrubStepBytes {
		end++
	}
	readEnd := min(v.layout.spans[end-1].end, v.End)
	var headerErr error
	if readEnd == v.End || position.failureCount > 0 {
		headerErr = s.useView(v, usage, func(file dataFile) error { return s.repairHeader(v, file) })
		if headerErr != nil && !errors.Is(headerErr, ErrHeaderRepair) {
			position.failureCount = 0
			return s.countHeaderFailure(v, position, headerErr)
		}
		position.headerFailureCount = 0
	}
	_, err := s.readSpans(v, first, end, usage)
	if err == nil {
		position.offset = readEnd
	} else if !errors.Is(err, vfs.ErrDamaged) && !errors.Is(err, errMoved) && !errors.Is(err, wal.ErrFileUnreadable) {
		if position.failureCount++; position.failureCount < maxScrubFailureCount {
			return err
		}
		err = s.suspendRange(v.file, v.layout.getSpanRange(first), err)
	}
	position.failureCount = 0
	return cmp.Or(err, headerErr)
}

// countHeaderFailure suspends the file of v, and moves position past it, after maxScrubFailureCount media errors.
func (s *Store) countHeaderFailure(v *view, position *scrubPosition, err error) error {
	if !vfs.IsMediaError(err) || s.readOtherPage(v.file.id, s.isErrorLasting.Load()) != nil {
		position.headerFailureCount = 0
		return err
	}
	if position.headerFailureCount++; position.headerFailureCount < maxScrubFailureCount {
		return err
	}
	position.offset, position.headerFailureCount = v.End, 0
	return s.suspendRange(v.file, v.layout.Range, err)
}

// repairHeader rewrites each invalid header slot. It takes syncMutex only once a slot looks invalid,
// which can also be a read that raced with a sync.
func (s *Store) repairHeader(v *view, file dataFile) error {
	headers, err := file.readHeaders(1)
	if vfs.IsMediaError(err) && !s.hasRepairSource.Load() {
		if _, slotErr := file.loadMatchingSlot(&v.layout.summary); slotErr == nil {
			return nil // the other slot serves all reads, and a gap would have no source
		}
	}
	if err != nil || headers[0] != nil && headers[1] != nil {
		return err
	}
	s.syncMutex.Lock()
	defer s.syncMutex.Unlock()
	s.mutex.Lock()
	repaired, isDirty := header{layout: v.file.durable}, v.file.isDirty()
	s.mutex.Unlock()
	if isDirty {
		return nil // the next Sync rewrites both slots
	}
	if repaired.spans == nil {
		if repaired.summary != v.layout.summary {
			return nil // left to the next pass
		}
		repaired.layout = v.layout
	}
	if headers, err = file.readHeaders(1); err != nil {
		return err
	}
	for slot, stored := range headers {
		if stored == nil {
			if other := headers[1-slot]; other != nil && other.summary == repaired.summary {
				repaired = *other // keeps an announcement from turning into a confirmation
			}
			if err = errors.Join(file.writeHeader(repaired, slot, 1), file.sync()); err != nil {
				return fmt.Errorf("%w: %w", ErrHeaderRepair, err)
			}
		}
	}
	return nil
}

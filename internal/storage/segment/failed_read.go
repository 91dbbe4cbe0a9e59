package segment

import (
	"errors"
	"fmt"

	"pacelog/internal/storage/vfs"
)

// maxRecheckErrorCount ends the recheck of a store that is unreadable as a whole, which is not taken for damage.
const maxRecheckErrorCount = 4 * maxScrubFailureCount

// failedRead is a range whose read has returned an I/O error. Its reader is stuck, so it does not wait for the sweep.
type failedRead struct {
	scrubPosition
	err        error
	errorCount int
}

func (s *Store) noteFailedRead(offsets Range, err error) {
	if !errors.Is(err, vfs.ErrDamaged) && !errors.Is(err, errMoved) {
		s.failedRead.CompareAndSwap(nil, &failedRead{
			scrubPosition: scrubPosition{offset: offsets.Start, end: offsets.End},
			err:           fmt.Errorf("read offsets %s: %w", offsets.format(), err),
		})
	}
}

// GetReadError returns the I/O error of a read that RecheckStep has not finished with, or nil. It does not block.
func (s *Store) GetReadError() error {
	if failed := s.failedRead.Load(); failed != nil {
		return failed.err
	}
	return nil
}

// ClearReadError ends the recheck of the failed read.
func (s *Store) ClearReadError() { s.failedRead.Store(nil) }

// RecheckStep is ScrubStep for the range of the failed read, so repeated calls turn a bad sector into a gap.
func (s *Store) RecheckStep() (usage vfs.Usage, err error) {
	s.scrubMutex.Lock()
	defer s.scrubMutex.Unlock()
	failed := s.failedRead.Load()
	if failed == nil {
		return usage, nil
	}
	startOffset := failed.offset
	if err = s.scrubNextChunk(&failed.scrubPosition, &usage); err != nil {
		failed.errorCount++
	}
	isAtEnd := err == nil && (failed.offset >= failed.end || failed.offset == startOffset)
	if isAtEnd || failed.errorCount >= maxRecheckErrorCount {
		s.ClearReadError()
	}
	return usage, err
}

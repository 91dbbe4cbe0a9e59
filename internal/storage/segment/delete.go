package segment

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"pacelog/internal/storage/vfs"
)

// DeleteStep deletes at most one segment that lies wholly below logStart, or that compaction or damage has
// made obsolete. It seals the segment that logStart has entered, so that it can be deleted in its turn.
func (s *Store) DeleteStep(logStart int64) (isDone bool, usage vfs.Usage, err error) {
	isFirstExpired := func() bool { return len(s.extents) > 0 && s.extents[0].End <= logStart }
	if s.GetCoverage().HasSuspendedRanges {
		s.update(func() { s.releaseSuspended([]Range{{0, logStart}}) })
	}
	s.mutex.Lock()
	s.sealBelow(logStart)
	hasExpired := isFirstExpired()
	s.mutex.Unlock()
	if hasExpired {
		s.update(func() {
			for len(s.obsoleteIDs) == 0 && isFirstExpired() {
				s.deletedEnd = max(s.deletedEnd, s.extents[0].End)
				s.cutExtents(s.extents[0].Range, func(*segmentFile) bool { return true })
			}
			hasExpired = isFirstExpired()
		})
	}
	hasObsolete, err := s.removeObsoleteFile()
	return err == nil && !hasObsolete && !hasExpired, usage, err
}

// removeObsoleteFile deletes the oldest obsolete file and reports whether more remain. The directory is
// not synced: a file that reappears after a power loss is found to be obsolete again.
func (s *Store) removeObsoleteFile() (hasMore bool, err error) {
	s.mutex.Lock()
	if len(s.obsoleteIDs) == 0 {
		s.mutex.Unlock()
		return false, nil
	}
	id := s.obsoleteIDs[0]
	s.mutex.Unlock()
	for _, suffix := range [...]string{keysSuffix, segmentSuffix} {
		if err = s.removeIfPresent(s.getPath(id, suffix)); err != nil {
			return true, err
		}
	}
	if err = s.releaseReferences(id); err != nil {
		return true, err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.forgetUnsyncedID(id)
	s.obsoleteIDs = slices.DeleteFunc(s.obsoleteIDs, func(other int64) bool { return other == id })
	return len(s.obsoleteIDs) > 0, nil
}

func (s *Store) removeIfPresent(path string) error {
	if err := s.fs.Remove(path); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("remove segment file: %w", err)
	}
	return nil
}

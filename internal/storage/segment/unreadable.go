package segment

import (
	"errors"
	"math"
	"slices"

	"pacelog/internal/storage/vfs"
)

// A range that is missing, fails verification or keeps failing its reads becomes a gap, but the cause may pass or hit every
// replica. Its extent is therefore only suspended: the file and the manifest keep it until another file durably holds the range.

type suspendedExtent struct {
	extent
	isDamaged bool // as opposed to unreadable
}

// suspendRange is reportDamage for an I/O error.
func (s *Store) suspendRange(file *segmentFile, unreadable Range, cause error) error {
	return s.suspendAndReport(file, unreadable, cause, false)
}

// suspendLocked reports whether the store still served any of failed. It requires the mutex.
func (s *Store) suspendLocked(file *segmentFile, failed Range, isDamaged bool) bool {
	s.addSuspended(file, failed, isDamaged)
	return s.dropDamagedRange(file, failed)
}

// addSuspended precedes the removal of failed from the extents. It requires the mutex.
func (s *Store) addSuspended(file *segmentFile, failed Range, isDamaged bool) {
	for _, current := range s.extents {
		if part := current.intersect(failed).intersect(file.durable.Range); current.file == file && !part.isEmpty() {
			s.suspended = append(s.suspended, suspendedExtent{extent{Range: part, file: file}, isDamaged})
		}
	}
}

// SuspendFiles suspends each file that ReadStored may read for the same arguments. It does no I/O.
func (s *Store) SuspendFiles(requested Range, maxBytes int) {
	remainingBytes := int64(maxBytes)
	for _, v := range s.listViews(requested, maxRunCount) {
		s.setHungRead(v.file, true)
		_ = s.suspendRange(v.file, v.layout.Range, vfs.ErrDamaged) // the coverage reports it
		if remainingBytes -= v.layout.prorate(v.layout.rawBytes, v.Range); remainingBytes <= 0 {
			return
		}
	}
}

// SuspendForReplacement suspends the durable part of replaced, so that a peer's blocks can take its place. That is no damage,
// but the retry of a hung read applies: it waits while backfill advances. It does no I/O.
func (s *Store) SuspendForReplacement(replaced Range) {
	s.update(func() {
		for _, current := range slices.Clone(s.extents) {
			if part := current.intersect(replaced).intersect(current.file.durable.Range); !part.isEmpty() {
				current.file.hasHungRead = true
				s.addSuspended(current.file, part, false)
				s.dropRange(current.file, part)
			}
		}
	})
}

func (s *Store) setHungRead(file *segmentFile, hasHungRead bool) {
	s.update(func() { file.hasHungRead = hasHungRead })
}

// listHungRanges requires the mutex.
func (s *Store) listHungRanges() (ranges []Range) {
	for _, current := range s.suspended {
		if current.file.hasHungRead {
			ranges = append(ranges, current.Range)
		}
	}
	return ranges
}

// readOtherPage shows that the disk of segment id works by a page near it, or with mayUseProbe by Options.ProbePath.
func (s *Store) readOtherPage(id int64, mayUseProbe bool) error {
	segmentPath := s.getPath(id, segmentSuffix)
	err := vfs.ReadNearbyPage(s.fs, segmentPath)
	if err != nil && mayUseProbe && s.options.ProbePath != "" {
		return vfs.ReadNearbyPage(vfs.LocateBeside(s.fs, s.options.ProbePath, segmentPath))
	}
	return err
}

// isSuspended requires the mutex.
func (s *Store) isSuspended(file *segmentFile) bool {
	return slices.ContainsFunc(s.suspended, func(current suspendedExtent) bool { return current.file == file })
}

// releaseSuspended forgets the suspended parts of the sorted ranges. It requires the mutex.
func (s *Store) releaseSuspended(ranges []Range) {
	previous := s.suspended
	s.suspended = nil
	for _, current := range previous {
		for _, part := range current.Subtract(ranges) {
			s.suspended = append(s.suspended, suspendedExtent{extent{Range: part, file: current.file}, current.isDamaged})
		}
	}
	for _, current := range previous {
		s.retireIfUnused(current.file)
	}
}

// RetrySuspendedRange verifies the start of one suspended extent, and serves it again if that succeeds.
func (s *Store) RetrySuspendedRange() (usage vfs.Usage, err error) {
	s.mutex.Lock()
	if len(s.suspended) == 0 {
		s.mutex.Unlock()
		return usage, nil
	}
	retried := s.suspended[0]
	expected := retried.file.durable.summary
	s.suspended = append(s.suspended[1:], retried)
	s.mutex.Unlock()
	if err = s.verifyFirstSpan(retried.file.id, &expected, retried.Range, &usage); err != nil {
		s.setHungRead(retried.file, false)
		return usage, err
	}
	s.update(func() {
		if slices.Contains(s.suspended, retried) {
			s.overlayExtent(retried.extent)
		}
	})
	return usage, nil
}

// verifyFirstSpan reads the header and the first span of served, where the cause of a suspension lies. It changes nothing.
func (s *Store) verifyFirstSpan(id int64, expected *summary, served Range, usage *vfs.Usage) error {
	var blocks []Block
	err := s.useSegment(id, usage, func(file dataFile) error {
		loaded, err := file.findReadableSlot(func(slot *header) bool {
			return slot.Start == expected.Start && slot.End >= served.End && slot.compactionPoint == expected.compactionPoint
		}, vfs.ErrDamaged)
		if err == nil {
			index := loaded.findSpan(served.Start)
			blocks, _, err = file.scanSpans(loaded.layout, index, index+1, served)
		}
		return err
	})
	for index := 0; index < len(blocks) && err == nil; index++ {
		err = s.resolveBlock(&blocks[index], usage)
	}
	return err
}

// ListSuspendedRanges returns the range of each extent that an I/O error has suspended, unsorted.
func (s *Store) ListSuspendedRanges() (ranges []Range) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, current := range s.suspended {
		if !current.isDamaged {
			ranges = append(ranges, current.Range)
		}
	}
	return ranges
}

// SuspendIfUnreadable takes the result of ListSuspendedRanges from before the store was reopened, and suspends the
// ranges that still fail a read. It writes nothing.
func (s *Store) SuspendIfUnreadable(ranges []Range) {
	for _, unreadable := range ranges {
		for _, v := range s.listViews(unreadable, maxRunCount) {
			// Unlike RetrySuspendedRange, this also reads the WAL pages that the span refers to.
			if _, _, err := s.readRun(v.Range, readBudget{}, &vfs.Usage{}); err != nil && !errors.Is(err, vfs.ErrDamaged) {
				_ = s.suspendRange(v.file, v.Range, err) // the coverage reports it
			}
		}
	}
}

// DropSuspendedRanges durably gives up the suspended ranges, and whatever Open could not read, so that their offsets can
// be used again.
func (s *Store) DropSuspendedRanges() error {
	if coverage := s.GetCoverage(); !coverage.HasSuspendedRanges && !coverage.HasReloadableFiles {
		return nil
	}
	s.ReleaseSkippedFiles()
	s.update(func() {
		partlyReadFiles := s.partlyReadFiles
		s.partlyReadFiles = nil
		for _, file := range partlyReadFiles {
			file.hasUnreadSlot = false
			s.retireIfUnused(file)
		}
		s.releaseSuspended([]Range{{0, math.MaxInt64}})
		s.isManifestStale = true
	})
	s.syncMutex.Lock()
	err := s.saveManifest(getCurrentMarks, &vfs.Usage{})
	s.syncMutex.Unlock()
	for isDone := false; err == nil && !isDone; { // Open would load a file that has left the manifest
		isDone, _, err = s.DeleteStep(0)
	}
	if err != nil {
		return err
	}
	return s.fs.SyncDirectory(s.directory)
}

func (f dataFile) loadMatchingSlot(expected *summary) (*header, error) {
	return f.findReadableSlot(func(slot *header) bool { return slot.summary == *expected }, vfs.ErrDamaged)
}

// findReadableSlot reads the slots one at a time, so that a bad sector in one leaves the other.
func (f dataFile) findReadableSlot(isUsable func(*header) bool, notFoundErr error) (*header, error) {
	for slot := range int64(slotCount) {
		data, _ := f.read(slot*vfs.Alignment, (slot+1)*vfs.Alignment) // without data, decoding fails
		if loaded, err := decodeHeader(data); err == nil && isUsable(loaded) {
			return loaded, nil
		}
	}
	return nil, notFoundErr
}

// ReleaseSkippedFiles lets DeleteStep remove the files that Open has left out. The caller knows
// that the store is complete without them. It does no I/O.
func (s *Store) ReleaseSkippedFiles() {
	s.update(func() { s.obsoleteIDs, s.skippedIDs = append(s.obsoleteIDs, s.skippedIDs...), nil })
}

package segment

import (
	"slices"

	"pacelog/internal/storage/vfs"
)

// Open may have read less of a file than it holds: nothing of a skipped file, and only the older state of one with an unread
// slot. The fault may pass, so a store that has gaps reads those files again.

// ReloadFile reads the header of one such file, and serves what Open has missed.
func (s *Store) ReloadFile() (usage vfs.Usage, err error) {
	s.syncMutex.Lock()
	defer s.syncMutex.Unlock()
	s.mutex.Lock()
	candidateIDs := slices.Clone(s.skippedIDs)
	for _, file := range s.partlyReadFiles {
		candidateIDs = append(candidateIDs, file.id)
	}
	s.reloadCount++
	s.mutex.Unlock()
	if len(candidateIDs) == 0 {
		return usage, nil
	}
	id := candidateIDs[s.reloadCount%len(candidateIDs)]
	var loaded *header
	var invalid []Range
	err = s.useSegment(id, &usage, func(file dataFile) (err error) {
		if loaded, err = file.loadHeader(); err != nil || loaded.pendingPosition == 0 {
			return err
		}
		if invalid, err = file.findInvalidPending(loaded); err != nil {
			return err
		}
		return file.sync()
	})
	if err != nil || loaded.isEmpty() {
		return usage, err
	}
	if err = s.syncDirectory(&usage); err == nil {
		s.update(func() { s.addReloadedFile(id, loaded, invalid) })
	}
	return usage, err
}

// addReloadedFile requires the mutex. It only fills gaps, and sets no marks, because the store may have compacted since.
func (s *Store) addReloadedFile(id int64, loaded *header, invalid []Range) {
	file, isSkipped := &segmentFile{id: id, isSealed: true}, slices.Contains(s.skippedIDs, id)
	added := Range{max(loaded.Start, loaded.replacedEnd), loaded.End}
	if !isSkipped {
		index := slices.IndexFunc(s.partlyReadFiles, func(other *segmentFile) bool { return other.id == id })
		if index < 0 || loaded.End < s.partlyReadFiles[index].written.End {
			return
		}
		file = s.partlyReadFiles[index]
		added.Start = max(added.Start, file.written.End)
	}
	var missing []Range
	if !added.isEmpty() {
		missing = added.Subtract(s.GetCoverage().Written)
	}
	intact := SubtractRanges(missing, invalid)
	if isSkipped && len(intact) == 0 {
		return
	}
	s.skippedIDs = slices.DeleteFunc(s.skippedIDs, func(other int64) bool { return other == id })
	s.forgetPartlyReadFile(file)
	file.written, file.durable, file.hasUnreadSlot, file.isInManifest = loaded.layout, loaded.layout, !loaded.isCompared, false
	if file.hasUnreadSlot {
		s.partlyReadFiles = append(s.partlyReadFiles, file)
	}
	for _, part := range intact {
		s.overlayExtent(extent{Range: part, file: file})
	}
	s.suspendInvalidPending(file, SubtractRanges(missing, intact))
	if s.hasExtent(file) {
		s.markRecentlyUsed(file)
	}
	s.retireIfUnused(file)
}

// SetUnsuppliedEnd takes the end of the last gap that no other replica can supply, or 0. A file with an unread slot that ends
// below it outlives retention, trims and compaction; until the first call, every such file does. It reports whether DeleteStep has
// files to remove as a result, and does no I/O.
func (s *Store) SetUnsuppliedEnd(end int64) (hasObsoleteFiles bool) {
	s.mutex.Lock()
	s.unsuppliedEnd = end
	hasObsoleteFiles = slices.ContainsFunc(s.partlyReadFiles, func(file *segmentFile) bool {
		return !s.hasExtent(file) && !s.isSuspended(file) && !s.mayHoldOnlyCopy(file)
	})
	s.mutex.Unlock()
	if hasObsoleteFiles {
		s.update(s.retirePartlyReadFiles)
	}
	return hasObsoleteFiles
}

// mayHoldOnlyCopy reports whether the unread slot of file may list records that are otherwise lost. It requires the mutex.
func (s *Store) mayHoldOnlyCopy(file *segmentFile) bool {
	return file.written.End < s.unsuppliedEnd && slices.Contains(s.partlyReadFiles, file)
}

// retirePartlyReadFiles requires the mutex.
func (s *Store) retirePartlyReadFiles() {
	for _, file := range slices.Clone(s.partlyReadFiles) {
		s.retireIfUnused(file)
	}
}

// suspendInvalidPending takes announced ranges that fail verification, after a power loss during their sync or by the wrong
// bytes of a read. It omits those of other files, so that the manifest's entries stay disjoint. It requires the mutex.
func (s *Store) suspendInvalidPending(file *segmentFile, invalid []Range) {
	for _, current := range s.suspended {
		invalid = SubtractRanges(invalid, []Range{current.Range})
	}
	for _, part := range invalid {
		s.suspended = append(s.suspended, suspendedExtent{extent{Range: part, file: file}, true})
	}
}

// forgetPartlyReadFile requires the mutex.
func (s *Store) forgetPartlyReadFile(file *segmentFile) {
	s.partlyReadFiles = slices.DeleteFunc(s.partlyReadFiles, func(other *segmentFile) bool { return other == file })
}

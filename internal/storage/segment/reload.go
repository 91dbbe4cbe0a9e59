package segment

import (
	"slices"

	"pacelog/internal/storage/vfs"
)

// Open may have read less of a file than it holds: nothing of a skipped file, and only the older state of one with an unread
// slot. The fault may pass, so a store that has gaps reads those files again.

// ReloadFile reads the header of one such file, and serves what Open has missed if both slots are valid now.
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
		if loaded, err = file.loadHeader(); err != nil || !loaded.isCompared || loaded.pendingPosition == 0 {
			return err
		}
		if invalid, err = file.findInvalidPending(loaded); err != nil {
			return err
		}
		return file.sync()
	})
	if err != nil || !loaded.isCompared || loaded.isEmpty() {
		return usage, err
	}
	if err = s.syncDirectory(&usage); err == nil {
		s.update(func() { s.addReloadedFile(id, loaded, invalid) })
	}
	return usage, err
}

// addReloadedFile requires the mutex.
func (s *Store) addReloadedFile(id int64, loaded *header, invalid []Range) {
	added := Range{max(loaded.Start, loaded.replacedEnd), loaded.End}
	file := &segmentFile{id: id, isSealed: true}
	if index := slices.IndexFunc(s.partlyReadFiles, func(other *segmentFile) bool { return other.id == id }); index >= 0 {
		if file = s.partlyReadFiles[index]; loaded.End < file.written.End {
			return
		}
		added.Start = max(added.Start, file.written.End)
		s.partlyReadFiles, file.hasUnreadSlot, file.isInManifest = slices.Delete(s.partlyReadFiles, index, index+1), false, false
	} else if index := slices.Index(s.skippedIDs, id); index >= 0 && len(invalid) == 0 {
		s.skippedIDs = slices.Delete(s.skippedIDs, index, index+1)
	} else {
		return
	}
	file.written, file.durable = loaded.layout, loaded.layout
	// Only gaps are filled, and without marks: the store may have compacted since.
	for _, part := range SubtractRanges(added.Subtract(invalid), s.GetCoverage().Written) {
		s.overlayExtent(extent{Range: part, file: file})
	}
	if s.retireIfUnused(file); s.hasExtent(file) {
		s.markRecentlyUsed(file)
	}
}

// forgetPartlyReadFile requires the mutex.
func (s *Store) forgetPartlyReadFile(file *segmentFile) {
	s.partlyReadFiles = slices.DeleteFunc(s.partlyReadFiles, func(other *segmentFile) bool { return other == file })
}

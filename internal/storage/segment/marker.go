package segment

import (
	"errors"
	"fmt"
	"io/fs"
	"path"
	"slices"

	"pacelog/internal/storage/vfs"
)

const markerFormat = "marker-%d-%d"

// marker is the name of an empty file, which holds what the segment files cannot show about damaged and missing ones.
// It is renamed without a sync, so after a power loss it may be outdated or absent. No record depends on it.
type marker struct {
	// syncedEndID is above the IDs of files that have been synced, and at most that of any file that has not.
	syncedEndID int64
	// logStart is the argument of the latest RecordLogStart.
	logStart int64
}

func parseMarker(name string) (parsed marker, isMarker bool) {
	_, err := fmt.Sscanf(name, markerFormat, &parsed.syncedEndID, &parsed.logStart)
	return parsed, err == nil
}

// CanWriteMarker returns the result of AllowsMarker.
func (o Options) CanWriteMarker() bool { return o.AllowsMarker != nil && o.AllowsMarker() }

// RecordLogStart stores the group's log start, which tells a recovery without a WAL that earlier offsets are not lost.
func (s *Store) RecordLogStart(logStart int64) {
	s.updateMarker(func(changed *marker) { changed.logStart = logStart })
}

// getSyncedEndID returns marker.syncedEndID for the time after requests and the directory are synced. It requires the mutex.
func (s *Store) getSyncedEndID(requests []syncRequest) int64 {
	for _, id := range s.unsyncedIDs {
		if !slices.ContainsFunc(requests, func(request syncRequest) bool { return request.file.id == id }) {
			return id
		}
	}
	return s.nextID
}

// forgetUnsyncedID follows the first sync or the removal of a file. It requires the mutex.
func (s *Store) forgetUnsyncedID(id int64) {
	s.unsyncedIDs = slices.DeleteFunc(s.unsyncedIDs, func(other int64) bool { return other == id })
}

// updateMarker ignores a failure of the disk, which must stop no sync or deletion. The next change repeats the attempt.
func (s *Store) updateMarker(change func(*marker)) {
	if !s.options.CanWriteMarker() {
		return
	}
	s.markerMutex.Lock()
	defer s.markerMutex.Unlock()
	changed := s.marker
	if change(&changed); changed == s.marker {
		return
	}
	s.update(func() { s.marker = changed })
	name, err := fmt.Sprintf(markerFormat, changed.syncedEndID, changed.logStart), fs.ErrNotExist
	if s.markerName != "" {
		err = s.fs.Rename(path.Join(s.directory, s.markerName), path.Join(s.directory, name))
	}
	if errors.Is(err, fs.ErrNotExist) {
		err = useFile(s.fs, path.Join(s.directory, name), vfs.Create, new(vfs.Usage), func(dataFile) error { return nil })
	}
	if err == nil {
		s.markerName = name
	}
}

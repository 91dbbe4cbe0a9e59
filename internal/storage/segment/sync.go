package segment

import (
	"errors"
	"fmt"
	"io/fs"
	"math"

	"pacelog/internal/storage/vfs"
)

// syncRequest is one dirty file at the start of a Sync.
type syncRequest struct {
	file             *segmentFile
	written, durable *layout
}

// Sync makes everything written before the call durable. After an error, those ranges leave the coverage.
// A concurrent caller's Sync can be the one that fails, so Coverage.Durable is the authority.
//
// It costs one sync per dirty file, one of the directory if a file is new, and rarely two for the manifest.
func (s *Store) Sync() (usage vfs.Usage, err error) {
	s.syncMutex.Lock()
	defer s.syncMutex.Unlock()
	var requests []syncRequest
	hasNewFile := false
	s.mutex.Lock()
	for _, file := range s.resident {
		if file.isDirty() {
			requests = append(requests, syncRequest{file, file.written, file.durable})
			hasNewFile = hasNewFile || file.durable.isEmpty()
		}
	}
	syncedEndID := s.getSyncedEndID(requests)
	s.mutex.Unlock()

	var directoryErr error
	if hasNewFile {
		directoryErr = s.syncDirectory(&usage)
	}
	isSynced := true // err omits the failure of a file that was deleted meanwhile
	for _, request := range requests {
		syncErr := directoryErr
		if syncErr == nil || !request.durable.isEmpty() {
			syncErr = s.useSegment(request.file.id, &usage, request.syncFile)
		}
		isSynced = isSynced && syncErr == nil
		s.update(func() { err = errors.Join(err, s.finishSync(request, syncErr)) })
	}
	if err != nil {
		_, removeErr := s.removeObsoleteFile()
		return usage, errors.Join(err, removeErr)
	}
	if hasNewFile && isSynced {
		s.updateMarker(func(changed *marker) { changed.syncedEndID = syncedEndID })
	}
	if s.isManifestDue() {
		// The data is durable without the manifest, and the next Sync tries again.
		_ = s.saveManifest(getCurrentMarks, &usage)
	}
	return usage, nil
}

// syncFile announces the new blocks in one header slot, syncs, and confirms them in the other. The
// confirmation needs no sync of its own: if it is lost, Open verifies the announced blocks instead.
func (r syncRequest) syncFile(opened dataFile) error {
	slot, replacedEnd := r.file.pendingSlot, r.file.replacedEnd
	err := opened.writeHeader(header{
		layout: r.written, pendingPosition: r.durable.endPosition, pendingOffset: r.durable.End, replacedEnd: replacedEnd,
	}, slot, 1)
	if err == nil {
		err = opened.sync()
	}
	if err != nil {
		// Withdraw the announcement, so that a later Open does not adopt what this sync failed to store.
		return errors.Join(err, opened.writeHeader(header{layout: r.durable, replacedEnd: replacedEnd}, slot, 1))
	}
	r.file.pendingSlot = 1 - slot
	_ = opened.writeHeader(header{layout: r.written, replacedEnd: replacedEnd}, r.file.pendingSlot, 1)
	return nil
}

// finishSync requires the mutex.
func (s *Store) finishSync(request syncRequest, syncErr error) error {
	file := request.file
	switch {
	case syncErr == nil:
		file.durable = request.written
		s.forgetUnsyncedID(file.id)
		return nil
	case !s.hasExtent(file): // deleted meanwhile
		return nil
	case errors.Is(syncErr, fs.ErrNotExist):
		s.dropDamagedRange(file, file.written.Range)
		return fmt.Errorf("%w: %w", vfs.ErrDamaged, syncErr)
	}
	s.dropRange(file, Range{file.durable.End, math.MaxInt64})
	file.withdrawnReferences = file.written.references
	file.written, file.isSealed = file.durable, true
	return syncErr
}

// syncDirectory requires syncMutex.
func (s *Store) syncDirectory(usage *vfs.Usage) error {
	if !s.isParentSynced {
		if err := s.syncParent(usage); err != nil {
			return err
		}
		s.isParentSynced = true
	}
	usage.SyncCount++
	if err := s.fs.SyncDirectory(s.directory); err != nil {
		return fmt.Errorf("sync segment directory: %w", err)
	}
	return nil
}

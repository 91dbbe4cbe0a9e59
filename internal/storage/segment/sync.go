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
	isAnnounced      bool // its pending slot may have been written
	err              error
}

// storeSync is the part of one store in SyncStores. All its methods require the store's syncMutex.
type storeSync struct {
	*Store
	requests     []syncRequest
	syncedEndID  int64
	hasNewFile   bool
	directoryErr error
}

// Sync makes everything written before the call durable. After an error, those ranges leave the coverage.
// A concurrent caller's Sync can be the one that fails, so Coverage.Durable is the authority.
//
// It costs one sync for the dirty files, one of the directory if a file is new, and rarely two for the manifest.
func (s *Store) Sync() (vfs.Usage, error) {
	usage, errs := SyncStores([]*Store{s})
	return usage, errs[0]
}

// SyncStores is Sync for distinct stores of one file system, which share the syncs and fail independently. Concurrent
// calls may have at most one store in common.
func SyncStores(stores []*Store) (usage vfs.Usage, errs []error) {
	parts := make([]storeSync, len(stores))
	var directorySyncs, fileSyncs []func()
	for index, store := range stores {
		store.syncMutex.Lock()
		defer store.syncMutex.Unlock()
		part := &parts[index]
		if part.listDirtyFiles(store); part.hasNewFile {
			part.directoryErr = store.ensureParentSynced(&usage)
		}
		if part.hasNewFile && part.directoryErr == nil {
			directorySyncs = append(directorySyncs, func() { part.directoryErr = store.syncDirectory(new(vfs.Usage)) })
		}
	}
	runSharedSyncs(stores, directorySyncs, &usage)
	for index := range parts {
		fileSyncs = append(fileSyncs, parts[index].announceBlocks(&usage)...)
	}
	runSharedSyncs(stores, fileSyncs, &usage)
	for index := range parts {
		errs = append(errs, parts[index].finishRequests(&usage))
	}
	return usage, errs
}

func runSharedSyncs(stores []*Store, syncs []func(), usage *vfs.Usage) {
	if len(syncs) > 0 {
		usage.SyncCount++
		stores[0].fs.RunSyncs(syncs)
	}
}

func (s *storeSync) listDirtyFiles(store *Store) {
	s.Store = store
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, file := range s.resident {
		if file.isDirty() {
			s.requests = append(s.requests, syncRequest{file: file, written: file.written, durable: file.durable})
			s.hasNewFile = s.hasNewFile || file.durable.isEmpty()
		}
	}
	s.syncedEndID = s.getSyncedEndID(s.requests)
}

// announceBlocks writes the new blocks of each file to one header slot, and returns the syncs that must follow.
func (s *storeSync) announceBlocks(usage *vfs.Usage) (syncs []func()) {
	for index := range s.requests {
		r := &s.requests[index]
		if s.directoryErr != nil && r.durable.isEmpty() {
			r.err = s.directoryErr
			continue
		}
		r.isAnnounced = true
		announcement := header{layout: r.written, pendingPosition: r.durable.endPosition, pendingOffset: r.durable.End}
		if r.err = s.writePendingSlot(r.file, announcement, usage); r.err == nil {
			syncs = append(syncs, func() { r.err = s.useSegment(r.file.id, new(vfs.Usage), dataFile.sync) })
		}
	}
	return syncs
}

func (s *storeSync) writePendingSlot(file *segmentFile, content header, usage *vfs.Usage) error {
	content.replacedEnd = file.replacedEnd
	return s.useSegment(file.id, usage, func(opened dataFile) error { return opened.writeHeader(content, file.pendingSlot, 1) })
}

// finishRequests confirms the synced blocks in the other header slot. The confirmation needs no sync of its own: if it
// is lost, Open verifies the announced blocks instead. If its write fails, so does the request, because the blocks would
// depend on one slot for good.
func (s *storeSync) finishRequests(usage *vfs.Usage) (err error) {
	isSynced := true // err omits the failure of a file that was deleted meanwhile
	for _, request := range s.requests {
		if request.err == nil {
			request.file.pendingSlot = 1 - request.file.pendingSlot
			request.err = s.writePendingSlot(request.file, header{layout: request.written}, usage)
		} else if request.isAnnounced {
			// Withdraw the announcement, so that a later Open does not adopt what this sync failed to store.
			_ = s.writePendingSlot(request.file, header{layout: request.durable}, usage)
		}
		isSynced = isSynced && request.err == nil
		s.update(func() { err = errors.Join(err, s.finishSync(request)) })
	}
	if err != nil {
		_, removeErr := s.removeObsoleteFile()
		return errors.Join(err, removeErr)
	}
	if s.hasNewFile && isSynced {
		s.updateMarker(func(changed *marker) { changed.syncedEndID = s.syncedEndID })
	}
	if s.isManifestDue() {
		// The data is durable without the manifest, and the next Sync tries again.
		_ = s.saveManifest(getCurrentMarks, usage)
	}
	return nil
}

// finishSync requires the mutex.
func (s *Store) finishSync(request syncRequest) error {
	file, syncErr := request.file, request.err
	switch {
	case syncErr == nil:
		file.durable = request.written
		s.forgetUnsyncedID(file.id)
		return nil
	case !s.hasExtent(file): // deleted meanwhile
		return nil
	}
	file.withdrawnReferences = file.written.references
	if errors.Is(syncErr, fs.ErrNotExist) {
		s.suspendLocked(file, file.written.Range, true)
		syncErr = fmt.Errorf("%w: %w", vfs.ErrDamaged, syncErr)
	}
	s.dropRange(file, Range{file.durable.End, math.MaxInt64})
	file.written, file.isSealed = file.durable, true
	return syncErr
}

// ensureParentSynced requires syncMutex.
func (s *Store) ensureParentSynced(usage *vfs.Usage) (err error) {
	if !s.isParentSynced {
		err = s.syncParent(usage)
		s.isParentSynced = err == nil
	}
	return err
}

// syncDirectory requires syncMutex.
func (s *Store) syncDirectory(usage *vfs.Usage) error {
	if err := s.ensureParentSynced(usage); err != nil {
		return err
	}
	usage.SyncCount++
	if err := s.fs.SyncDirectory(s.directory); err != nil {
		return fmt.Errorf("sync segment directory: %w", err)
	}
	return nil
}

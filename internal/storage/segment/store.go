// Package segment stores the committed record batches of one group, addressed by offset. A store may
// hold any set of offset ranges: what it lacks between the log start and the log end is a gap.
//
// Methods that return vfs.Usage block on the disk and do a small, bounded amount of I/O (about 256 KiB
// unless the arguments ask for more). All methods are safe for concurrent use, leave no goroutine, read
// no clock and do not depend on map order. Methods without vfs.Usage never wait for the disk.
//
// docs/contributing/formats.md describes the files and their recovery.
package segment

import (
	"errors"
	"fmt"
	"path"
	"slices"
	"sync"
	"sync/atomic"

	"pacelog/internal/storage/vfs"
)

var (
	// ErrNotHeld reports a read that starts at an offset which the store does not hold.
	ErrNotHeld = errors.New("offset is not held")
	// ErrDigestMismatch reports a block that belongs to a different log than its neighbour.
	ErrDigestMismatch = errors.New("running digest contradicts the adjacent range")
)

const (
	segmentSuffix   = ".seg"
	keysSuffix      = ".keys"
	temporarySuffix = ".tmp"

	maxAppendableCount  = 8 // one for live data, the others for gaps; the least recently written is sealed
	maxCachedIndexCount = 4 // of final segments, at most 4 KiB each
)

// segmentFile is the state of one file. Store.mutex guards it, except where noted.
type segmentFile struct {
	id               int64 // constant; where files overlap, the higher ID wins
	written, durable *layout
	isSealed         bool // takes no more blocks
	isInManifest     bool // the manifest has its final summary
	pendingSlot      int  // the header slot that is not known to be durable; guarded by Store.syncMutex
	// replacedEnd is what this process has written to the header, or 0. Store.syncMutex guards it.
	replacedEnd   int64
	appendTimeCap int64 // see CapAppendTimes; 0 if there is none
	// hasHungRead reports that SuspendFiles or SuspendForReplacement has suspended the file, and no retry has failed since.
	hasHungRead bool
	// hasUnwritableHeader reports a media error while replacedEnd was written.
	hasUnwritableHeader bool
	// hasUnreadSlot reports that Open could use only one header slot. The other may be newer, so every Open reads both.
	hasUnreadSlot bool
	// withdrawnReferences is written.references before a sync failed.
	withdrawnReferences WALFiles
}

func (f *segmentFile) isDirty() bool { return f.written != f.durable }

// isFinal reports that the file's content will not change.
func (f *segmentFile) isFinal() bool { return f.isSealed && !f.isDirty() }

// Store is the segment files of one group. Damage that two reads agree on suspends the damaged range,
// which makes it a gap, and returns vfs.ErrDamaged.
type Store struct {
	fs        vfs.FS
	directory string
	options   Options
	coverage  atomic.Pointer[Coverage]

	writeMutex   sync.Mutex // serializes Write
	hasDirectory bool

	hasRepairSource atomic.Bool
	isErrorLasting  atomic.Bool

	syncMutex      sync.Mutex // serializes changes to header slots and to the manifest
	isParentSynced bool
	reloadCount    int    // selects the next file of ReloadFile
	minParentSync  uint64 // the first of Options.ParentSyncs that is known to follow the directory's creation

	markerMutex sync.Mutex // serializes updateMarker
	markerName  string     // empty if there is no marker file

	scrubMutex sync.Mutex
	sweep      scrubPosition
	failedRead atomic.Pointer[failedRead] // its position requires scrubMutex

	mutex           sync.Mutex        // never held during I/O
	extents         []extent          // sorted and disjoint
	resident        []*segmentFile    // the files whose index is in memory, least recently used first
	obsoleteIDs     []int64           // files without an extent, to be deleted
	suspended       []suspendedExtent // see unreadable.go
	skippedIDs      []int64           // files that Open could not use; see ReleaseSkippedFiles
	partlyReadFiles []*segmentFile    // those with hasUnreadSlot that are not obsolete
	unsuppliedEnd   int64             // see SetUnsuppliedEnd
	unsyncedIDs     []int64           // ascending; files of Write that may exist and have never been synced
	marker          marker            // changes under markerMutex too
	nextID          int64
	deletedEnd      int64 // DeleteStep has removed extents up to here
	damageCount     int64
	lastDamage      Damage
	timeFloors      []timeFloor // never modified in place
	logEndAges      []byte
	isManifestStale bool // a range was dropped that the files alone would restore
	// obsoleteReferrers is the obsolete files with references, until their removal is durable.
	obsoleteReferrers []*segmentFile
}

func (s *Store) getPath(id int64, suffix string) string {
	return path.Join(s.directory, fmt.Sprintf("%010d%s", id, suffix))
}

func (s *Store) useSegment(id int64, usage *vfs.Usage, operation func(dataFile) error) error {
	return useFile(s.fs, s.getPath(id, segmentSuffix), vfs.Existing, usage, operation)
}

// update runs change under the mutex and publishes the resulting coverage.
func (s *Store) update(change func()) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	change()
	s.evictIndexes()
	coverage := s.computeCoverage()
	s.releaseSuspended(coverage.Durable)
	coverage.HasSuspendedRanges, coverage.HasSkippedFiles = len(s.suspended) > 0, len(s.skippedIDs) > 0
	coverage.HasReloadableFiles = len(s.skippedIDs)+len(s.partlyReadFiles) > 0
	coverage.HungRanges, coverage.RecordedLogStart = s.listHungRanges(), s.marker.logStart
	s.coverage.Store(coverage)
}

func (s *Store) allocateID() int64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.nextID++
	return s.nextID - 1
}

// markRecentlyUsed requires the mutex and the index of file in memory.
func (s *Store) markRecentlyUsed(file *segmentFile) {
	s.resident = append(slices.DeleteFunc(s.resident, func(other *segmentFile) bool { return other == file }), file)
}

// evictIndexes enforces maxAppendableCount and maxCachedIndexCount. It requires the mutex.
func (s *Store) evictIndexes() {
	appendableCount, cachedCount := 0, 0
	for index := len(s.resident) - 1; index >= 0; index-- {
		file := s.resident[index]
		if !file.isSealed {
			appendableCount++
			file.isSealed = appendableCount > maxAppendableCount
		}
		if !file.isFinal() || s.needsIndexForSize(file) {
			continue
		}
		if cachedCount++; cachedCount > maxCachedIndexCount {
			file.written = &layout{summary: file.written.summary}
			file.durable = file.written
			s.resident = slices.Delete(s.resident, index, index+1)
		}
	}
}

// sealBelow seals the files that start below offset. It requires the mutex.
func (s *Store) sealBelow(offset int64) {
	for _, file := range s.resident {
		file.isSealed = file.isSealed || file.written.Start < offset
	}
}

// Close releases the store. No other call may be running. It does not sync.
func (s *Store) Close() error {
	s.update(func() { s.extents, s.resident = nil, nil })
	return nil
}

package segment

import (
	"errors"
	"fmt"
	"io/fs"
	"math"
	"path"
	"slices"
	"strconv"
	"strings"

	"pacelog/internal/storage/vfs"
)

// Open loads or creates the store in directory, reading a bounded amount however much is retained.
// Everything that the store holds on return is durable. It needs no free disk space.
func Open(fileSystem vfs.FS, directory string, options Options) (*Store, vfs.Usage, error) {
	if options.ParentSyncs == nil {
		options.ParentSyncs = new(ParentSyncs)
	}
	loader := storeLoader{
		Store: &Store{fs: fileSystem, directory: directory, options: options.applyDefaults(), unsuppliedEnd: math.MaxInt64},
		files: map[int64]*segmentFile{},
	}
	if err := loader.load(); err != nil {
		return nil, loader.usage, fmt.Errorf("open segment store %s: %w", directory, err)
	}
	return loader.Store, loader.usage, nil
}

// storeLoader has the only reference to its store, so it takes no lock. All files that it finds are
// sealed: what lies beyond their verified end is then never overwritten or interpreted.
type storeLoader struct {
	*Store
	usage              vfs.Usage
	files              map[int64]*segmentFile
	needsDirectorySync bool
	emptyIDs           []int64 // of the files that were never synced, which a crash leaves in most stores
	// doubtfulIDs are the files that may hold more than their reads have shown. They are kept even if nothing is served from them.
	doubtfulIDs []int64
	// damagedExtents have failed verification in an earlier process.
	damagedExtents []extent
}

func (l *storeLoader) load() error {
	names, err := l.listDirectory()
	if err != nil {
		return err
	}
	var ids []int64
	for _, name := range names {
		if id, isSegment := parseID(name, segmentSuffix); isSegment {
			ids = append(ids, id)
			l.nextID = max(l.nextID, id+1)
		} else if parsed, isMarker := parseMarker(name); isMarker {
			l.marker, l.markerName, l.nextID = parsed, name, max(l.nextID, parsed.syncedEndID)
		}
	}
	slices.Sort(ids)
	if slices.Contains(names, manifestName) {
		if err = l.loadManifest(); err != nil {
			return err
		}
	}
	if slices.Contains(names, logEndAgesName) {
		l.loadLogEndAges()
	}
	if slices.Contains(names, timeFloorsName) {
		if err = l.loadTimeFloors(); err != nil {
			return err
		}
	}
	for _, id := range ids {
		if file := l.files[id]; file == nil || !file.isInManifest {
			if err = l.loadSegment(id); err != nil {
				return err
			}
		}
	}
	l.dropMissingFiles(ids)
	l.suspendDamagedExtents()
	l.isParentSynced = len(l.extents) > 0 // Sync announces blocks only after it has synced the parent
	if err = l.removeUnusedFiles(names); err != nil {
		return err
	}
	l.update(func() { l.obsoleteIDs, l.obsoleteReferrers = nil, nil })
	l.loadIndexesForSize(&l.usage)
	return nil
}

func (l *storeLoader) listDirectory() ([]string, error) {
	names, err := l.fs.List(l.directory)
	if errors.Is(err, fs.ErrNotExist) {
		err = l.fs.MakeDirectory(l.directory)
	}
	l.hasDirectory, l.minParentSync = err == nil, math.MaxUint64
	if l.hasDirectory {
		l.minParentSync = l.options.ParentSyncs.startCount.Load() + 1
	}
	if vfs.IsOutOfSpace(err) {
		return nil, nil // Write creates the directory
	}
	return names, err
}

func parseID(name, suffix string) (int64, bool) {
	digits, hasSuffix := strings.CutSuffix(name, suffix)
	if !hasSuffix {
		return 0, false
	}
	id, err := strconv.ParseUint(digits, 10, 62)
	return int64(id), err == nil
}

func (l *storeLoader) loadManifest() error {
	loaded, err := l.readManifest(&l.usage)
	if errors.Is(err, vfs.ErrDamaged) || l.options.SkipsUnreadableManifest && vfs.IsMediaError(err) {
		l.isManifestStale = true
		return nil
	}
	l.nextID = max(l.nextID, loaded.nextID)
	l.extents = make([]extent, 0, len(loaded.entries))
	for index := range loaded.entries {
		entry := &loaded.entries[index]
		file := l.files[entry.id]
		if file == nil {
			stored := &layout{summary: entry.summary}
			file = &segmentFile{id: entry.id, written: stored, durable: stored, isSealed: true, isInManifest: entry.isFinal != 0}
			l.files[entry.id] = file
		}
		l.extents = append(l.extents, extent{entry.served, entry.marks, file})
		if entry.isFinal == finalAndDamaged {
			file.isInManifest, l.damagedExtents = false, append(l.damagedExtents, extent{Range: entry.served, file: file})
		}
	}
	return err
}

// loadSegment adds what the file holds beyond its entries in the manifest.
func (l *storeLoader) loadSegment(id int64) error {
	var loaded *header
	var invalid []Range
	var isOverwritten bool
	err := l.useSegment(id, &l.usage, func(file dataFile) (err error) {
		loaded, err = file.loadHeader()
		if vfs.IsMediaError(err) && l.options.SkipsUnreadableManifest && !l.options.SkipsUnreadableFiles {
			// No other replica can supply the file. After a power loss, this slot may lack the last sync.
			loaded, err = file.findReadableSlot(func(slot *header) bool { return !slot.isEmpty() }, err)
		}
		if err != nil || loaded.pendingPosition == 0 {
			// A power loss before the first sync leaves a blank slot.
			isOverwritten = errors.Is(err, vfs.ErrDamaged) && (id < l.marker.syncedEndID || file.areSlotsWritten())
			return err
		}
		if invalid, err = file.findInvalidPending(loaded); err != nil {
			return err
		}
		// The process may have died before the sync, with the blocks still in the device's cache.
		l.needsDirectorySync = true
		return file.sync()
	})
	file := l.files[id]
	isSkipped := l.options.SkipsUnreadableFiles && vfs.IsMediaError(err) && l.hasBadSector(id)
	// An unread slot beside an empty one may hold the first sync, whose confirmation a power loss has removed.
	mayBeUnsynced := err == nil && loaded.isEmpty() && file == nil && id >= l.marker.syncedEndID
	isUnsynced := mayBeUnsynced && loaded.isCompared
	if !isUnsynced && (err != nil || !loaded.isCompared || len(invalid) > 0) {
		l.doubtfulIDs = append(l.doubtfulIDs, id)
	}
	if isSkipped || isOverwritten && file == nil {
		l.lastDamage = Damage{Path: l.getPath(id, segmentSuffix)}
		l.damageCount++
	} else if errors.Is(err, vfs.ErrDamaged) && file == nil || mayBeUnsynced && !isUnsynced {
		l.unsyncedIDs = append(l.unsyncedIDs, id) // or the marker would pass it, and the next Open report damage
	}
	if isUnsynced {
		l.emptyIDs = append(l.emptyIDs, id)
	}
	if isSkipped || errors.Is(err, vfs.ErrDamaged) || err == nil && loaded.isEmpty() {
		if file != nil {
			l.dropDamagedRange(file, file.written.Range)
		}
		return nil
	}
	if err != nil {
		return err
	}
	added := loaded.Range
	if file == nil {
		file = &segmentFile{id: id, isSealed: true}
		l.files[id] = file
	} else {
		added.Start = file.written.End
		l.dropDamagedRange(file, Range{loaded.End, file.written.End})
	}
	added.Start = max(added.Start, loaded.replacedEnd)
	file.written, file.durable, file.hasUnreadSlot = loaded.layout, loaded.layout, !loaded.isCompared
	l.needsDirectorySync = l.needsDirectorySync || loaded.cleanPoint > 0 // the rename of a compaction output
	for _, intact := range added.Subtract(invalid) {
		l.overlayExtent(extent{intact, loaded.marks, file})
	}
	l.suspendInvalidPending(file, SubtractRanges(invalid, []Range{{0, added.Start}}))
	if l.hasExtent(file) {
		if file.hasUnreadSlot {
			l.partlyReadFiles = append(l.partlyReadFiles, file)
		}
		l.markRecentlyUsed(file)
		l.evictIndexes()
	}
	return nil
}

// suspendDamagedExtents reads one span of each, and leaves those served whose damage has passed.
func (l *storeLoader) suspendDamagedExtents() {
	for _, damaged := range l.damagedExtents {
		file := damaged.file
		if l.hasExtent(file) && l.verifyFirstSpan(file.id, &file.durable.summary, damaged.Range, &l.usage) != nil {
			l.addSuspended(file, damaged.Range, true)
			l.cutExtents(damaged.Range, func(other *segmentFile) bool { return other == file })
		}
	}
	l.update(func() {}) // releases what other files hold
}

// hasBadSector repeats the reads of loadSegment. An error of the whole disk must not cause a rebuild.
func (l *storeLoader) hasBadSector(id int64) bool {
	return vfs.IsBadSector(func() error {
		var readErr error
		_ = l.useSegment(id, &l.usage, func(file dataFile) error { // a failure to open the file is no bad sector
			var loaded *header
			if loaded, readErr = file.loadHeader(); readErr == nil && loaded.pendingPosition != 0 {
				_, readErr = file.findInvalidPending(loaded)
			}
			return nil
		})
		return readErr
	}, func() error { return l.readOtherPage(id, l.options.IsErrorLasting) })
}

// dropMissingFiles handles the manifest's files that are gone. They do not count as damage: DeleteStep does
// not save the manifest, and any subset of its deletions may survive a power loss.
func (l *storeLoader) dropMissingFiles(ids []int64) {
	l.extents = slices.DeleteFunc(l.extents, func(candidate extent) bool {
		_, isFound := slices.BinarySearch(ids, candidate.file.id)
		return !isFound
	})
}

func (l *storeLoader) removeUnusedFiles(names []string) error {
	isUsed := make(map[int64]bool, len(l.extents))
	for index := range l.extents {
		isUsed[l.extents[index].file.id] = true
	}
	for _, current := range l.suspended {
		isUsed[current.file.id] = true
	}
	for _, id := range l.doubtfulIDs {
		if !isUsed[id] {
			isUsed[id], l.skippedIDs = true, append(l.skippedIDs, id)
		}
	}
	var unusedNames []string
	hasReplacedFile := false
	for _, name := range names {
		id, isOwned := parseID(name, segmentSuffix)
		if !isOwned {
			id, isOwned = parseID(name, keysSuffix)
		}
		_, isOutput := parseID(name, temporarySuffix)
		_, isMarker := parseMarker(name)
		if isOwned && !isUsed[id] || isOutput || isMarker && name != l.markerName || name != manifestName && strings.HasPrefix(name, manifestName) {
			unusedNames, hasReplacedFile = append(unusedNames, name), hasReplacedFile || !isOwned || !slices.Contains(l.emptyIDs, id)
		}
	}
	hasReferences := len(l.obsoleteReferrers) > 0 ||
		slices.ContainsFunc(l.extents, func(served extent) bool { return served.file.written.hasReferences() })
	// A file that replaces others must have a durable name before they are removed.
	if l.needsDirectorySync || hasReferences || hasReplacedFile {
		if err := l.syncDirectory(&l.usage); err != nil {
			return err
		}
	}
	for _, name := range unusedNames {
		if err := l.fs.Remove(path.Join(l.directory, name)); err != nil {
			return err
		}
	}
	if hasReferences && len(unusedNames) > 0 {
		return l.syncDirectory(&l.usage) // as in releaseReferences
	}
	return nil
}

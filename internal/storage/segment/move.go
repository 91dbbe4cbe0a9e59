package segment

import (
	"errors"
	"fmt"
	"slices"

	"pacelog/internal/storage/vfs"
)

// Part is the share of one file in a range.
type Part struct {
	Range
	CompactionPoint int64 // of its blocks
	StoredBytes     int64
	IsMovable       bool // it is a whole file without references
}

// FindPart returns the first part of bounds that the store holds. It does no I/O.
func (s *Store) FindPart(bounds Range) (part Part, isFound bool) {
	views := s.listViews(bounds, 1)
	if len(views) == 0 {
		return Part{}, false
	}
	return views[0].getPart(), true
}

func (v *view) getPart() Part {
	return Part{
		Range: v.Range, CompactionPoint: v.layout.compactionPoint,
		StoredBytes: v.layout.prorate(v.layout.blockBytes, v.Range),
		IsMovable:   v.Range == v.layout.Range && !v.layout.hasReferences(),
	}
}

// MoveFile durably takes the file that holds exactly offsets from source, which must not be written. The result is
// that of writing its blocks. After a crash the file is in one of the two stores; after an error it may be in neither.
func (s *Store) MoveFile(source *Store, offsets Range) (usage vfs.Usage, err error) {
	v, err := source.prepareMove(offsets, &usage)
	if err != nil {
		return usage, err
	}
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	s.syncMutex.Lock()
	defer s.syncMutex.Unlock()
	if slices.ContainsFunc(s.GetCoverage().Written, offsets.overlaps) {
		return usage, fmt.Errorf("%s already holds a part of offsets %s", s.directory, offsets.format())
	}
	if err = s.ensureDirectory(); err == nil && !s.isParentSynced {
		err = s.syncDirectory(&usage) // Open assumes that a store with blocks has a durable name
	}
	if err != nil {
		return usage, err
	}
	file := &segmentFile{id: s.allocateID(), written: v.layout, durable: v.layout, isSealed: true}
	if err = s.fs.Rename(source.getPath(v.file.id, segmentSuffix), s.getPath(file.id, segmentSuffix)); err == nil {
		source.update(func() { source.dropRange(v.file, offsets) })
		err = s.syncDirectory(&usage)
	}
	s.update(func() {
		if err != nil {
			s.obsoleteIDs = append(s.obsoleteIDs, file.id)
			return
		}
		s.overlayExtent(extent{Range: offsets, file: file})
		s.markRecentlyUsed(file)
	})
	return usage, err
}

// prepareMove clears the marks in the file's header, which hold only beside the other files of its store. The header
// also announces the last span, so that Open syncs the directory if the process ends just after the rename.
func (s *Store) prepareMove(offsets Range, usage *vfs.Usage) (*view, error) {
	views := s.listViews(offsets, 1)
	if len(views) == 0 {
		return nil, fmt.Errorf("move %s of %s: %w", offsets.format(), s.directory, ErrNotHeld)
	}
	v := &views[0]
	if err := s.loadIndex(v, usage); err != nil {
		return nil, err
	}
	if v.Range != offsets || !v.getPart().IsMovable {
		return nil, fmt.Errorf("offsets %s of %s are not one whole file", offsets.format(), s.directory)
	}
	last := len(v.layout.spans) - 1
	cleared := header{
		layout: v.layout, pendingPosition: v.layout.getSpanPosition(last), pendingOffset: v.layout.getSpanRange(last).Start,
	}
	return v, s.useView(v, usage, func(file dataFile) error {
		for slot := range slotCount { // a power loss may tear one
			if err := errors.Join(file.writeHeader(cleared, slot, 1), file.sync()); err != nil {
				return err
			}
		}
		return nil
	})
}

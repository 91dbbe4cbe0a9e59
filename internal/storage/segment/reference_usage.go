package segment

import (
	"errors"
	"slices"

	"pacelog/internal/storage/vfs"
)

// MaxReferencedFileCount bounds the WAL files that one segment keeps from being deleted, and so the free space that a
// node needs to materialize its oldest references.
const MaxReferencedFileCount = 64

// WALFiles is a range of file numbers of one WAL. Its LogID is 0 for a block or a segment that has no reference block.
type WALFiles struct {
	LogID int64
	Range
}

// References is what a store needs of retained WAL files.
type References struct {
	// Files may overlap. It includes those of obsolete segments that a power loss could restore.
	Files []WALFiles
	// RawBytes is the part of Coverage.RawBytes that is in reference blocks.
	RawBytes int64
	// FirstAppendTime is that of the first of those blocks, in Unix milliseconds.
	FirstAppendTime int64
}

// extend returns the smallest range that contains r and other.
func (r Range) extend(other Range) Range {
	switch {
	case other.isEmpty():
		return r
	case r.isEmpty():
		return other
	}
	return Range{min(r.Start, other.Start), max(r.End, other.End)}
}

func (s *summary) hasReferences() bool { return s.references.LogID != 0 }

// acceptsReferences reports whether a block with added may join the segment.
func (s *summary) acceptsReferences(added WALFiles) bool {
	files := s.references.extend(added.Range)
	return s.isEmpty() || added.LogID == s.references.LogID && files.End-files.Start <= MaxReferencedFileCount
}

// getReferences includes the blocks of a failed sync, which a later Open may find.
func (f *segmentFile) getReferences() WALFiles {
	if f.withdrawnReferences.LogID != 0 {
		return f.withdrawnReferences
	}
	return f.written.references
}

func (r *References) addFiles(added WALFiles) {
	last := len(r.Files) - 1
	switch {
	case added.isEmpty():
	case last >= 0 && r.Files[last].LogID == added.LogID && added.Start <= r.Files[last].End && added.End >= r.Files[last].Start:
		r.Files[last].Range = r.Files[last].extend(added.Range)
	default:
		r.Files = append(r.Files, added)
	}
}

// computeReferences requires the mutex.
func (s *Store) computeReferences() (references References) {
	for _, file := range s.obsoleteReferrers {
		references.addFiles(file.getReferences())
	}
	for _, current := range s.suspended {
		references.addFiles(current.file.getReferences())
	}
	for _, file := range s.partlyReadFiles {
		if !s.hasExtent(file) {
			references.addFiles(file.getReferences())
		}
	}
	for index := range s.extents {
		references.addExtent(&s.extents[index])
	}
	return references
}

// GetReferences returns those of the extents that overlap bounds. It does no I/O.
func (s *Store) GetReferences(bounds Range) (references References) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for index := s.findExtent(bounds.Start); index < len(s.extents) && s.extents[index].overlaps(bounds); index++ {
		references.addExtent(&s.extents[index])
	}
	return references
}

func (r *References) addExtent(added *extent) {
	written := added.file.written
	if !written.hasReferences() {
		return
	}
	if r.RawBytes == 0 {
		r.FirstAppendTime = written.firstAppendTime
	}
	r.RawBytes += max(1, added.prorate(written.rawBytes, added.Range))
	r.addFiles(added.file.getReferences())
}

// releaseReferences follows the removal of the segment id. If that had references, it makes the removal durable, so
// that the segment cannot reappear without its WAL files.
func (s *Store) releaseReferences(id int64) error {
	isRemoved := func(file *segmentFile) bool { return file.id == id }
	s.mutex.Lock()
	hadReferences := slices.ContainsFunc(s.obsoleteReferrers, isRemoved)
	s.mutex.Unlock()
	if !hadReferences {
		return nil
	}
	if err := s.fs.SyncDirectory(s.directory); err != nil {
		return err
	}
	s.update(func() { s.obsoleteReferrers = slices.DeleteFunc(s.obsoleteReferrers, isRemoved) })
	return nil
}

// readSpans is readStoredSpans with all references resolved.
func (s *Store) readSpans(v *view, first, end int, usage *vfs.Usage) ([]Block, error) {
	blocks, err := s.readStoredSpans(v, first, end, usage)
	for index := 0; index < len(blocks) && err == nil; index++ {
		if err = s.resolveBlock(&blocks[index], usage); errors.Is(err, vfs.ErrDamaged) {
			return nil, s.reportDamage(v.file, blocks[index].Range, err)
		} else if err != nil {
			s.noteFailedRead(blocks[index].Range, err)
			return nil, err
		}
	}
	return blocks, err
}

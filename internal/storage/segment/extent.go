package segment

import (
	"math"
	"slices"
	"sort"
)

// extent is a range that the store serves from one file. It is the whole file unless damage or a newer
// file has cut parts out. The methods of Store in this file require the mutex.
type extent struct {
	Range
	marks
	file *segmentFile
}

// prorate returns the share of a total of the extent's file that falls into both the extent and part.
func (e *extent) prorate(total int64, part Range) int64 {
	return e.file.written.prorate(total, e.intersect(part))
}

// findExtent returns the index of the first extent that ends after offset.
func (s *Store) findExtent(offset int64) int {
	return sort.Search(len(s.extents), func(index int) bool { return s.extents[index].End > offset })
}

// getExtentAt returns the extent that holds offset, or nil.
func (s *Store) getExtentAt(offset int64) *extent {
	if index := s.findExtent(offset); index < len(s.extents) && s.extents[index].Start <= offset {
		return &s.extents[index]
	}
	return nil
}

func (s *Store) hasExtent(file *segmentFile) bool {
	for index := s.findExtent(file.written.Start); index < len(s.extents) && s.extents[index].Start < file.written.End; index++ {
		if s.extents[index].file == file {
			return true
		}
	}
	return false
}

// cutExtents removes removed from the extents whose file matches, and reports whether any changed.
func (s *Store) cutExtents(removed Range, matches func(*segmentFile) bool) bool {
	first := s.findExtent(removed.Start)
	end := first
	var kept []extent
	var cutFiles []*segmentFile
	for ; end < len(s.extents) && s.extents[end].Start < removed.End; end++ {
		current := s.extents[end]
		if removed.isEmpty() || !matches(current.file) {
			kept = append(kept, current)
			continue
		}
		for _, part := range current.Subtract([]Range{removed}) {
			kept = append(kept, extent{part, current.marks, current.file})
		}
		if !slices.Contains(cutFiles, current.file) {
			cutFiles = append(cutFiles, current.file)
		}
	}
	s.extents = slices.Replace(s.extents, first, end, kept...)
	for _, file := range cutFiles {
		file.isSealed = true
		s.retireIfUnused(file)
	}
	return len(cutFiles) > 0
}

// retireIfUnused queues a file without extents for deletion.
func (s *Store) retireIfUnused(file *segmentFile) {
	if s.hasExtent(file) || slices.Contains(s.obsoleteIDs, file.id) {
		return
	}
	s.resident = slices.DeleteFunc(s.resident, func(other *segmentFile) bool { return other == file })
	if !s.isSuspended(file) && !s.mayHoldOnlyCopy(file) {
		s.forgetPartlyReadFile(file)
		s.obsoleteIDs = append(s.obsoleteIDs, file.id)
		if file.written.hasReferences() {
			s.obsoleteReferrers = append(s.obsoleteReferrers, file)
		}
	}
}

// overlayExtent adds the parts of added that no file with the same or a higher ID holds.
func (s *Store) overlayExtent(added extent) {
	s.cutExtents(added.Range, func(file *segmentFile) bool { return file.id < added.file.id })
	var held []Range
	for index := s.findExtent(added.Start); index < len(s.extents) && s.extents[index].Start < added.End; index++ {
		held = append(held, s.extents[index].Range)
	}
	for _, part := range added.Subtract(held) {
		index := s.findExtent(part.Start)
		if index > 0 && s.extents[index-1].file == added.file && s.extents[index-1].End == part.Start {
			s.extents[index-1].End = part.End
		} else {
			s.extents = slices.Insert(s.extents, index, extent{part, added.marks, added.file})
		}
	}
}

// dropRange turns a range of file into a gap, and reports whether the store still served any of it. All
// files are sealed, so that the repair goes to a file with a higher ID.
func (s *Store) dropRange(file *segmentFile, dropped Range) bool {
	if !s.cutExtents(dropped, func(other *segmentFile) bool { return other == file }) {
		return false
	}
	s.sealBelow(math.MaxInt64)
	s.isManifestStale = true
	return true
}

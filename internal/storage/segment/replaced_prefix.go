package segment

import (
	"errors"
	"io/fs"
	"math"

	"pacelog/internal/storage/vfs"
)

// A file that the compaction point divides keeps its replaced blocks, whose keys may have been deleted since. Its own
// header says so, or the loss of the manifest and of the replacement would bring those records back.

// markReplacedPrefixes updates the headers of the files that are served from an offset of at most end. It requires
// syncMutex.
func (s *Store) markReplacedPrefixes(end int64, usage *vfs.Usage) error {
	hasEarlierExtent := map[int64]bool{}
	for _, v := range s.listViews(Range{0, end + 1}, math.MaxInt) {
		if !hasEarlierExtent[v.file.id] && v.Start > max(v.layout.Start, v.file.replacedEnd) {
			err := s.useSegment(v.file.id, usage, func(opened dataFile) error { return v.file.saveReplacedEnd(opened, v.Start) })
			if vfs.IsMediaError(err) {
				s.update(func() { v.file.hasUnwritableHeader = true })
			}
			// Open restores nothing from a file that is missing or has no valid header.
			if err != nil && !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, vfs.ErrDamaged) {
				return err
			}
		}
		hasEarlierExtent[v.file.id] = true
	}
	return nil
}

// saveReplacedEnd keeps the newest header durable in one slot while it writes the other.
func (f *segmentFile) saveReplacedEnd(opened dataFile, replacedEnd int64) error {
	newest, slot, err := opened.findNewestHeader()
	if vfs.IsMediaError(err) {
		return nil // a bad sector must not stop compaction: the scrubber replaces the file, or the next pass tries again
	}
	if err != nil {
		return err
	}
	if newest.replacedEnd < replacedEnd {
		newest.replacedEnd = replacedEnd
		for _, writtenSlot := range [...]int{1 - slot, slot} {
			if err = opened.sync(); err != nil {
				return err
			}
			f.pendingSlot = writtenSlot
			if err = opened.writeHeader(*newest, writtenSlot, 1); err != nil {
				return err
			}
		}
	}
	f.replacedEnd = newest.replacedEnd
	return nil
}

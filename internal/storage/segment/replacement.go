package segment

import "slices"

// Replacement is the progress of replacing a store's files, in offset order, by a peer's more compacted blocks.
type Replacement struct {
	Range  // of the file that was suspended last
	fileID int64
	// IsRepeated means that the file was suspended before, and backfill did not replace all of it.
	IsRepeated bool
}

// SuspendNextFile suspends the first extent after previous that ends by end and is compacted to less than
// compactionPoint, or the rest of previous unless a repetition made no progress. That is no damage, and the file stays
// until another durably holds its range. It does no I/O.
func (s *Store) SuspendNextFile(previous Replacement, end, compactionPoint int64) (next Replacement, isFound bool) {
	s.update(func() {
		isRemainder := func(current extent) bool {
			return current.file.id == previous.fileID && !current.intersect(previous.Range).isEmpty() &&
				(!previous.IsRepeated || current.Start > previous.Start)
		}
		index := slices.IndexFunc(s.extents, func(current extent) bool {
			return isRemainder(current) || current.Start >= previous.End && current.End <= min(end, current.file.durable.End) &&
				current.file.written.compactionPoint < compactionPoint
		})
		if isFound = index >= 0; isFound {
			current := s.extents[index]
			next = Replacement{current.Range, current.file.id, isRemainder(current)}
			s.suspended = append(s.suspended, extent{Range: current.Range, file: current.file})
			s.dropRange(current.file, current.Range)
		}
	})
	return next, isFound
}

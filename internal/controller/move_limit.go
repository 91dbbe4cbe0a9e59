package controller

const (
	// fullMoveBytes is the size from which a replica takes a whole one of its receiver's MaxMovesPerNode. A smaller one
	// takes its share, so that the one planning step per second does not limit the rate.
	fullMoveBytes = 256 << 20
	// minMoveBytes is charged for the membership changes of any move.
	minMoveBytes = fullMoveBytes / 32
)

// getMoveBytes returns what a move of the group counts toward its receiver's limit. An unknown size counts in full.
func getMoveBytes(storedBytes int64, isKnown bool) int64 {
	if !isKnown {
		return fullMoveBytes
	}
	return min(max(storedBytes, minMoveBytes), fullMoveBytes)
}

func (l *layout) isBusy(s *server) bool {
	return s.incomingBytes >= int64(l.catalog.Settings.MaxMovesPerNode)*fullMoveBytes
}

package compaction

// A pass that waits until dueGarbageShare of its range is garbage writes 1.5 bytes per byte that it removes, and each
// appended byte is removed at most once. The range is then 1.67 times the live data.
const dueGarbageShare = 0.4

// maxLiveFactor bounds the range at twice the live data, with a margin for the estimate's error.
const maxLiveFactor = 1.9

// IsPassDue reports whether the garbage pays for a pass to e.End.
func (e Estimate) IsPassDue() bool {
	return e.GarbageBytes > 0 && float64(e.GarbageBytes) >= dueGarbageShare*float64(e.TotalBytes)
}

// getLiveBytes follows a mass deletion only in part, so that it starts a pass and does not put the log over its
// bound. Garbage that was sampled late must not raise the bound.
func (e Estimate) getLiveBytes() float64 {
	totalBytes := float64(e.TotalBytes)
	earlierBytes := min(float64(e.peakLiveBytes), (1-dueGarbageShare)*totalBytes)
	return max(totalBytes-float64(e.GarbageBytes), earlierBytes, totalBytes/maxLiveFactor)
}

// GetDueBytes returns the size at which a pass is due if the live data stays the same.
func (e Estimate) GetDueBytes() int64 { return int64(e.getLiveBytes() / (1 - dueGarbageShare)) }

// GetHeadroomBytes returns the distance from GetDueBytes to the bound, for the appends during a pass.
func (e Estimate) GetHeadroomBytes() int64 {
	return int64(maxLiveFactor*e.getLiveBytes()) - e.GetDueBytes()
}

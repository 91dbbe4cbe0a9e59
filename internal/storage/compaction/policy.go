package compaction

// A pass that waits until dueGarbageShare of its range is garbage writes 2 bytes per byte that it removes, and each
// appended byte is removed at most once. The range is then 1.5 times the live data.
const dueGarbageShare = 1.0 / 3

// maxLiveFactor bounds the range. From 10 GB of live data on, the rest of twice that data covers the default retained
// bytes, the fixed part of the bound and the estimate's error.
const maxLiveFactor = 1.6

// IsPassDue reports whether the garbage pays for a pass to e.End.
func (e Estimate) IsPassDue() bool {
	return e.GarbageBytes > 0 && float64(e.GarbageBytes) >= dueGarbageShare*float64(e.TotalBytes)
}

// getLiveBytes follows a mass deletion only in part, so that it starts a pass and does not put the log over its
// bound. Garbage that was sampled late must not raise the bound, or it would rise with each pass of a flood.
func (e Estimate) getLiveBytes() float64 {
	totalBytes := float64(e.TotalBytes)
	// The peak is the largest error too, so it keeps the bound only at the size at which its pass was due.
	peakBytes := float64(e.peakLiveBytes) / (1 - dueGarbageShare) / maxLiveFactor
	earlierBytes := min(peakBytes, (1-dueGarbageShare)*totalBytes)
	return max(totalBytes-float64(e.GarbageBytes), earlierBytes)
}

// GetDueBytes returns the size at which a pass is due if the live data stays the same.
func (e Estimate) GetDueBytes() int64 { return int64(e.getLiveBytes() / (1 - dueGarbageShare)) }

// GetHeadroomBytes returns the distance from GetDueBytes to the bound, for the appends during a pass.
func (e Estimate) GetHeadroomBytes() int64 {
	return int64(maxLiveFactor*e.getLiveBytes()) - e.GetDueBytes()
}

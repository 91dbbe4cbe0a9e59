package compaction

// A pass that waits until dueGarbageShare of its range is garbage writes 1.5 bytes per byte that it removes, and each
// appended byte is removed at most once. The range is then 1.67 times the live data.
const dueGarbageShare = 0.4

// IsPassDue reports whether the garbage pays for a pass to e.End.
func (e Estimate) IsPassDue() bool {
	return e.GarbageBytes > 0 && float64(e.GarbageBytes) >= dueGarbageShare*float64(e.TotalBytes)
}

// getLiveBytes does not fall below its value at dueGarbageShare, so that a mass deletion starts a pass and does not
// put the log over its bound.
func (e Estimate) getLiveBytes() float64 {
	return max(float64(e.TotalBytes-e.GarbageBytes), (1-dueGarbageShare)*float64(e.TotalBytes))
}

// GetDueBytes returns the size at which a pass is due if the live data stays the same.
func (e Estimate) GetDueBytes() int64 { return int64(e.getLiveBytes() / (1 - dueGarbageShare)) }

// GetHeadroomBytes returns the distance from GetDueBytes to twice the live data, for the appends during a pass.
func (e Estimate) GetHeadroomBytes() int64 { return int64(2*e.getLiveBytes()) - e.GetDueBytes() }

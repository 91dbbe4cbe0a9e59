package diskspace

import (
	"time"

	"pacelog/internal/storage/vfs/spanfs"
)

// A node gives up a deleted topic for space only on measurements. An error such as ENOSPC may be from inodes or from
// another program's quota, and may pass.

// minShortageDuration gives a file system time to report the blocks of deleted files as free.
const minShortageDuration = 1500 * time.Millisecond

// shortage is a run of measurements below twice the reserve, during which no directory was deleted.
type shortage struct {
	isMeasured          bool
	startTime, lastTime time.Duration
}

// isMeasuredLow is isBelow for twice the reserve, without the errors.
func (m *Monitor) isMeasuredLow() bool {
	minFreeBytes := 2 * m.GetReserveBytes()
	for _, secondary := range m.spaces[spanfs.Primary+1:] {
		if secondary.measuredFreeBytes > secondary.getReserveBytes()+m.GetReserveBytes() {
			minFreeBytes = m.GetReserveBytes() / walReserveDivisor
		}
	}
	return m.spaces[spanfs.Primary].measuredFreeBytes < minFreeBytes
}

// mayHaveFreedSpace reports whether a removal has ended since startTime, or has yet to end.
func (m *Monitor) mayHaveFreedSpace(startTime time.Duration) bool {
	return m.Replicas.HasUnsyncedRemoval() || m.Stores.GetRemovalTime() >= startTime
}

// recordShortage follows a measurement of the primary that began at startTime.
func (m *Monitor) recordShortage(startTime time.Duration) {
	if !m.shortage.isMeasured || m.mayHaveFreedSpace(m.shortage.startTime) {
		m.shortage.startTime = startTime
	}
	m.shortage.isMeasured, m.shortage.lastTime = m.isMeasuredLow(), startTime
}

// IsLow reports whether the disk has stayed within one more reserve of being full, although every removed replica has
// released its space.
func (m *Monitor) IsLow() bool {
	s := &m.shortage
	return s.isMeasured && s.lastTime-s.startTime >= minShortageDuration && !m.mayHaveFreedSpace(s.startTime)
}

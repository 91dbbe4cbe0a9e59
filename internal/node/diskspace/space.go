package diskspace

import (
	"time"

	"pacelog/internal/ids"
	"pacelog/internal/storage/vfs"
)

const (
	// A disk is full when less than a twentieth of it, at most maxReserveBytes, is free. The reserve takes
	// the appends in flight and the compactions and deletions that free space.
	maxReserveBytes   = 1 << 30
	spacePollInterval = 250 * time.Millisecond
	// storeErrorMemory is how long a failed segment write keeps the disk marked as failed.
	storeErrorMemory = 2 * time.Second
	// preallocationFactor bounds the space that a segment allocates per written byte.
	preallocationFactor = 2
)

// GetReserveBytes returns the free space below which the disk is full.
func (m *Monitor) GetReserveBytes() int64 { return min(m.totalBytes/20, maxReserveBytes) }

func (m *Monitor) isBelow(freeBytes int64) bool {
	return (m.totalBytes > 0 && m.freeBytes < freeBytes) || vfs.IsOutOfSpace(m.storeError) || m.isWALOutOfSpace
}

func (m *Monitor) IsFull() bool { return m.isBelow(m.GetReserveBytes()) }

// IsLow reports whether the disk is full, or within one more reserve of that.
func (m *Monitor) IsLow() bool { return m.isBelow(2 * m.GetReserveBytes()) }

func (m *Monitor) PollDisk() {
	m.isWALOutOfSpace = vfs.IsOutOfSpace(m.WAL.GetWriteError())
	if m.storeError != nil && m.Now()-m.storeErrTime > storeErrorMemory {
		m.storeError = nil
	}
	if m.isPolling || (!m.IsDue(spacePollInterval, 0) && m.totalBytes != 0) {
		return
	}
	m.isPolling = true
	var freeBytes, totalBytes int64
	var err error
	backfillBytes := m.CatchUp.GetWrittenBytes()
	m.Loop.Go(func() { freeBytes, totalBytes, err = m.FS.GetSpace(m.Config.DataDirectory) }, func() {
		m.isPolling = false
		if err == nil {
			m.freeBytes, m.totalBytes, m.measuredBackfillBytes = freeBytes, totalBytes, backfillBytes
			m.growth.observeUsage(m.Now(), totalBytes-freeBytes)
		}
	})
}

// RecordStoreError marks the disk as failed for storeErrorMemory.
func (m *Monitor) RecordStoreError(id ids.Group, operation string, err error) {
	if m.storeError == nil {
		m.Logger.Error("segment operation failed; retrying", "operation", operation, "group", id, "error", err)
	}
	m.storeError, m.storeErrTime = err, m.Now()
}

// HasBackfillSpace gives snapshots half of the reserve: a gap below the compaction point blocks compaction.
// Backfill can write more than a small reserve in spacePollInterval, so the bytes that freeBytes does not reflect
// count as used.
func (m *Monitor) HasBackfillSpace(isSnapshot bool) bool {
	minFreeBytes := m.GetReserveBytes()
	if isSnapshot {
		minFreeBytes /= 2
	}
	unmeasuredBytes := m.CatchUp.GetWrittenBytes() - m.measuredBackfillBytes + m.CatchUp.GetPendingWriteBytes()
	return !m.isBelow(minFreeBytes + preallocationFactor*unmeasuredBytes)
}

// GetGrowthRate returns the growth of the used space in bytes per second.
func (m *Monitor) GetGrowthRate() float64 { return m.growth.getRate(m.freeBytes) }

package diskspace

import (
	"errors"
	"time"

	"pacelog/internal/ids"
	"pacelog/internal/storage/vfs"
	"pacelog/internal/storage/vfs/spanfs"
)

const (
	// A disk is full when less than a twentieth of it, at most maxReserveBytes, is free. The reserve takes
	// the appends in flight and the compactions and deletions that free space.
	maxReserveBytes   = 1 << 30
	spacePollInterval = 250 * time.Millisecond
	// While the data files go to a secondary, the primary needs only its reserve divided by walReserveDivisor.
	walReserveDivisor = 4
	// storeErrorMemory is how long a failed segment write keeps the disk marked as failed.
	storeErrorMemory = 2 * time.Second
	// maxDetachedPollCount lets a volume be mounted again without a change of leaders.
	maxDetachedPollCount = 12
	// preallocationFactor bounds the space that a segment allocates per written byte.
	preallocationFactor = 2
)

// GetReserveBytes returns the free space of the WAL's disk below which the node is full, unless a secondary has room.
func (m *Monitor) GetReserveBytes() int64 { return m.spaces[spanfs.Primary].getReserveBytes() }

// isBelow is judged by the primary, which takes the data files that no secondary has room for.
func (m *Monitor) isBelow(freeBytes int64) bool {
	primary := &m.spaces[spanfs.Primary]
	if m.hasSecondaryRoom(freeBytes - m.GetReserveBytes()) {
		freeBytes = m.GetReserveBytes() / walReserveDivisor
	}
	return (primary.totalBytes > 0 && primary.freeBytes < freeBytes) || vfs.IsOutOfSpace(m.storeError) || m.isWALOutOfSpace
}

func (m *Monitor) IsFull() bool { return m.isBelow(m.GetReserveBytes()) }

func (m *Monitor) PollDisk() {
	m.isWALOutOfSpace = vfs.IsOutOfSpace(m.WAL.GetWriteError())
	if m.storeError != nil && m.Now()-m.storeErrTime > storeErrorMemory {
		m.storeError = nil
	}
	for disk := range m.spaces {
		if !m.isPolling[disk] && (m.IsDue(spacePollInterval, 0) || m.spaces[disk].totalBytes == 0) {
			m.pollSpace(disk)
		}
	}
}

func (m *Monitor) pollSpace(disk int) {
	m.isPolling[disk] = true
	var freeBytes, totalBytes int64
	var err error
	backfillBytes, startTime := m.CatchUp.GetWrittenBytes(), m.Now()
	m.Loop.Go(func() { freeBytes, totalBytes, err = m.Disks.Physical.GetSpace(m.Disks.Members[disk].Path) }, func() {
		m.isPolling[disk] = false
		if m.observeDetachment(disk, err); err != nil && !errors.Is(err, vfs.ErrDetached) {
			return
		}
		m.recordSpace(disk, freeBytes, totalBytes)
		if m.Disks.Span != nil {
			m.Stores.BalanceStores()
		}
		if disk == spanfs.Primary {
			m.measuredBackfillBytes = backfillBytes
			m.recordShortage(startTime)
			freeBytes, totalBytes = m.GetCapacity()
			m.growth.observeUsage(m.Now(), totalBytes-freeBytes)
		}
	})
}

// observeDetachment marks the disk as failed while its data directory has not been at its path for maxDetachedPollCount polls.
func (m *Monitor) observeDetachment(disk int, err error) {
	if !errors.Is(err, vfs.ErrDetached) {
		m.detachedPollCounts[disk] = 0
		return
	}
	if m.detachedPollCounts[disk]++; m.detachedPollCounts[disk] == maxDetachedPollCount {
		m.Logger.Error("a data directory is detached; restore its mount before this node restarts", "error", err)
	}
	if m.detachedPollCounts[disk] >= maxDetachedPollCount && !vfs.IsOutOfSpace(m.storeError) {
		m.storeError, m.storeErrTime = err, m.Now()
	}
}

// RecordStoreError marks the disk as failed for storeErrorMemory.
func (m *Monitor) RecordStoreError(id ids.Group, operation string, err error) {
	if m.divertError(err) {
		return
	}
	if m.storeError == nil {
		m.Logger.Error("segment operation failed; retrying", "operation", operation, "group", id, "error", err)
	}
	m.storeError, m.storeErrTime = err, m.Now()
}

// The reserve is for work that frees space. A read or a backup never needs it, because a leader passes on what it cannot store.
//
//	Writer                                                      Stops at
//	clients, and the backfill of entries                        the reserve
//	the backfill of a snapshot, which compaction waits for      half of it
//	the replacement of one file by a peer's smaller version     a sixteenth of it
//	compaction, deletion, the flush and the catalog             a full file system

// HasBackfillSpace applies the first two rows.
func (m *Monitor) HasBackfillSpace(isSnapshot bool) bool {
	if isSnapshot {
		return m.hasSpaceAbove(m.GetReserveBytes()/2, 0)
	}
	return m.hasSpaceAbove(m.GetReserveBytes(), 0)
}

// HasReplacementSpace applies the third row to a backfill of byteCount.
func (m *Monitor) HasReplacementSpace(byteCount int64) bool {
	return m.hasSpaceAbove(m.GetReserveBytes()/16, byteCount)
}

// hasSpaceAbove reports whether minFreeBytes remain after a backfill of byteCount. Backfill can write more than a small
// reserve in spacePollInterval, so the bytes that freeBytes does not reflect count as used.
func (m *Monitor) hasSpaceAbove(minFreeBytes, byteCount int64) bool {
	unmeasuredBytes := m.CatchUp.GetWrittenBytes() - m.measuredBackfillBytes + m.CatchUp.GetPendingWriteBytes()
	return !m.isBelow(minFreeBytes + preallocationFactor*(unmeasuredBytes+byteCount))
}

// GetGrowthRate returns the growth of the used space in bytes per second.
func (m *Monitor) GetGrowthRate() float64 {
	freeBytes, _ := m.GetCapacity()
	return m.growth.getRate(freeBytes)
}

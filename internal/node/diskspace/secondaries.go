package diskspace

import (
	"fmt"
	"slices"
	"time"

	"pacelog/internal/storage/vfs"
	"pacelog/internal/storage/vfs/spanfs"
)

// outOfSpaceMemory is how long a secondary gets no files after ENOSPC, which a quota can cause despite free space.
const outOfSpaceMemory = 10 * time.Second

// space is the state of one data directory's file system.
type space struct {
	freeBytes, totalBytes int64
	// measuredFreeBytes is freeBytes, unless an error has reduced that.
	measuredFreeBytes int64
	// hasRoom ends at the reserve and begins half a reserve above it, so that the stores do not change disks at each poll.
	hasRoom        bool
	outOfSpaceTime time.Duration // until which it has no room
}

func (s *space) getReserveBytes() int64 { return min(s.totalBytes/20, maxReserveBytes) }

// getUsableBytes returns what data files may take while another disk has room. The primary keeps some for its WAL.
func (m *Monitor) getUsableBytes(disk int) int64 {
	s := &m.spaces[disk]
	if disk == spanfs.Primary {
		return s.freeBytes - 2*s.getReserveBytes() - min(m.Limits.WALLimitBytes, s.totalBytes/4)
	}
	return s.freeBytes - s.getReserveBytes()
}

func (m *Monitor) recordSpace(disk int, freeBytes, totalBytes int64) {
	s := &m.spaces[disk]
	minUsableBytes := s.getReserveBytes() / 2
	if s.hasRoom {
		minUsableBytes = 0
	}
	s.freeBytes, s.measuredFreeBytes, s.totalBytes = freeBytes, freeBytes, totalBytes
	s.hasRoom = m.getUsableBytes(disk) > minUsableBytes && m.Now() >= s.outOfSpaceTime
}

// hasSecondaryRoom reports that a secondary has more than extraBytes above its reserve.
func (m *Monitor) hasSecondaryRoom(extraBytes int64) bool {
	for disk := spanfs.Primary + 1; disk < len(m.spaces); disk++ {
		if m.spaces[disk].hasRoom && m.getUsableBytes(disk) > extraBytes {
			return true
		}
	}
	return false
}

// GetWeights returns each disk's share of new data files, in any unit. At least one is positive.
func (m *Monitor) GetWeights() []float64 {
	weights, fallback := make([]float64, len(m.spaces)), spanfs.Primary
	primary := &m.spaces[spanfs.Primary]
	for disk, s := range m.spaces {
		if s.hasRoom {
			weights[disk] = float64(m.getUsableBytes(disk))
		}
		// A full node still flushes and compacts, into the reserves.
		if primary.freeBytes < primary.getReserveBytes()/2 && s.freeBytes > m.spaces[fallback].freeBytes {
			fallback = disk
		}
	}
	if slices.Max(weights) == 0 {
		weights[fallback] = 1
	}
	return weights
}

// MeasureDisks gives the first stores their weights. It blocks, and leaves any error to the next poll.
func (m *Monitor) MeasureDisks() {
	if m.Disks.Span == nil {
		return
	}
	for disk, member := range m.Disks.Members {
		if freeBytes, totalBytes, err := m.Disks.Physical.GetSpace(member.Path); err == nil {
			m.recordSpace(disk, freeBytes, totalBytes)
		}
	}
}

// divertError reports whether err only shows that a secondary is out of space. Its stores then go on elsewhere.
func (m *Monitor) divertError(err error) bool {
	if m.Disks.Span == nil || !vfs.IsOutOfSpace(err) {
		return false
	}
	disk := m.Disks.Span.FindFailedDisk(err, spanfs.Primary)
	if disk == spanfs.Primary {
		return false
	}
	s := &m.spaces[disk]
	s.freeBytes, s.hasRoom, s.outOfSpaceTime = 0, false, m.Now()+outOfSpaceMemory
	m.Stores.BalanceStores()
	return true
}

// RecordDiskError is RecordStoreError for the probe of a secondary, which also writes to the primary.
func (m *Monitor) RecordDiskError(disk int, err error) {
	member := m.Disks.Members[m.Disks.Span.FindFailedDisk(err, disk)]
	if m.storeError == nil {
		m.Logger.Error("a data directory has failed", "path", member.Path, "id", member.FormatID(), "error", err)
	}
	m.storeError, m.storeErrTime = fmt.Errorf("data directory %s at %s: %w", member.FormatID(), member.Path, err), m.Now()
}

// GetCapacity returns the sums over the data directories, in which each file system counts once.
func (m *Monitor) GetCapacity() (freeBytes, totalBytes int64) {
	var counted []uint64
	for disk, member := range m.Disks.Members {
		if m.spaces[disk].totalBytes == 0 {
			return 0, 0 // unknown, as before the first poll
		}
		id, isKnown := m.Config.FileSystemIDs[member.Path]
		if !isKnown || !slices.Contains(counted, id) {
			counted = append(counted, id)
			freeBytes, totalBytes = freeBytes+m.spaces[disk].freeBytes, totalBytes+m.spaces[disk].totalBytes
		}
	}
	return freeBytes, totalBytes
}

// DirectoryStatus describes one data directory.
type DirectoryStatus struct {
	ID         string `json:"id"`
	Path       string `json:"path"`
	HasWAL     bool   `json:"has_wal"`
	FreeBytes  int64  `json:"free_bytes"`
	TotalBytes int64  `json:"total_bytes"`
	// StoreCount is the number of replicas whose new segments it gets.
	StoreCount int `json:"store_count"`
}

// ListDirectories returns nil if the node has only one.
func (m *Monitor) ListDirectories() (directories []DirectoryStatus) {
	if m.Disks.Span == nil {
		return nil
	}
	for disk, member := range m.Disks.Members {
		directories = append(directories, DirectoryStatus{
			ID: member.FormatID(), Path: member.Path, HasWAL: disk == spanfs.Primary,
			FreeBytes: m.spaces[disk].freeBytes, TotalBytes: m.spaces[disk].totalBytes, StoreCount: m.Stores.CountStores(disk),
		})
	}
	return directories
}

// Package diskspace decides whether a node's disks are full or failing, and estimates their growth.
package diskspace

import (
	"time"

	"pacelog/internal/node/process"
	"pacelog/internal/storage/vfs/spanfs"
)

// Monitor polls the free space, and remembers recent errors of the stores.
type Monitor struct {
	*process.Context
	Dependencies

	spaces             []space // in the order of Disks.Members
	growth             diskGrowth
	shortage           shortage
	isPolling          []bool
	detachedPollCounts []int // consecutive, by disk
	isWALOutOfSpace    bool
	storeError         error
	storeErrTime       time.Duration
	// measuredBackfillBytes is CatchUp.GetWrittenBytes at the start of the poll that returned the primary's space.
	measuredBackfillBytes int64
}

// Init must precede any other call.
func (m *Monitor) Init(context *process.Context, dependencies Dependencies) {
	m.Context, m.Dependencies = context, dependencies
	m.spaces, m.isPolling = make([]space, len(m.Disks.Members)), make([]bool, len(m.Disks.Members))
	m.detachedPollCounts = make([]int, len(m.Disks.Members))
}

// GetFreeBytes returns the free space of the WAL's disk.
func (m *Monitor) GetFreeBytes() int64 { return m.spaces[spanfs.Primary].freeBytes }

func (m *Monitor) GetStoreError() error { return m.storeError }

// GetTotalBytes returns the size of all disks.
func (m *Monitor) GetTotalBytes() int64 {
	_, totalBytes := m.GetCapacity()
	return totalBytes
}

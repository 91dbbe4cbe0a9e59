// Package diskspace decides whether a node's disk is full or failing, and estimates its growth.
package diskspace

import (
	"time"

	"pacelog/internal/node/process"
)

// Monitor polls the free space, and remembers recent errors of the stores.
type Monitor struct {
	*process.Context
	Dependencies

	freeBytes       int64
	totalBytes      int64
	growth          diskGrowth
	isPolling       bool
	isWALOutOfSpace bool
	storeError      error
	storeErrTime    time.Duration
	// measuredBackfillBytes is CatchUp.GetWrittenBytes at the start of the poll that returned freeBytes.
	measuredBackfillBytes int64
}

// Init must precede any other call.
func (m *Monitor) Init(context *process.Context, dependencies Dependencies) {
	m.Context, m.Dependencies = context, dependencies
}

func (m *Monitor) GetFreeBytes() int64 { return m.freeBytes }

func (m *Monitor) GetStoreError() error { return m.storeError }

func (m *Monitor) GetTotalBytes() int64 { return m.totalBytes }

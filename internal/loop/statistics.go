package loop

import (
	"sync/atomic"
	"time"
)

// Statistics are a loop's totals since its start.
type Statistics struct {
	BatchCount int64
	// BusyTime is the time in batches. ParallelTime is its part in RunParallel.
	BusyTime, ParallelTime time.Duration
}

type statistics struct{ batchCount, busyTime, parallelTime atomic.Int64 }

// GetStatistics may be called from any goroutine.
func (l *Realtime) GetStatistics() Statistics {
	s := &l.statistics
	return Statistics{s.batchCount.Load(), time.Duration(s.busyTime.Load()), time.Duration(s.parallelTime.Load())}
}

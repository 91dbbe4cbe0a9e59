package memory

import (
	"cmp"
	"runtime/debug"
	"sync/atomic"
	"time"
)

const (
	// minGarbageDivisor of the memory limit stays free for garbage. The cost of collection is inversely proportional
	// to that space, and slows the work that would release memory.
	minGarbageDivisor = 5
	// uncountedBytes is for the program's code and for maxResidentOvershootBytes.
	uncountedBytes = 64 << 20
	// largeAllocationHoldTime is how long the soft limit stays at its base after a large allocation.
	largeAllocationHoldTime = time.Second
)

// softLimit is the range of the runtime's soft limit.
type softLimit struct{ baseBytes, memoryLimitBytes int }

// processSoftLimit is nil if the soft limit is fixed.
var processSoftLimit atomic.Pointer[softLimit]

// largeAllocationTime is that of the last allocation of at least minThrottledBytes, or nil.
var largeAllocationTime atomic.Pointer[time.Time]

// SetSoftLimit gives the runtime a soft limit of baseBytes. While live memory is near that, EnforceCeiling raises it
// toward memoryLimitBytes. The difference holds only garbage: budgets and IsExhausted go by baseBytes.
func SetSoftLimit(baseBytes, memoryLimitBytes int64) {
	processSoftLimit.Store(&softLimit{int(baseBytes), int(memoryLimitBytes)})
	debug.SetMemoryLimit(baseBytes)
}

func (l *softLimit) computeLimit(liveBytes int) int {
	maxBytes := l.memoryLimitBytes - max(uncountedBytes, l.memoryLimitBytes/10)
	return max(l.baseBytes, min(liveBytes+l.memoryLimitBytes/minGarbageDivisor, maxBytes))
}

func adjustSoftLimit(liveBytes int) {
	limit := processSoftLimit.Load()
	if limit == nil {
		return
	}
	limitBytes := limit.computeLimit(liveBytes)
	if last := largeAllocationTime.Load(); last != nil && time.Since(*last) < largeAllocationHoldTime {
		limitBytes = limit.baseBytes // large buffers need the rest for their overshoot
	}
	debug.SetMemoryLimit(int64(limitBytes))
}

// getBaseLimit returns runtimeLimitBytes without what adjustSoftLimit has added.
func getBaseLimit(runtimeLimitBytes int) int {
	return cmp.Or(processSoftLimit.Load(), &softLimit{baseBytes: runtimeLimitBytes}).baseBytes
}

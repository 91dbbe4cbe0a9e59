package memory

import (
	"cmp"
	"runtime/debug"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// minGarbageDivisor of the memory limit stays free for garbage. The cost of collection is inversely proportional
	// to that space, and slows the work that would release memory.
	minGarbageDivisor = 5
	// uncountedBytes is for the program's code and for maxResidentOvershootBytes.
	uncountedBytes = 64 << 20
	// largeAllocationHoldTime is how long the soft limit stays at computeLargeLimit after a large allocation.
	largeAllocationHoldTime = time.Second
)

// softLimit is the range of the runtime's soft limit.
type softLimit struct {
	baseBytes, memoryLimitBytes int

	mutex sync.Mutex
	// minLiveBytes is the lowest live memory since periodStart, and previousMinLiveBytes that of the period before.
	// Unlike one sample, they omit the buffers that were allocated during a collection.
	minLiveBytes, previousMinLiveBytes int
	periodStart                        time.Time
}

// processSoftLimit is nil if the soft limit is fixed.
var processSoftLimit atomic.Pointer[softLimit]

// largeAllocationTime is that of the last allocation of at least minThrottledBytes, or nil.
var largeAllocationTime atomic.Pointer[time.Time]

// SetSoftLimit gives the runtime a soft limit of baseBytes. While live memory is near that, EnforceCeiling raises it
// toward memoryLimitBytes. The difference holds only garbage: budgets and IsExhausted go by baseBytes.
func SetSoftLimit(baseBytes, memoryLimitBytes int64) {
	processSoftLimit.Store(&softLimit{baseBytes: int(baseBytes), memoryLimitBytes: int(memoryLimitBytes)})
	debug.SetMemoryLimit(baseBytes)
}

func (l *softLimit) getMaxBytes() int {
	return l.memoryLimitBytes - max(uncountedBytes, l.memoryLimitBytes/10)
}

func (l *softLimit) computeLimit(liveBytes int) int {
	return max(l.baseBytes, min(liveBytes+l.memoryLimitBytes/minGarbageDivisor, l.getMaxBytes()))
}

// computeLargeLimit returns the limit beside large allocations. They overshoot any limit and inflate the live memory,
// so only lasting memory raises it, with half the room for garbage, and half as far.
func (l *softLimit) computeLargeLimit() int {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	lastingBytes := min(l.minLiveBytes, l.previousMinLiveBytes)
	return max(l.baseBytes, min(lastingBytes+l.memoryLimitBytes/minGarbageDivisor/2, (l.baseBytes+l.getMaxBytes())/2))
}

func (l *softLimit) recordLiveBytes(liveBytes int, now time.Time) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if now.Sub(l.periodStart) > peakHoldTime {
		l.minLiveBytes, l.previousMinLiveBytes, l.periodStart = liveBytes, cmp.Or(l.minLiveBytes, liveBytes), now
	}
	l.minLiveBytes = min(l.minLiveBytes, liveBytes)
}

func adjustSoftLimit(liveBytes int) {
	limit := processSoftLimit.Load()
	if limit == nil {
		return
	}
	limit.recordLiveBytes(liveBytes, time.Now())
	limitBytes := limit.computeLimit(liveBytes)
	if last := largeAllocationTime.Load(); last != nil && time.Since(*last) < largeAllocationHoldTime {
		limitBytes = limit.computeLargeLimit()
	}
	debug.SetMemoryLimit(int64(limitBytes))
}

// getBaseLimit returns runtimeLimitBytes without what adjustSoftLimit has added.
func getBaseLimit(runtimeLimitBytes int) int {
	return cmp.Or(processSoftLimit.Load(), &softLimit{baseBytes: runtimeLimitBytes}).baseBytes
}

// getLargeLimit returns the part of runtimeLimitBytes that large allocations may use.
func getLargeLimit(runtimeLimitBytes int) int {
	if limit := processSoftLimit.Load(); limit != nil {
		return limit.computeLargeLimit()
	}
	return runtimeLimitBytes
}

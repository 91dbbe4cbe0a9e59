package memory

import (
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"sync/atomic"
	"time"
)

const (
	// minThrottledBytes is the smallest allocation for which the runtime's state is read.
	minThrottledBytes = 512 << 10
	// maxOvershootBytes above the runtime's soft limit are usual during a collection.
	maxOvershootBytes = 8 << 20
	// maxResidentOvershootBytes also counts free pages, which a runtime that is short of CPU stops releasing.
	maxResidentOvershootBytes = 24 << 20
	// minReleasedDivisor of the memory limit is the least garbage for which small reservations wait.
	minReleasedDivisor = 16
)

// WaitForCollector accompanies an allocation of byteCount. If that is large and the process has passed its soft
// limit, it blocks until a collection has ended. Released bytes remain resident until then, and the runtime hardly
// slows a goroutine that allocates memory without pointers. It must not be called on the event loop.
func WaitForCollector(byteCount int) {
	if collect := chooseCollection(byteCount); collect != nil {
		collect() // concurrent callers share one collection
	}
}

// chooseCollection returns what must run before an allocation of byteCount, or nil.
func chooseCollection(byteCount int) func() {
	if byteCount < minThrottledBytes {
		return nil
	}
	largeAllocationTime.Store(new(time.Now()))
	usage := measureRuntimeUsage()
	return usage.chooseCollection(byteCount, getLargeLimit(usage.limitBytes))
}

// runtimeUsage is the memory of the runtime. residentBytes includes freeBytes, and garbageBytes, which are the objects
// beyond the live ones of the last collection.
type runtimeUsage struct{ residentBytes, freeBytes, garbageBytes, limitBytes int }

func measureRuntimeUsage() runtimeUsage {
	samples := []metrics.Sample{
		{Name: "/memory/classes/total:bytes"},
		{Name: "/memory/classes/heap/released:bytes"},
		{Name: "/memory/classes/heap/free:bytes"},
		{Name: "/gc/gomemlimit:bytes"},
		{Name: "/gc/heap/live:bytes"},
		{Name: "/memory/classes/heap/objects:bytes"},
	}
	metrics.Read(samples)
	getBytes := func(index int) int { return int(samples[index].Value.Uint64()) }
	return runtimeUsage{residentBytes: getBytes(0) - getBytes(1), freeBytes: getBytes(2), limitBytes: getBytes(3), garbageBytes: getBytes(5) - getBytes(4)}
}

func (u runtimeUsage) chooseCollection(byteCount, limitBytes int) func() {
	switch excessBytes := u.residentBytes + byteCount - limitBytes; {
	case excessBytes > maxResidentOvershootBytes:
		return debug.FreeOSMemory
	case excessBytes-u.freeBytes > maxOvershootBytes:
		return runtime.GC
	}
	return nil
}

// smallThrottle makes small reservations wait for the collector while the process is above its highest soft limit. A runtime
// that is short of CPU gives the collector at most half of it, and then ignores that limit.
type smallThrottle struct {
	grownBytes atomic.Int64 // by all reservations
	// collection is closed at the end of the collection for which they wait, or nil.
	collection atomic.Pointer[chan struct{}]
}

var processSmallThrottle smallThrottle

// chooseWait returns what must run before a reservation uses a further byteCount, or nil. It reads the runtime's state
// once per minThrottledBytes.
func (t *smallThrottle) chooseWait(byteCount int) func() {
	limit := processSoftLimit.Load()
	if limit == nil || byteCount <= 0 {
		return nil
	}
	collection := t.collection.Load()
	if t.grownBytes.Add(int64(byteCount))%minThrottledBytes < int64(byteCount) && collection == nil {
		// Without enough to release, as when the live memory is above the limit, the clients would only wait.
		if usage := measureRuntimeUsage(); usage.garbageBytes+usage.freeBytes > limit.memoryLimitBytes/minReleasedDivisor {
			collection = t.startCollection(usage.chooseCollection(0, max(limit.baseBytes, limit.getMaxBytes())))
		}
	}
	if collection != nil {
		return func() { <-*collection }
	}
	return nil
}

// startCollection runs collect, unless that is nil or a collection is running. It returns the one to wait for, or nil.
func (t *smallThrottle) startCollection(collect func()) *chan struct{} {
	collection := make(chan struct{})
	if collect == nil || !t.collection.CompareAndSwap(nil, &collection) {
		return t.collection.Load()
	}
	go func() {
		collect()
		t.collection.Store(nil)
		close(collection)
	}()
	return &collection
}

// waitForCollector is WaitForCollector for a reservation that has grown, whose client may be on the event loop.
func (r *Reservation) waitForCollector(byteCount int) {
	collect := chooseCollection(byteCount)
	if collect == nil && r.client != nil {
		collect = processSmallThrottle.chooseWait(byteCount)
	}
	if collect == nil {
		return
	}
	if r.client != nil {
		_, finishWait := r.client.PrepareToWait()
		defer finishWait()
	}
	collect()
}

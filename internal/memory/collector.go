package memory

import (
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"time"
)

const (
	// minThrottledBytes is the smallest allocation for which the runtime's state is read.
	minThrottledBytes = 512 << 10
	// maxOvershootBytes above the runtime's soft limit are usual during a collection.
	maxOvershootBytes = 8 << 20
	// maxResidentOvershootBytes also counts free pages, which a runtime that is short of CPU stops releasing.
	maxResidentOvershootBytes = 24 << 20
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
	samples := []metrics.Sample{
		{Name: "/memory/classes/total:bytes"},
		{Name: "/memory/classes/heap/released:bytes"},
		{Name: "/memory/classes/heap/free:bytes"},
		{Name: "/gc/gomemlimit:bytes"},
	}
	metrics.Read(samples)
	residentBytes := samples[0].Value.Uint64() - samples[1].Value.Uint64() + uint64(byteCount)
	limitBytes := uint64(getLargeLimit(int(samples[3].Value.Uint64())))
	switch freeBytes := samples[2].Value.Uint64(); {
	case residentBytes > limitBytes+maxResidentOvershootBytes:
		return debug.FreeOSMemory
	case residentBytes-freeBytes > limitBytes+maxOvershootBytes:
		return runtime.GC
	}
	return nil
}

// waitForCollector is WaitForCollector for a reservation that has grown, whose client may be on the event loop.
func (r *Reservation) waitForCollector(byteCount int) {
	collect := chooseCollection(byteCount)
	if collect == nil {
		return
	}
	if r.client != nil {
		_, finishWait := r.client.PrepareToWait()
		defer finishWait()
	}
	collect()
}

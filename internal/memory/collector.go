package memory

import (
	"runtime"
	"runtime/metrics"
)

const (
	// minThrottledBytes is the smallest allocation for which the runtime's state is read.
	minThrottledBytes = 512 << 10
	// maxOvershootBytes above the runtime's soft limit are usual during a collection.
	maxOvershootBytes = 8 << 20
)

// WaitForCollector accompanies an allocation of byteCount. If that is large and the process has passed its soft
// limit, it blocks until a collection has ended. Released bytes remain resident until then, and the runtime hardly
// slows a goroutine that allocates memory without pointers. It must not be called on the event loop.
func WaitForCollector(byteCount int) {
	if isCollectorBehind(byteCount) {
		runtime.GC() // concurrent callers share one collection
	}
}

func isCollectorBehind(byteCount int) bool {
	if byteCount < minThrottledBytes {
		return false
	}
	samples := []metrics.Sample{
		{Name: "/memory/classes/total:bytes"},
		{Name: "/memory/classes/heap/released:bytes"},
		{Name: "/memory/classes/heap/free:bytes"},
		{Name: "/gc/gomemlimit:bytes"},
	}
	metrics.Read(samples)
	usedBytes := samples[0].Value.Uint64() - samples[1].Value.Uint64() - samples[2].Value.Uint64()
	return usedBytes+uint64(byteCount) > samples[3].Value.Uint64()+maxOvershootBytes
}

// waitForCollector is WaitForCollector for a reservation that has grown, whose client may be on the event loop.
func (r *Reservation) waitForCollector(byteCount int) {
	if !isCollectorBehind(byteCount) {
		return
	}
	if r.client != nil {
		_, finishWait := r.client.PrepareToWait()
		defer finishWait()
	}
	runtime.GC()
}

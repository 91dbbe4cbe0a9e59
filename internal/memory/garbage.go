package memory

import (
	"runtime/debug"
	"runtime/metrics"
	"sync/atomic"
	"time"
)

// The space for garbage follows the cost of collecting it. Most live memory is records, which hold no pointers and cost the
// collector nearly nothing; see journal/garbage-collector.md.
const (
	// maxGCPercent keeps a node with little live memory small.
	maxGCPercent = 400
	// Within that bound, the space is the largest of minGarbageBytes, scanFactor times the memory with pointers, and the
	// allocations of minCollectionInterval.
	minGarbageBytes       = 192 << 20
	scanFactor            = 4
	minCollectionInterval = time.Second
)

// garbageSizer belongs to the handler of collections.
type garbageSizer struct {
	allocatedBytes uint64
	sampleTime     time.Time
	gcPercent      int
}

// processGarbageSizer is nil if the runtime's GC percentage is fixed.
var processGarbageSizer atomic.Pointer[garbageSizer]

// AdaptGCPercent makes EnforceCeiling set the runtime's GC percentage after each collection.
func AdaptGCPercent() {
	processGarbageSizer.Store(&garbageSizer{sampleTime: time.Now(), gcPercent: maxGCPercent})
	debug.SetGCPercent(maxGCPercent)
}

func computeGCPercent(liveBytes, scannedBytes uint64, allocatedBytesPerSecond float64) int {
	garbageBytes := max(minGarbageBytes, scanFactor*float64(scannedBytes), allocatedBytesPerSecond*minCollectionInterval.Seconds())
	return int(min(100*garbageBytes/float64(liveBytes+1)+1, maxGCPercent))
}

func adjustGCPercent() {
	sizer := processGarbageSizer.Swap(nil) // the nodes of a test share the process
	if sizer == nil {
		return
	}
	defer processGarbageSizer.Store(sizer)
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/scan/total:bytes"}, {Name: "/gc/heap/allocs:bytes"}}
	metrics.Read(samples)
	now, allocatedBytes := time.Now(), samples[2].Value.Uint64()
	rate := float64(allocatedBytes-sizer.allocatedBytes) / max(now.Sub(sizer.sampleTime), time.Millisecond).Seconds()
	sizer.allocatedBytes, sizer.sampleTime = allocatedBytes, now
	// A change stops all goroutines, so a small one is skipped.
	if percent := computeGCPercent(samples[0].Value.Uint64(), samples[1].Value.Uint64(), rate); 10*max(percent, sizer.gcPercent) > 11*min(percent, sizer.gcPercent) {
		sizer.gcPercent = percent
		debug.SetGCPercent(percent)
	}
}

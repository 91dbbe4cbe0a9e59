package iosched

import (
	"math/rand/v2"
	"slices"
	"time"

	"pacelog/internal/loop/looptest"
	"pacelog/internal/storage/vfs"
)

const mebibyte = 1 << 20

// device returns the completion time of an operation that is issued at now.
type device func(now time.Duration, usage vfs.Usage) time.Duration

// newQueueDevice serves reads, writes and syncs one at a time.
func newQueueDevice(bytesPerSecond float64, syncTime time.Duration) device {
	var idleTime time.Duration
	return func(now time.Duration, usage vfs.Usage) time.Duration {
		idleTime = max(idleTime, now) + getTransferTime(usage.ReadBytes+usage.WrittenBytes, bytesPerSecond) + time.Duration(usage.SyncCount)*syncTime
		return idleTime
	}
}

// newThrottledDevice is a fast device behind a write throttle that grants its budget once per 100 ms
// slice and keeps up to two slices of it.
func newThrottledDevice(getBytesPerSecond func(now time.Duration) float64) device {
	return newTokenBucketDevice(getBytesPerSecond, func(usage vfs.Usage) float64 { return float64(usage.WrittenBytes) })
}

func newOperationThrottledDevice(operationsPerSecond float64) device {
	return newTokenBucketDevice(getConstant(operationsPerSecond), func(vfs.Usage) float64 { return 1 })
}

func newTokenBucketDevice(getTokensPerSecond func(now time.Duration) float64, getTokens func(vfs.Usage) float64) device {
	const slice = 100 * time.Millisecond
	disk := newQueueDevice(2000*mebibyte, 200*time.Microsecond)
	sliceStart := -slice
	var tokens float64
	return func(now time.Duration, usage vfs.Usage) time.Duration {
		tokens -= getTokens(usage)
		for sliceStart+slice <= now || tokens < 0 {
			sliceStart += slice
			budget := getTokensPerSecond(sliceStart) * slice.Seconds()
			tokens = min(tokens+budget, 2*budget)
		}
		return disk(max(now, sliceStart), usage)
	}
}

func getConstant(value float64) func(time.Duration) float64 {
	return func(time.Duration) float64 { return value }
}

// addNoise pauses the device for pause at random, about every meanGap, whatever its load.
func addNoise(inner device, pause, meanGap time.Duration) device {
	random := rand.New(rand.NewPCG(1, 2))
	var pauseStart time.Duration
	return func(now time.Duration, usage vfs.Usage) time.Duration {
		for pauseStart+pause < now {
			pauseStart += pause + time.Duration(random.ExpFloat64()*float64(meanGap))
		}
		if now >= pauseStart {
			now = pauseStart + pause
		}
		return inner(now, usage)
	}
}

// testNode runs a scheduler, a WAL with continuous live traffic, and background load in virtual time.
type testNode struct {
	clock            *looptest.Scheduler
	scheduler        *Scheduler
	device           device
	latencies        []time.Duration // of live appends, one per 100 microseconds
	hasSeparateSyncs bool            // a WAL write issues its sync once its data has been written
	doneTime         time.Duration   // of the job that ran last
}

func newTestNode(disk device, getLiveBytesPerSecond func(time.Duration) float64) *testNode {
	n := &testNode{clock: looptest.NewScheduler(), device: disk}
	eventLoop := n.clock.NewLoop()
	eventLoop.GetDoneDelay = func() time.Duration { return n.doneTime - n.clock.Now() }
	n.scheduler = New(eventLoop)
	var batchStart time.Duration
	var writeWAL func()
	writeWAL = func() {
		if delay := n.scheduler.GetWALDelay(); delay > 0 {
			n.clock.After(min(delay, 500*time.Microsecond), writeWAL) // a node asks again after each task
			return
		}
		start := n.clock.Now()
		usage := vfs.Usage{WrittenBytes: int64(getLiveBytesPerSecond(start) * (start - batchStart).Seconds()), SyncCount: 1}
		n.scheduler.ObserveWALStart()
		n.issueWALWrite(usage, func() {
			for ; batchStart < start; batchStart += 100 * time.Microsecond {
				n.latencies = append(n.latencies, n.clock.Now()-batchStart)
			}
			n.scheduler.ObserveWALDone(usage)
			writeWAL()
		})
	}
	writeWAL()
	return n
}

func (n *testNode) issueWALWrite(usage vfs.Usage, done func()) {
	issue := func(usage vfs.Usage, done func()) { n.clock.After(n.device(n.clock.Now(), usage)-n.clock.Now(), done) }
	if n.hasSeparateSyncs {
		issue(vfs.Usage{WrittenBytes: usage.WrittenBytes}, func() { issue(vfs.Usage{SyncCount: 1}, done) })
	} else {
		issue(usage, done)
	}
}

func (n *testNode) submitJob(class Class, usage vfs.Usage, done func()) {
	n.scheduler.SubmitJob(Job{Class: class, EstimatedBytes: int(usage.ReadBytes + usage.WrittenBytes), Done: done, Run: func() vfs.Usage {
		n.doneTime = n.device(n.clock.Now(), usage)
		return usage
	}})
}

// saturateClass keeps several jobs of class outstanding, sized as backfill sizes them.
func (n *testNode) saturateClass(class Class) {
	var submitJob func()
	submitJob = func() {
		bytes := min(max(n.scheduler.GetWindowBytes(class)/2, 64<<10), mebibyte)
		usage := vfs.Usage{WrittenBytes: bytes}
		if classProperties[class].direction == read {
			usage = vfs.Usage{ReadBytes: bytes}
		}
		n.submitJob(class, usage, submitJob)
	}
	for range 12 {
		submitJob()
	}
	if class == BackfillRead {
		n.scheduler.ObserveBackfillWait(time.Second)
	}
}

func (n *testNode) getBytes(class Class) float64 {
	usage := n.scheduler.GetStatus().UsageByClass[class]
	return float64(usage.ReadBytes + usage.WrittenBytes)
}

func (n *testNode) getLatencyQuantile(quantile float64) time.Duration {
	sorted := slices.Sorted(slices.Values(n.latencies))
	return sorted[int(quantile*float64(len(sorted)-1))]
}

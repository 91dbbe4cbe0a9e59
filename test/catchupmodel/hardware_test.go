package catchupmodel

import (
	"math/rand/v2"
	"time"

	"pacelog/internal/load"
	"pacelog/internal/storage/vfs"
)

const mebibyte = 1 << 20

// device returns the completion time of an operation that is issued at now.
type device func(now time.Duration, usage vfs.Usage) time.Duration

func getTransferTime(byteCount int64, bytesPerSecond float64) time.Duration {
	return time.Duration(float64(byteCount) / bytesPerSecond * float64(time.Second))
}

// newQueueDevice serves reads, writes and syncs one at a time.
func newQueueDevice(costs load.Device) device {
	var idleTime time.Duration
	return func(now time.Duration, usage vfs.Usage) time.Duration {
		byteCount := float64(usage.ReadBytes + usage.WrittenBytes)
		idleTime = max(idleTime, now) + costs.GetTime(byteCount, min(byteCount, 1), float64(usage.SyncCount))
		return idleTime
	}
}

// throttle grants its budget once per slice and keeps up to two slices of it, as the kernel's blkio controller does.
type throttle struct {
	tokensPerSecond, tokens float64
	sliceStart              time.Duration
}

// takeTokens returns when an operation that costs count tokens is released.
func (t *throttle) takeTokens(now time.Duration, count int64) time.Duration {
	const slice = 100 * time.Millisecond
	if t.tokensPerSecond == 0 || count == 0 {
		return now
	}
	budget := t.tokensPerSecond * slice.Seconds()
	for t.tokens -= float64(count); t.sliceStart+slice <= now || t.tokens < 0; t.sliceStart += slice {
		t.tokens = min(t.tokens+budget, 2*budget)
	}
	return max(now, t.sliceStart)
}

// newThrottledDevice is a fast device behind separate throttles on read bytes, written bytes and write operations.
// A limit of 0 is none.
func newThrottledDevice(bytesPerSecond, writesPerSecond float64, random *rand.Rand) device {
	newThrottle := func(tokensPerSecond float64) *throttle {
		return &throttle{tokensPerSecond: tokensPerSecond, sliceStart: -time.Duration(random.Int64N(int64(time.Second)))}
	}
	reads, writes, operations := newThrottle(bytesPerSecond), newThrottle(bytesPerSecond), newThrottle(writesPerSecond)
	return func(now time.Duration, usage vfs.Usage) time.Duration {
		start := max(reads.takeTokens(now, usage.ReadBytes), writes.takeTokens(now, usage.WrittenBytes),
			operations.takeTokens(now, min(usage.WrittenBytes, 1)))
		return start + getTransferTime(usage.ReadBytes+usage.WrittenBytes, 2000*mebibyte) + 200*time.Microsecond
	}
}

// addPauses stops inner for pause at random, about every meanGap, whatever its load.
func addPauses(inner device, pause, meanGap time.Duration, random *rand.Rand) device {
	var pauseEnd time.Duration
	return func(now time.Duration, usage vfs.Usage) time.Duration {
		for pauseEnd < now {
			pauseEnd += pause + drawExponential(random, meanGap)
		}
		if now >= pauseEnd-pause {
			now = pauseEnd
		}
		return inner(now, usage)
	}
}

func drawExponential(random *rand.Rand, mean time.Duration) time.Duration {
	return time.Duration(random.ExpFloat64() * float64(mean))
}

// link is one direction of a network interface: a queue with a fixed rate.
type link struct {
	idleTime     time.Duration
	carriedBytes int
}

// enqueueBytes returns when a packet that arrives at now has left the link.
func (l *link) enqueueBytes(now time.Duration, byteCount int, bytesPerSecond float64) time.Duration {
	l.carriedBytes += byteCount
	l.idleTime = max(l.idleTime, now) + getTransferTime(int64(byteCount), bytesPerSecond)
	return l.idleTime
}

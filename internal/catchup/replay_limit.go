package catchup

import "time"

const (
	// spanReplayBytes is one span of a compressed store. A larger limit lasts only while responses prove it.
	spanReplayBytes = 512 << 10
	minReplayBytes  = 32 << 10
	// smallReplayBytes is the minimum beside a backfill, on a link that has shown that it sends them within the budget.
	smallReplayBytes = 128 << 10
	maxReplayBytes   = 4 << 20
	replayGain       = 0.05
	// replayRampGain applies from the start of a replay until its first queue.
	replayRampGain = 0.15
	// replayPeakFactor times the link's budget is the tolerated peak of the queue.
	replayPeakFactor = 1.5
	// After replayIdleTickCount ticks without a response, the delay is not the replay's.
	replayIdleTickCount = 80
)

// replayLimit bounds the old records in one response to a consumer. A response enters the link at once and the
// consumer waits for it, so the queue is empty most of the time, and the bound follows peakDelay. It starts at its
// minimum, because the first responses precede any feedback.
type replayLimit struct {
	bytes     float64
	peakDelay time.Duration
	// ambientPeak is the mean peakDelay without a replay.
	ambientPeak   time.Duration
	idleTickCount int // 0 if there was a response since the last tick
	isRamping     bool
}

// adjustBytes is called in each tick. Beside a backfill, the disk keeps the responses small, so a low delay would not prove a higher bound.
func (r *replayLimit) adjustBytes(queueDelay, budget time.Duration, isBesideBackfill bool) {
	r.peakDelay = max(queueDelay, r.peakDelay-r.peakDelay/32)
	ownDelay := r.peakDelay - r.ambientPeak*3/2
	switch {
	case r.idleTickCount >= replayIdleTickCount:
		r.ambientPeak += (min(r.peakDelay, 2*r.ambientPeak+budget) - r.ambientPeak) / 64 // one outage must not count
		r.bytes += min(spanReplayBytes-r.bytes, 0) * replayGain / 16
		r.isRamping = true
	case float64(ownDelay) > replayPeakFactor*float64(budget) || isBesideBackfill && r.bytes > spanReplayBytes:
		r.bytes, r.isRamping = r.bytes*(1-replayGain), false
	case r.idleTickCount == 0 && r.isRamping && ownDelay < budget/2:
		r.bytes *= 1 + replayRampGain
	case r.idleTickCount == 0 && ownDelay < budget:
		r.bytes *= 1 + replayGain
	}
	r.bytes, r.idleTickCount = min(max(r.bytes, minReplayBytes), maxReplayBytes), r.idleTickCount+1
}

// raiseToThroughput undoes a decrease that cannot have been needed, because the link carries at least bytesPerSecond. A
// consumer that lags on a busy node would otherwise get too little per round trip to catch up.
// It tolerates a delay of twice the budget. Beside a backfill, larger reads would take its disk time.
func (r *replayLimit) raiseToThroughput(bytesPerSecond float64, budget time.Duration, isBesideBackfill bool) {
	switch {
	case r.idleTickCount >= replayIdleTickCount: // a past peak of the traffic would size the first responses
	case isBesideBackfill:
		r.bytes = max(r.bytes, min(bytesPerSecond*budget.Seconds(), smallReplayBytes))
	default:
		r.bytes = max(r.bytes, min(bytesPerSecond*2*budget.Seconds(), maxReplayBytes))
	}
}

// isSmall is window.isSmall for the responses.
func (r *replayLimit) isSmall() bool {
	return r.idleTickCount >= replayIdleTickCount || r.bytes <= 2*smallReplayBytes
}

// isMinimal is window.isMinimal for the responses.
func (r *replayLimit) isMinimal() bool {
	return r.idleTickCount >= replayIdleTickCount || r.bytes <= minReplayBytes
}

package catchup

import "time"

const (
	// initialReplayBytes is one span of a compressed store. Only a slow link needs less.
	initialReplayBytes = 512 << 10
	minReplayBytes     = 32 << 10
	// smallReplayBytes is the minimum beside a backfill, on a link that has shown that it sends them within the budget.
	smallReplayBytes = 128 << 10
	maxReplayBytes   = 4 << 20
	replayGain       = 0.05
	// After replayIdleTickCount ticks without a response, the delay is not the replay's.
	replayIdleTickCount = 80
)

// replayLimit bounds the old records in one response to a consumer. A response enters the link at once and the
// consumer waits for it, so the queue is empty most of the time, and the bound follows peakDelay.
type replayLimit struct {
	bytes     float64
	peakDelay time.Duration
	// ambientPeak is the mean peakDelay without a replay.
	ambientPeak   time.Duration
	idleTickCount int // 0 if there was a response since the last tick
}

// adjustBytes is called in each tick. Beside a backfill, the disk keeps the responses small, so a low delay would not prove a higher bound.
func (r *replayLimit) adjustBytes(queueDelay, budget time.Duration, isBesideBackfill bool) {
	r.peakDelay = max(queueDelay, r.peakDelay-r.peakDelay/32)
	ownDelay := r.peakDelay - r.ambientPeak*3/2
	switch {
	case r.idleTickCount >= replayIdleTickCount:
		r.ambientPeak += (min(r.peakDelay, 2*r.ambientPeak+budget) - r.ambientPeak) / 64 // one outage must not count
		r.bytes += (initialReplayBytes - r.bytes) * replayGain / 16
	case ownDelay > 2*budget || isBesideBackfill && r.bytes > initialReplayBytes:
		r.bytes *= 1 - replayGain
	case r.idleTickCount == 0 && ownDelay < budget:
		r.bytes *= 1 + replayGain
	}
	r.bytes, r.idleTickCount = min(max(r.bytes, minReplayBytes), maxReplayBytes), r.idleTickCount+1
}

// raiseToThroughput undoes a decrease that cannot have been needed, because the link carries at least bytesPerSecond. A
// consumer that lags on a busy node would otherwise get too little per round trip to catch up.
// Twice the budget is the delay that adjustBytes tolerates. Beside a backfill, larger reads would take its disk time.
func (r *replayLimit) raiseToThroughput(bytesPerSecond float64, budget time.Duration, isBesideBackfill bool) {
	if isBesideBackfill {
		r.bytes = max(r.bytes, min(bytesPerSecond*budget.Seconds(), smallReplayBytes))
	} else {
		r.bytes = max(r.bytes, min(bytesPerSecond*2*budget.Seconds(), maxReplayBytes))
	}
}

// isSmall is window.isSmall for the responses.
func (r *replayLimit) isSmall() bool {
	return r.idleTickCount >= replayIdleTickCount || r.bytes <= 2*smallReplayBytes
}

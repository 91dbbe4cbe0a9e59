package iosched

import (
	"time"

	"pacelog/internal/load"
)

const (
	// restingLatencyShare bounds the latency share while no work lags for lack of disk time.
	restingLatencyShare = 0.2
	// The bound changes by these amounts per second, so it holds if there is demand for a fifth of the time.
	demandRiseRate = 1
	demandFallRate = 0.25
	// maxBackfillWait is how long a receiver's request may wait for this disk. A receiver that is itself the limit lets no
	// such queue form.
	maxBackfillWait = 100 * time.Millisecond
)

// latencyDemand bounds the latency share by what other work needs. A share that late commits would still allow gains nothing
// if a link or another node's disk limits a catch-up, and it delays producers that wait for their answers.
type latencyDemand struct {
	maxShare     float64
	backfillWait time.Duration
}

// ObserveBackfillWait takes, in each tick, the age of the oldest request of a receiver, or 0 if no read is pending.
func (s *Scheduler) ObserveBackfillWait(waitTime time.Duration) { s.demand.backfillWait = waitTime }

// hasDemand reports that work lags, or that appends are too rare to lose much.
func (s *Scheduler) hasDemand(now time.Duration) bool {
	for class := range ClassCount {
		if s.queues[class].pressure >= maxYieldingPressure {
			return true
		}
	}
	return s.demand.backfillWait > maxBackfillWait || s.IsClassActive(BackfillWrite) || s.queues[Flush].pressure >= laggingPressure ||
		s.load.IsSaturated() || now-s.wal.startTime > maxObservedTime
}

func (d *latencyDemand) adjustMaxShare(elapsed time.Duration, hasDemand bool) {
	if hasDemand {
		d.maxShare = min(d.maxShare+demandRiseRate*elapsed.Seconds(), maxLatencyShare)
	} else {
		d.maxShare = max(d.maxShare-demandFallRate*elapsed.Seconds(), restingLatencyShare)
	}
}

// getLatencyShare returns the share in effect. No commit waits for a redundant node.
func (s *Scheduler) getLatencyShare() float64 {
	if s.load.Redundancy >= load.Redundant {
		return s.latency.share
	}
	return min(s.latency.share, s.demand.maxShare)
}

package iosched

import (
	"time"

	"pacelog/internal/load"
)

const (
	// The bounds and the initial value of latencyShare.share.
	minLatencyShare     = 0.15
	initialLatencyShare = 0.5
	maxLatencyShare     = 0.8
	// allowedLateShare of the appends may be late. The WAL's period so gives way before the allowance.
	allowedLateShare = toleratedLateShare / 2
	// latencyShareGain is the growth of the share per second. It falls up to maxDecreaseFactor times as fast.
	latencyShareGain  = 0.06
	maxDecreaseFactor = 12
	// maxObservedTime bounds the time that one observation stands for.
	maxObservedTime = 100 * time.Millisecond
	// commitLifetime is how long a commit shows that the node can see the latency of whole appends.
	commitLifetime = time.Second
)

// latencyShare gives the disk what processors, links and other programs leave of the latency target. It decides only
// how often the WAL syncs. Jobs still run between any two writes.
type latencyShare struct {
	// share is the part of the disk's latency target in which an append that has just missed a write must be durable.
	share                           float64
	tickTime, commitTime, writeTime time.Duration // of the latest of each
}

// GetLatencyFactor returns the part of the usual latency budget that is in use, up to 1.
func (s *Scheduler) GetLatencyFactor() float64 {
	return min(s.getLatencyShare()/initialLatencyShare, 1)
}

// observeLateness takes the result of lateness.getExcess.
func (l *latencyShare) observeLateness(now time.Duration, excess float64, hasCommits bool) {
	if hasCommits {
		l.commitTime = now
		l.lowerShare(min(now-l.tickTime, maxObservedTime), excess*toleratedLateShare)
	}
	l.tickTime = now
}

// observeWrite takes the longest time that an append can have waited for a WAL write. The share exceeds its initial value
// only while it has an effect and commits would show an excess.
func (l *latencyShare) observeWrite(now, latency, target time.Duration, wasHeld, isBackfilling bool) {
	elapsed := max(now-l.writeTime, 1)
	step := latencyShareGain * elapsed.Seconds()
	if wasHeld && now-l.commitTime < commitLifetime {
		l.share = min(l.share+step, maxLatencyShare)
	} else {
		l.share += min(max(initialLatencyShare-l.share, -step), step)
	}
	// During a backfill, the leaders report the commits themselves.
	if lateTime := latency - scaleDuration(target, load.NearTargetShare); lateTime > 0 && (!isBackfilling || now-l.commitTime >= commitLifetime) {
		l.lowerShare(min(elapsed, maxObservedTime), float64(lateTime)/float64(elapsed))
	}
	l.writeTime = now
}

func (l *latencyShare) lowerShare(elapsed time.Duration, lateShare float64) {
	l.share = max(l.share-latencyShareGain*elapsed.Seconds()*min(lateShare/allowedLateShare, maxDecreaseFactor), minLatencyShare)
}

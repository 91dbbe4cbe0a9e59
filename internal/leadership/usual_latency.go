package leadership

import "time"

// usualLatency is the commit latency of quiet appends while nothing is throttled. On a network with jitter
// it is far above the minimum, and throttling a busy group cannot lower it.
type usualLatency struct {
	mean, peak    time.Duration // of one interval, smoothed
	intervalCount int
}

func (u *usualLatency) observe(sample *intervalSample) {
	if sample.commitCount == 0 {
		return
	}
	u.intervalCount = min(u.intervalCount+1, 2*usualRateIntervals)
	u.mean += (sample.latencySum/time.Duration(sample.commitCount) - u.mean) / time.Duration(u.intervalCount)
	u.peak += (sample.maxLatency - u.peak) / time.Duration(u.intervalCount)
}

func (u *usualLatency) isExceededBy(sample *intervalSample) bool {
	return sample.latencySum > 2*u.mean*time.Duration(sample.commitCount) || sample.maxLatency > 2*u.peak
}

package iosched

import (
	"math"
	"time"

	"pacelog/internal/load"
)

const (
	// throttleSlice is the period in which the kernel's throttle grants its budget. One with a much shorter period
	// behaves like a queue.
	throttleSlice = 100 * time.Millisecond
	// The stalls of a throttle end up to maxStallSlices slices apart, within sliceTolerance.
	maxStallSlices = 3
	sliceTolerance = 8 * time.Millisecond
	// throttleHeadroom is the share of a measured limit that stays unused at first.
	throttleHeadroom = 0.05
	// agreementTolerance is the relative difference up to which two measurements confirm each other.
	agreementTolerance = 0.12
	// The mean of maxMeasurementCount consecutive measurements is the limit, even if no two of them agree.
	maxMeasurementCount = 16
	// The rate returns to a measured limit after probeTime, and grows with the cube of the time.
	probeTime = 5 * time.Second
	// minProbeUtilization is the share of the rate that the writes must use for that time to count.
	minProbeUtilization = 0.7
	// provisionalGrowthTime is the time in which the rate grows by a factor of e until the limit has been measured.
	provisionalGrowthTime = time.Second
	// maxNoiseCount is the most stalls that it takes to find a throttle after pauses of another origin.
	maxNoiseCount = 6
	// guessPeriod is the least time between two provisional limits.
	guessPeriod = 30 * time.Second
	// minGuessBytesPerSecond keeps a stall of an idle disk from stopping the writes that follow it.
	minGuessBytesPerSecond = 8 << 20
	// maxProbeFactor is the multiple of the limit at which the throttle is taken to be gone.
	maxProbeFactor = 4
	// maxThrottleBurst is the idle time for which the bucket keeps credit. It covers late timers.
	maxThrottleBurst = 5 * time.Millisecond
	// spacingLifetime is how long after repeated stalls the WAL's period has returned to 0.
	spacingLifetime = time.Minute
)

// throttle keeps writes below the limit of a token bucket such as cgroup's io.max. The device behind one is fast, so no window
// bounds the WAL's delay: when the budget is used up, all writes wait for the next slice. The bucket is empty at each such stall,
// so the bytes written from the end of one to the end of the next are the limit. Pauses that have another cause neither end
// with the slices nor repeat a throughput, and the writes make up for them afterwards.
type throttle struct {
	limit       float64 // bytes per second, or 0 without a known throttle
	isConfirmed bool    // otherwise limit is a guess after one long stall
	probedTime  time.Duration
	bucket      load.TokenBucket
	// recentRate is the written bytes per second over about two slices.
	recentRate float64

	stallEndTime       time.Duration
	writtenBytes       int64   // since stallEndTime
	wasIdle            bool    // since stallEndTime, no writing job was waiting or running at some time
	previousThroughput float64 // between the two stalls before, or 0 if they were no measurement
	// meanThroughput is that of the consecutive measurements. Large writes can fall on either side of a stall's end.
	meanThroughput   float64
	measurementCount int
	// noiseCount is the repeated stalls that did not end with a slice, less those that did.
	noiseCount    int
	nextGuessTime time.Duration
	repeatTime    time.Duration
	cutCount      int64
}

func (t *throttle) getRate() float64 {
	if !t.isConfirmed {
		return t.limit * math.Exp(float64(t.probedTime)/float64(provisionalGrowthTime))
	}
	progress := float64(t.probedTime) / float64(probeTime)
	return t.limit * (1 - throttleHeadroom + throttleHeadroom*progress*progress*progress)
}

// advanceClock refills the bucket. Credit accumulates while hasBacklog, so that the writes can make up for a pause.
func (t *throttle) advanceClock(now, elapsed time.Duration, hasBacklog bool) {
	t.wasIdle = t.wasIdle || !hasBacklog
	t.recentRate *= math.Exp(-float64(elapsed) / float64(2*throttleSlice))
	if t.limit == 0 {
		return
	}
	if !t.isConfirmed || t.recentRate > minProbeUtilization*t.getRate() {
		t.probedTime += elapsed
	}
	if t.getRate() > maxProbeFactor*t.limit {
		t.forgetLimit()
		return
	}
	burst, rate := maxThrottleBurst, t.getRate()
	if hasBacklog {
		burst = throttleSlice / 4
	}
	t.bucket.RefillTokens(now, rate, rate*burst.Seconds())
	t.bucket.LimitDebt(rate * throttleSlice.Seconds())
}

// getReadyTime returns when the bytes charged so far have been paid for.
func (t *throttle) getReadyTime() time.Duration { return t.bucket.GetReadyTime(t.getRate()) }

// chargeBytes delays later writes. A negative byteCount is a refund.
func (t *throttle) chargeBytes(byteCount int64) {
	if t.limit > 0 {
		t.bucket.SpendTokens(float64(byteCount))
	}
}

func (t *throttle) recordWrite(byteCount int64) {
	t.writtenBytes += byteCount
	t.recentRate += float64(byteCount) / (2 * throttleSlice).Seconds()
}

// observeStall takes the end of a WAL write that something other than the queue has held for delay. isLong reports that
// further such stalls would miss the latency target.
func (t *throttle) observeStall(now, delay time.Duration, isLong bool) {
	gap := now - t.stallEndTime
	if gap < throttleSlice-sliceTolerance {
		t.countNoise()
		return
	}
	var throughput float64
	switch {
	case gap > maxStallSlices*throttleSlice+sliceTolerance:
	case (gap - gap.Round(throttleSlice)).Abs() > sliceTolerance:
		t.countNoise()
	default:
		if t.noiseCount = max(t.noiseCount-1, 0); t.noiseCount == 0 {
			t.repeatTime = now
		}
		if !t.wasIdle {
			throughput = float64(t.writtenBytes) / gap.Seconds()
		}
	}
	if throughput == 0 {
		t.meanThroughput, t.measurementCount = 0, 0
	} else {
		t.measurementCount = min(t.measurementCount+1, maxMeasurementCount)
		t.meanThroughput += (throughput - t.meanThroughput) / float64(t.measurementCount)
	}
	switch {
	case t.noiseCount == 0 && isClose(throughput, t.previousThroughput):
		t.setLimit(now, delay, min((throughput+t.previousThroughput)/2, t.meanThroughput), true)
	case t.noiseCount == 0 && t.measurementCount == maxMeasurementCount:
		t.setLimit(now, delay, t.meanThroughput, true)
	case t.isConfirmed && t.probedTime > probeTime && isClose(throughput, t.limit):
		t.setLimit(now, delay, (throughput+t.limit)/2, true)
	case t.limit == 0 && isLong && now >= t.nextGuessTime:
		t.nextGuessTime = now + guessPeriod
		t.setLimit(now, delay, max(t.recentRate, minGuessBytesPerSecond), false)
	}
	t.stallEndTime, t.writtenBytes, t.wasIdle, t.previousThroughput = now, 0, false, throughput
}

func (t *throttle) countNoise() { t.noiseCount = min(t.noiseCount+1, maxNoiseCount) }

func (t *throttle) forgetLimit() { t.limit, t.isConfirmed, t.previousThroughput = 0, false, 0 }

func isClose(throughput, other float64) bool {
	return math.Abs(throughput-other) < agreementTolerance*other
}

// setLimit also pauses the writes for the stall's delay, in which the throttle's own bucket refills.
func (t *throttle) setLimit(now, delay time.Duration, limit float64, isConfirmed bool) {
	t.limit, t.isConfirmed, t.probedTime, t.bucket = max(limit, minBytesPerSecond), isConfirmed, 0, load.TokenBucket{}
	t.bucket.RefillTokens(now, 0, 0)
	t.bucket.SpendTokens(t.limit * delay.Seconds())
	t.cutCount++
}

// getWALPeriod returns up to maxPeriod after repeated stalls, because back-to-back WAL writes alone can exhaust a
// throttle on operations.
func (t *throttle) getWALPeriod(now, maxPeriod time.Duration) time.Duration {
	if t.repeatTime == 0 {
		return 0
	}
	return scaleDuration(maxPeriod, max(1-float64(now-t.repeatTime)/float64(spacingLifetime), 0))
}

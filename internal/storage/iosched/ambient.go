package iosched

import "time"

const (
	// starvationPeriod is how long a rate must stay near its floor before a probe starts.
	starvationPeriod = 2 * time.Second
	// The first controlInterval of probeDuration is not measured, because earlier jobs may still delay the WAL.
	probeDuration = 9 * controlInterval
	// probePeriod is the least time between probes, and the lifetime of a probe's result.
	probePeriod = 10 * time.Second
	// ambientBudgetShare is the share of the ambient delay that background work may add to it.
	ambientBudgetShare = 0.5
	maxExtraRate       = initialRate
)

// ambientController keeps background work going when the WAL misses the latency target without it, as on a
// host whose processors or disk other programs saturate. The learned rates then fall to their floor.
//
// A probe suspends background work and measures the delay that remains. An extra rate then grows for as long
// as the delay stays close to that. Delays are means of the longest WAL write of each control interval.
type ambientController struct {
	extraRate   float64       // in bytes per second, for each direction
	growthTime  time.Duration // when extraRate last grew or was at its maximum
	recentDelay time.Duration // over about eight intervals

	starvedDuration time.Duration
	probeStart      time.Duration // 0 before the first probe
	probeDelay      time.Duration // over consecutive probes, each with half the weight of the next
	sampleCount     int           // the weight of probeDelay
	isTargetMissed  bool          // during the last probe
	// maxDelay is probeDelay as of the last probe that did not follow an extra rate. A nearly saturated disk
	// takes longer than a probe to recover from one, so each probe would otherwise allow more than the last.
	maxDelay time.Duration
}

func (c *ambientController) hasProbeWithin(now, maxAge time.Duration) bool {
	return c.probeStart > 0 && now-c.probeStart < maxAge
}

func (c *ambientController) isProbing(now time.Duration) bool {
	return c.hasProbeWithin(now, probeDuration)
}

func (c *ambientController) getAmbientDelay() time.Duration { return min(c.probeDelay, c.maxDelay) }

// getAllowance returns what is added to the rate and to the window of each direction.
func (c *ambientController) getAllowance(now time.Duration) (bytesPerSecond float64, windowBytes int64) {
	if c.isProbing(now) {
		return 0, 0
	}
	return c.extraRate, int64(c.extraRate * ambientBudgetShare * c.getAmbientDelay().Seconds())
}

// recordStarvation adds an interval of length elapsed. Queues can be empty for a moment, so one interval
// without starvation does not reset the sum.
func (c *ambientController) recordStarvation(elapsed time.Duration, isStarved bool) {
	if !isStarved {
		elapsed = -elapsed
	}
	c.starvedDuration = min(max(c.starvedDuration+elapsed, 0), 2*starvationPeriod)
}

// recordDelay takes the longest WAL write of an interval, or 0 if there was none.
func (c *ambientController) recordDelay(now, longestWrite, maxStall time.Duration) {
	isTargetMissed := longestWrite > maxStall
	isExpired := !c.hasProbeWithin(now, probePeriod)
	switch {
	case c.isProbing(now - longestWrite): // by its start, or the longest writes would be left out
		if longestWrite > 0 && now-longestWrite >= c.probeStart+controlInterval {
			c.recordProbeSample(longestWrite)
			c.isTargetMissed = c.isTargetMissed || isTargetMissed
		}
	case isExpired && isTargetMissed && c.starvedDuration >= starvationPeriod:
		if c.sampleCount /= 2; !c.hasProbeWithin(now, 2*probePeriod) {
			c.sampleCount = 0
		}
		c.probeStart, c.isTargetMissed = now, false
	case isExpired || !c.isTargetMissed:
		c.extraRate = 0
	case longestWrite > 0:
		c.adjustExtraRate(now, longestWrite)
	}
}

func (c *ambientController) recordProbeSample(longestWrite time.Duration) {
	c.sampleCount++
	c.probeDelay += (longestWrite - c.probeDelay) / time.Duration(c.sampleCount)
	c.recentDelay = c.probeDelay
	if c.probeStart-c.growthTime >= starvationPeriod {
		c.maxDelay = c.probeDelay
	}
}

func (c *ambientController) adjustExtraRate(now, longestWrite time.Duration) {
	c.recentDelay += (longestWrite - c.recentDelay) / 8
	if limit := time.Duration((1 + ambientBudgetShare) * float64(c.getAmbientDelay())); c.recentDelay <= limit {
		c.extraRate, c.growthTime = min(c.extraRate+minRate, maxExtraRate), now
	} else if longestWrite > limit {
		c.extraRate /= 2
	}
}

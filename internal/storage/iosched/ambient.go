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
)

// ambientVerdict compares the WAL's delay with the result of a probe.
type ambientVerdict uint8

const (
	noAmbientDelay     ambientVerdict = iota // the stallDetector decides
	withinAmbientDelay                       // the rates may grow
	nearAmbientDelay                         // they stay, as during a probe
	aboveAmbientDelay
)

// ambientProbe measures the WAL's delay while background work is suspended. On a host whose processors or disk other
// programs saturate, the WAL misses the latency target even then, and stalls would hold the rates at their floor.
// Delays are means of the longest WAL write of each control interval.
type ambientProbe struct {
	isDominant  bool          // the WAL missed the target during a probe that has not expired
	growthTime  time.Duration // of the last withinAmbientDelay
	recentDelay time.Duration // over about eight intervals

	starvedDuration time.Duration
	probeStart      time.Duration // 0 before the first probe
	probeDelay      time.Duration // over consecutive probes, each with half the weight of the next
	sampleCount     int           // the weight of probeDelay
	// maxDelay is probeDelay as of the last probe that did not follow a growth. A nearly saturated disk takes longer
	// than a probe to recover from one, so each probe would otherwise allow more than the last.
	maxDelay time.Duration
}

func (p *ambientProbe) hasProbeWithin(now, maxAge time.Duration) bool {
	return p.probeStart > 0 && now-p.probeStart < maxAge
}

func (p *ambientProbe) isProbing(now time.Duration) bool { return p.hasProbeWithin(now, probeDuration) }

func (p *ambientProbe) getDelay() time.Duration { return min(p.probeDelay, p.maxDelay) }

func (p *ambientProbe) getAddedBudget() time.Duration {
	if !p.isDominant {
		return 0
	}
	return time.Duration(ambientBudgetShare * float64(p.getDelay()))
}

// recordStarvation adds an interval of length elapsed. Queues can be empty for a moment, so one interval
// without starvation does not reset the sum.
func (p *ambientProbe) recordStarvation(elapsed time.Duration, isStarved bool) {
	if !isStarved {
		elapsed = -elapsed
	}
	p.starvedDuration = min(max(p.starvedDuration+elapsed, 0), 2*starvationPeriod)
}

// classifyInterval takes the longest WAL write of an interval, or 0 if there was none.
func (p *ambientProbe) classifyInterval(now, longestWrite, maxStall time.Duration) ambientVerdict {
	isTargetMissed := longestWrite > maxStall
	isExpired := !p.hasProbeWithin(now, probePeriod)
	switch {
	case p.isProbing(now - longestWrite): // by its start, or the longest writes would be left out
		if longestWrite > 0 && now-longestWrite >= p.probeStart+controlInterval {
			p.recordProbeSample(longestWrite)
			p.isDominant = p.isDominant || isTargetMissed
		}
	case isExpired && isTargetMissed && p.starvedDuration >= starvationPeriod:
		if p.sampleCount /= 2; !p.hasProbeWithin(now, 2*probePeriod) {
			p.sampleCount = 0
		}
		p.probeStart, p.isDominant = now, false
		return aboveAmbientDelay // the probe may find that the delay has ended
	case !p.isDominant:
		return noAmbientDelay
	case isExpired:
		p.isDominant = false
		return aboveAmbientDelay // no stall has confirmed the rates
	case longestWrite > 0:
		p.recentDelay += (longestWrite - p.recentDelay) / 8
		if limit := p.getDelay() + p.getAddedBudget(); p.recentDelay <= limit {
			p.growthTime = now
			return withinAmbientDelay
		} else if longestWrite > limit {
			return aboveAmbientDelay
		}
	}
	return nearAmbientDelay
}

func (p *ambientProbe) recordProbeSample(longestWrite time.Duration) {
	p.sampleCount++
	p.probeDelay += (longestWrite - p.probeDelay) / time.Duration(p.sampleCount)
	p.recentDelay = p.probeDelay
	if p.probeStart-p.growthTime >= starvationPeriod {
		p.maxDelay = p.probeDelay
	}
}

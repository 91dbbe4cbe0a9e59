package admission

import (
	"time"

	"pacelog/internal/load"
)

const (
	// unlimitedRate is more bytes per second than any node can take.
	unlimitedRate = 16 << 30
	// minRate keeps small appends moving until a hard bound stops them.
	minRate = 256 << 10
	// midpointRate is a leader's rate halfway between load.BacklogThreshold and a full backlog.
	midpointRate = 8 << 20
	// burstDuration is how much of its rate the pacer saves up, beyond the next append.
	burstDuration = 10 * time.Millisecond
	// minDrainFactor times the drain rate bounds a cut, so that stalls that no throttle causes cannot hold the rate down.
	minDrainFactor = 1.03
	// maxStallFreeCount samples without a stall have raised the rate by half, so the throttle is gone.
	maxStallFreeCount = 8
	// Stalls that go on below minStartShare of the unpaced rate have another cause, or the throttle has changed. The
	// unpaced rate is then measured again, for suspensionSampleCount samples.
	minStartShare         = 0.5
	suspensionSampleCount = 15
	// stallResponseTime is the excess of a stall over its allowance that halves the rate.
	stallResponseTime = 2 * sampleInterval
)

// pacer spreads admissions over time where the window cannot: a throttled device serves any window at once and then
// stalls for the rest of its time slice, and deferred work delays no commit until it reaches its bound.
type pacer struct {
	stallRate, backlogRate         float64
	startRate                      float64 // the drain rate before stallRate was limited
	stallFreeCount, suspendedCount int
	bucket                         load.TokenBucket
	// savingsBytes is the largest append that has had its turn and is not yet admitted. Smaller ones may precede it.
	savingsBytes int
}

func newPacer() pacer {
	return pacer{stallRate: unlimitedRate, backlogRate: unlimitedRate}
}

func (p *pacer) getRate() float64 { return max(minRate, min(p.stallRate, p.backlogRate)) }

// adjustToStalls starts the limit once three samples in a row had a stall of startStall. It then steers the stall to
// allowedStall plus the time that baseBytes, or one batch, takes.
func (p *pacer) adjustToStalls(drain *drainMeter, allowedStall, startStall time.Duration, baseBytes int) {
	if p.stallRate == unlimitedRate {
		p.suspendedCount = max(0, p.suspendedCount-1)
		if p.suspendedCount > 0 || drain.getRecurringStall(3) < max(startStall, allowedStall) {
			return
		}
		p.stallRate, p.startRate = drain.getPeakRate(), drain.getRate()
	}
	stall := min(drain.getRecurringStall(2), allowedStall+sampleInterval) // a longer one is no throttle's
	// The conversions forbid fused operations.
	allowedBytes := float64(p.stallRate*(stallResponseTime+allowedStall).Seconds()) +
		float64(max(baseBytes, drain.getLargestBytes()))
	roundingError := float64(drain.getLargestBytes()) / stallResponseTime.Seconds()
	lowestRate := float64(minDrainFactor*drain.getRate()) - roundingError
	p.stallRate = max(allowedBytes/(stallResponseTime+stall).Seconds(), lowestRate)

	p.stallFreeCount++
	if stall > allowedStall {
		p.stallFreeCount = 0
	}
	switch {
	case p.stallRate < minStartShare*p.startRate:
		p.stallRate, p.suspendedCount = unlimitedRate, suspensionSampleCount
	case p.stallRate > 2*drain.getPeakRate(), p.stallFreeCount >= maxStallFreeCount:
		p.stallRate = unlimitedRate
	}
}

// adjustToBacklog sets a rate that depends on the backlog alone. The backlog therefore settles where that rate equals
// the one at which it is worked off, and leaders that share a backlog get equal rates.
func (p *pacer) adjustToBacklog(backlog float64) {
	p.backlogRate = unlimitedRate
	if backlog > load.BacklogThreshold {
		ratio := max(0, 1-backlog) / (backlog - load.BacklogThreshold)
		p.backlogRate = min(midpointRate*ratio*ratio, unlimitedRate)
	}
}

// refillTokens saves up for firstBytes, the append whose turn it is. Appends that overtake it spend from that.
func (p *pacer) refillTokens(now time.Duration, firstBytes int) {
	rate := p.getRate()
	burstBytes := float64(rate * burstDuration.Seconds())
	p.savingsBytes = max(p.savingsBytes, firstBytes)
	p.bucket.RefillTokens(now, rate, burstBytes+float64(p.savingsBytes))
}

// getDelay follows refillTokens, and returns how long an append of size bytes must wait.
func (p *pacer) getDelay(size int) time.Duration {
	if p.getRate() == unlimitedRate {
		return 0
	}
	return max(0, p.bucket.GetDelay(float64(size), p.getRate()))
}

func (p *pacer) spendTokens(size int) {
	p.bucket.SpendTokens(float64(size))
	if size >= p.savingsBytes {
		p.savingsBytes = 0
	}
}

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
	// minDrainShare bounds a cut. Stalls go on while the queue drains, and must not lower the rate again and again.
	minDrainShare = 0.85
	// maxRunLength samples without a stall have raised the rate by half, so the throttle is gone. As many cuts of
	// minCutShare would have ended a throttle's stalls, so they have another cause.
	maxRunLength = 8
	minCutShare  = 0.03
	// stallResponseTime is the excess of a stall over its allowance that halves the rate.
	stallResponseTime = 2 * sampleInterval
)

// pacer spreads admissions over time where the window cannot: a throttled device serves any window at once and then
// stalls for the rest of its time slice, and deferred work delays no commit until it reaches its bound.
type pacer struct {
	stallRate, backlogRate float64
	// Consecutive samples without a stall, and with a cut of at least minCutShare.
	stallFreeCount, cutCount int
	bucket                   load.TokenBucket
	// savingsBytes is the largest append that has had its turn and is not yet admitted. Smaller ones may precede it.
	savingsBytes int
}

func newPacer() pacer {
	return pacer{stallRate: unlimitedRate, backlogRate: unlimitedRate}
}

func (p *pacer) getRate() float64 { return max(minRate, min(p.stallRate, p.backlogRate)) }

// adjustToStalls steers the recurring stall to allowedStall plus the time that baseBytes, or one batch, takes. The limit
// starts at the drain rate, once three samples in a row had a stall of startStall.
func (p *pacer) adjustToStalls(drain *drainMeter, allowedStall, startStall time.Duration, baseBytes int) {
	drainRate := drain.getPeakRate()
	stall := min(drain.getRecurringStall(2), allowedStall+sampleInterval) // a longer one is no throttle's
	rate := p.stallRate
	if rate == unlimitedRate {
		if drain.getRecurringStall(3) < startStall {
			return
		}
		rate, p.cutCount = drainRate, 0
	}
	allowedBytes := float64(rate*(stallResponseTime+allowedStall).Seconds()) + // the conversion forbids a fused operation
		float64(max(baseBytes, drain.recent[0].largestBytes, drain.recent[1].largestBytes))
	adjusted := allowedBytes / (stallResponseTime + stall).Seconds()
	p.stallFreeCount = extendRun(p.stallFreeCount, stall <= allowedStall)
	p.cutCount = extendRun(p.cutCount, adjusted < (1-minCutShare)*rate)
	switch {
	case max(p.stallFreeCount, p.cutCount) >= maxRunLength:
		p.stallRate = unlimitedRate
		drain.forgetStalls()
	case adjusted < rate:
		p.stallRate = max(adjusted, minDrainShare*drainRate)
	case p.stallRate > 2*drainRate:
		p.stallRate = unlimitedRate
	default:
		p.stallRate = adjusted
	}
}

func extendRun(length int, isContinued bool) int {
	if isContinued {
		return length + 1
	}
	return 0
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

package catchup

import (
	"time"

	"pacelog/internal/ids"
	"pacelog/internal/load"
)

// Multiples of the network's budget: the longest burst that a source may send, and the most jitter that is learned.
const (
	burstBudgetFactor  = 5
	jitterBudgetFactor = 3
)

// The send window may follow a rising throughput within a few ticks, and outlasts a short pause.
const (
	throughputRisePeriod = 100 * time.Millisecond
	throughputFallPeriod = 500 * time.Millisecond
)

const (
	// minReplayBytes is one span of a compressed store; smaller responses would read it repeatedly.
	minReplayBytes = 512 << 10
	maxReplayBytes = 4 << 20
	replayGain     = 0.05
)

// pacer is the node's network controller. From one signal, the queueing delay of live traffic, it bounds the bulk
// bytes on the node's link. journal/pacing-mechanisms.md says what each part is worth.
type pacer struct {
	delays        delayEstimator
	receiveWindow window // requested backfill
	sendWindow    window // unconfirmed backfill
	sendRate      load.RateMeter

	// replayBytes bounds the old records in one response to a consumer. A response enters the link at once and the
	// consumer waits for it, so the queue is empty most of the time, and the bound follows peakDelay.
	replayBytes   float64
	peakDelay     time.Duration
	wasReplayUsed bool // since the last tick
}

func newPacer(fixedWindowBytes int64) pacer {
	initial := window{bytes: initialWindowBytes, fixedBytes: fixedWindowBytes}
	return pacer{
		delays:        delayEstimator{byPeer: map[ids.Node]*pathDelay{}},
		receiveWindow: initial, sendWindow: initial, replayBytes: minReplayBytes,
	}
}

func (p *pacer) recordRoundTrip(now time.Duration, peer ids.Node, roundTrip time.Duration) {
	p.delays.recordSample(now, peer, roundTrip, p.receiveWindow.isMinimal() && p.sendWindow.isMinimal())
}

func (p *pacer) takeReplayBytes(now time.Duration) int {
	if p.delays.getBaseRoundTrip(now) == 0 {
		return maxReplayBytes // no replication traffic shares the link
	}
	p.wasReplayUsed = true
	return int(p.replayBytes)
}

// adjustLimits is called in each tick. sentBytes is the total of the backfill that this node has sent.
func (p *pacer) adjustLimits(now time.Duration, current load.Load, sentBytes int64, isDiskBacklogged bool) {
	budget, ingressBudget := max(current.Budget.Network, 1), max(current.GetIngressBudget(), 1)
	rawDelay := p.delays.getQueueDelay(now)
	p.delays.updateJitter(rawDelay, jitterBudgetFactor*budget, p.receiveWindow.isSmall() && p.sendWindow.isSmall())
	queueDelay := max(rawDelay-p.delays.jitter, 0)

	p.sendWindow.adjustSize(queueDelay, budget)
	p.sendRate.UpdateOverPeriods(now, sentBytes, throughputRisePeriod, throughputFallPeriod)
	p.sendWindow.limitToThroughput(p.sendRate.PerSecond, current.RoundTrip+2*p.delays.jitter+burstBudgetFactor*budget)

	if isDiskBacklogged {
		// A window that is larger than the disk needs would only make the sources read in bursts.
		queueDelay = max(queueDelay, 2*ingressBudget)
	}
	p.receiveWindow.adjustSize(queueDelay, ingressBudget)

	p.adjustReplayBytes(rawDelay, budget) // its bursts would be taken for jitter
}

func (p *pacer) adjustReplayBytes(queueDelay, budget time.Duration) {
	p.peakDelay = max(queueDelay, p.peakDelay-p.peakDelay/32)
	switch {
	case p.peakDelay > 2*budget:
		p.replayBytes *= 1 - replayGain
	case !p.wasReplayUsed:
		p.replayBytes *= 1 - replayGain/16
	case p.peakDelay < budget:
		p.replayBytes *= 1 + replayGain
	}
	p.replayBytes, p.wasReplayUsed = min(max(p.replayBytes, minReplayBytes), maxReplayBytes), false
}

package catchup

import (
	"time"

	"pacelog/internal/ids"
	"pacelog/internal/load"
)

const (
	// burstBudgetFactor times the network's budget is the longest burst that a source may send.
	burstBudgetFactor = 5
	// maxRequestQueueTime of requests may wait at the sources, or minRequestQueueBytes. More would only time out.
	maxRequestQueueTime  = 500 * time.Millisecond
	minRequestQueueBytes = 4 << 20
)

// The send window may follow a rising throughput within a few ticks, and outlasts a short pause.
const (
	throughputRisePeriod = 100 * time.Millisecond
	throughputFallPeriod = 500 * time.Millisecond
)

const (
	// initialReplayBytes is one span of a compressed store. Only a slow link needs less.
	initialReplayBytes = 512 << 10
	minReplayBytes     = 128 << 10
	maxReplayBytes     = 4 << 20
	replayGain         = 0.05
)

// pacer is the node's network controller. From one signal, the queueing delay of live traffic, it bounds the bulk
// bytes on the node's link. journal/pacing-mechanisms.md says what each part is worth.
type pacer struct {
	delays                delayEstimator
	receiveWindow         window // requested backfill
	sendWindow            window // unconfirmed backfill
	sendRate, receiveRate load.RateMeter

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
		receiveWindow: initial, sendWindow: initial, replayBytes: initialReplayBytes,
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

// adjustLimits is called in each tick. The byte counts are the totals of this node's backfill.
func (p *pacer) adjustLimits(now time.Duration, current load.Load, sentBytes, receivedBytes int64, isDiskBacklogged bool) {
	rawDelay := p.delays.getQueueDelay(now)
	queueDelay := p.delays.takeOwnDelay(rawDelay, p.delays.getBaseRoundTrip(now), p.receiveWindow.isSmall() && p.sendWindow.isSmall())
	// A smaller delay than the jitter cannot be told from it.
	budget, ingressBudget := max(current.Budget.Network, p.delays.jitter, 1), max(current.GetIngressBudget(), p.delays.jitter, 1)

	p.sendWindow.adjustSize(queueDelay, budget)
	p.sendRate.UpdateOverPeriods(now, sentBytes, throughputRisePeriod, throughputFallPeriod)
	p.sendWindow.limitToThroughput(p.sendRate.PerSecond, current.RoundTrip+2*p.delays.jitter+burstBudgetFactor*budget, initialWindowBytes)

	if isDiskBacklogged {
		// A window that is larger than the disk needs would only make the sources read in bursts.
		queueDelay = max(queueDelay, 2*ingressBudget)
	}
	p.receiveWindow.adjustSize(queueDelay, ingressBudget)
	p.receiveRate.UpdateOverPeriods(now, receivedBytes, throughputRisePeriod, throughputFallPeriod)
	p.receiveWindow.limitToThroughput(p.receiveRate.PerSecond, maxRequestQueueTime+2*(current.RoundTrip+p.delays.jitter), minRequestQueueBytes)

	p.adjustReplayBytes(rawDelay, budget) // its bursts would be taken for jitter
}

func (p *pacer) adjustReplayBytes(queueDelay, budget time.Duration) {
	p.peakDelay = max(queueDelay, p.peakDelay-p.peakDelay/32)
	switch {
	case p.peakDelay > 2*budget:
		p.replayBytes *= 1 - replayGain
	case !p.wasReplayUsed:
		p.replayBytes += (initialReplayBytes - p.replayBytes) * replayGain / 16
	case p.peakDelay < budget:
		p.replayBytes *= 1 + replayGain
	}
	p.replayBytes, p.wasReplayUsed = min(max(p.replayBytes, minReplayBytes), maxReplayBytes), false
}

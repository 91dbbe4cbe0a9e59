package catchup

import (
	"time"

	"pacelog/internal/ids"
	"pacelog/internal/load"
)

const (
	// burstBudgetFactor times the network's budget is the longest burst that a source may send.
	burstBudgetFactor = 3
	// maxRequestQueueTime of requests may wait at the sources, or minRequestQueueBytes. More would only time out.
	maxRequestQueueTime  = 500 * time.Millisecond
	minRequestQueueBytes = 4 << 20
)

// The send window may follow a rising throughput within a few ticks, and outlasts a short pause.
const (
	throughputRisePeriod = 100 * time.Millisecond
	throughputFallPeriod = 500 * time.Millisecond
)

// pacer is the node's network controller. From one signal, the queueing delay of live traffic, it bounds the bulk
// bytes on the node's link. journal/pacing-mechanisms.md says what each part is worth.
type pacer struct {
	delays                delayEstimator
	receiveWindow         window // requested backfill
	sendWindow            window // unconfirmed backfill
	sendRate, receiveRate load.RateMeter
	egressRate            load.RateMeter // of backfill and clients' records
	replay                replayLimit
}

func newPacer(fixedWindowBytes int64) pacer {
	initial := window{bytes: initialWindowBytes, fixedBytes: fixedWindowBytes}
	return pacer{
		delays:        delayEstimator{byPeer: map[ids.Node]*pathDelay{}},
		receiveWindow: initial, sendWindow: initial, replay: replayLimit{bytes: minReplayBytes, idleTickCount: replayIdleTickCount, isRamping: true},
	}
}

func (p *pacer) recordRoundTrip(now time.Duration, peer ids.Node, roundTrip time.Duration) {
	p.delays.recordSample(now, peer, roundTrip, p.receiveWindow.isMinimal() && p.sendWindow.isMinimal() && p.replay.isMinimal())
}

func (p *pacer) takeReplayBytes(now time.Duration) int {
	if p.delays.getBaseRoundTrip(now) == 0 {
		return maxReplayBytes // no replication traffic shares the link
	}
	p.replay.idleTickCount = 0
	return int(p.replay.bytes)
}

// adjustLimits is called in each tick. The byte counts are the totals of this node's backfill.
func (p *pacer) adjustLimits(now time.Duration, current load.Load, latencyFactor float64, sentBytes, receivedBytes int64, isDiskBacklogged bool) {
	rawDelay := p.delays.getQueueDelay(now)
	p.delays.updateJitter(rawDelay, p.delays.getBaseRoundTrip(now), current.Budget.Network,
		p.receiveWindow.isSmall() && p.sendWindow.isSmall() && p.replay.isSmall())
	queueDelay := p.delays.getOwnDelay(rawDelay, current.Budget.Network)
	// A smaller delay than the jitter cannot be told from it.
	budget, ingressBudget := max(current.Budget.Network, p.delays.jitter, 1), max(current.GetIngressBudget(), p.delays.jitter, 1)

	// Late commits take the same part from the link's budget as from the disk's.
	budget = max(time.Duration(float64(budget)*latencyFactor), 1)
	p.sendWindow.adjustSize(queueDelay, budget)
	p.sendRate.UpdateOverPeriods(now, sentBytes, throughputRisePeriod, throughputFallPeriod)
	p.sendWindow.limitToThroughput(p.sendRate.PerSecond, current.RoundTrip+2*p.delays.jitter+burstBudgetFactor*budget, initialWindowBytes)
	p.sendWindow.raiseToThroughput(p.egressRate.PerSecond, p.delays.jitter)

	if current.Redundancy >= load.Awaited {
		queueDelay = p.delays.getStandingDelay(rawDelay) // bursts on its link delay no commit
	}
	if isDiskBacklogged {
		// A window that is larger than the disk needs would only make the sources read in bursts.
		queueDelay = max(queueDelay, 2*ingressBudget)
	}
	p.receiveWindow.adjustSize(queueDelay, ingressBudget)
	p.receiveRate.UpdateOverPeriods(now, receivedBytes, throughputRisePeriod, throughputFallPeriod)
	p.receiveWindow.limitToThroughput(p.receiveRate.PerSecond, maxRequestQueueTime+2*(current.RoundTrip+p.delays.jitter), minRequestQueueBytes)

	replayBudget := max(time.Duration(float64(current.Budget.Network)*latencyFactor), 1)
	isBesideBackfill := p.sendRate.PerSecond > spanReplayBytes
	p.replay.adjustBytes(rawDelay, replayBudget, isBesideBackfill) // its bursts would be taken for jitter
	p.egressRate.UpdateOverSecond(now, sentBytes+current.ClientBytes)
	p.replay.raiseToThroughput(p.egressRate.PerSecond, current.Budget.Network, isBesideBackfill)
}

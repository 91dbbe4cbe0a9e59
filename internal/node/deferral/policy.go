package deferral

import (
	"time"

	"pacelog/internal/load"
	"pacelog/internal/node/flush"
)

// The thresholds are for the demand: the share of the disk's bandwidth that the live records take if written twice.
// Syncs and small requests take another 15 to 40%.
const (
	// Below minStartDemand, a backlog has another cause than the disk's bandwidth.
	minStartDemand = 0.4
	// A deferral ends minHold after its last backlog if the demand is below fitDemand.
	fitDemand = 0.65
	minHold   = time.Second
	// Up to maxTrialDemand it ends after a hold that grows by holdFactor each time that a backlog returns within
	// trialDuration. Above, it lasts.
	maxTrialDemand = 1
	firstHold      = 4 * time.Second
	maxHold        = 256 * time.Second
	holdFactor     = 8
	trialDuration  = 10 * time.Second

	maxBandwidthError = 1.5

	// The rates follow an increase quickly, so that a burst is deferred from its start.
	rateRisePeriod = 200 * time.Millisecond
	rateFallPeriod = 500 * time.Millisecond
)

// sample is the input of one decision. Its counters count from the start of the process.
type sample struct {
	walBytes int64
	flush    flush.Output
	// diskBytesPerSecond is load.Device.BytesPerSecond.
	diskBytesPerSecond float64
	// walBusyShare is the part of the time in which a WAL write is at the disk. Below a throttle it says nothing of the bandwidth.
	walBusyShare float64
	isThrottled  bool
	// hasBacklog means that appends wait for admission, or batches for their segments.
	hasBacklog        bool
	isBackfillWaiting bool
}

// policy defers the flush only while work piles up because the disk also writes live records twice. References cost
// three to seven times their size in later reads, so slow writes alone, which any background work causes, are no reason.
type policy struct {
	walRate, flushRate, incompressibleRate load.RateMeter
	// diskRate is the measured bandwidth from before a deferral, up to maxBandwidthError times the current one. The small reads
	// of references lower that, so a deferral would otherwise prolong itself. It does not keep a peak, which is an error.
	diskRate float64

	// isServingBackfill is a second reason to defer, which ends with the backfill.
	isServingBackfill bool

	isDeferring bool
	backlogTime time.Duration // of the latest backlog or excessive demand during a deferral
	hold        time.Duration
	trialExpiry time.Duration
}

func (p *policy) addSample(now time.Duration, current sample) {
	p.walRate.UpdateOverPeriods(now, current.walBytes, rateRisePeriod, rateFallPeriod)
	p.flushRate.UpdateOverPeriods(now, current.flush.TotalBytes, rateFallPeriod, rateFallPeriod)
	p.incompressibleRate.UpdateOverPeriods(now, current.flush.IncompressibleBytes, rateFallPeriod, rateFallPeriod)
	if !p.isDeferring && !p.isServingBackfill {
		p.diskRate = current.diskBytesPerSecond
	}
	p.diskRate = min(p.diskRate, maxBandwidthError*current.diskBytesPerSecond)
	demand := 2 * p.walRate.PerSecond / max(p.diskRate, current.diskBytesPerSecond, 1)
	if !current.isThrottled {
		demand = min(demand, 2*current.walBusyShare) // the measured bandwidth is too low on a node that is short of processors
	}
	// A flush that compresses well takes little of the disk, and saves space and backfill bytes at once.
	isFlushCostly := 2*p.incompressibleRate.PerSecond > p.flushRate.PerSecond && demand >= minStartDemand
	// A waiting backfill gains the flush's disk time also if that saves only the batch headers of small records.
	isFlushLarge := 2*p.flushRate.PerSecond > p.walRate.PerSecond && demand >= minStartDemand
	p.isServingBackfill = current.isBackfillWaiting && (p.isServingBackfill || isFlushCostly || isFlushLarge)
	switch calmTime := now - p.backlogTime; {
	case !p.isDeferring:
		if current.hasBacklog && isFlushCostly {
			p.startDeferral(now)
		}
	case current.hasBacklog || demand >= maxTrialDemand: // with a backlog, the rate of the WAL understates the load
		p.backlogTime = now
	case calmTime >= minHold && demand < fitDemand:
		p.isDeferring = false
	case calmTime >= p.hold:
		p.isDeferring, p.trialExpiry = false, now+trialDuration
	}
}

func (p *policy) startDeferral(now time.Duration) {
	p.isDeferring, p.backlogTime, p.hold = true, now, min(p.hold*holdFactor, maxHold)
	if now >= p.trialExpiry {
		p.hold = firstHold
	}
}

package deferral

import (
	"time"

	"pacelog/internal/node/flush"
)

const (
	// An interval ends with the first WAL write after minInterval, so that one long write makes one slow interval.
	minInterval = 100 * time.Millisecond
	// An interval is slow if slow writes took slowShare of it. congestedCount such intervals in a row start a deferral.
	// One is enough during a trial, or while the flush is behind.
	slowShare      = 0.3
	congestedCount = 3
	// A WAL that takes longer than minRateSeconds to reach its target size does not congest any disk.
	minRateSeconds = 16
	// A deferral ends once the disk has shown fitFactor times the WAL's rate, and has not been congested for minHold.
	fitFactor = 2.5
	minHold   = time.Second
	// Otherwise it ends on trial, after a time without congestion that grows by holdFactor with each failed trial.
	// A trial needs the disk to have shown trialFactor times the WAL's rate: one near the disk's limit delays appends
	// for seconds. Paced materialization shows that without harm, for probeDuration of each maxHold, from firstProbe on.
	trialFactor   = 1.85
	firstProbe    = 32 * time.Second
	probeDuration = 8 * time.Second
	firstHold     = 4 * time.Second
	maxHold       = 256 * time.Second
	holdFactor    = 8
	trialDuration = 10 * time.Second
)

// counters count from the start of the process.
type counters struct {
	walBytes, backgroundBytes int64
	flush                     flush.Output
}

// policy decides from the durations of WAL writes whether the disk is too slow to write each batch twice.
type policy struct {
	intervalStart time.Duration
	slowTime      time.Duration
	totals        counters // at intervalStart
	slowCount     int      // intervals in a row

	// Bytes per second, over about half a second.
	walRate, writeRate, flushRate, incompressibleRate float64
	// peakRate is the highest writeRate of this deferral, a lower bound on the disk's bandwidth.
	peakRate float64

	isDeferring    bool
	congestionTime time.Duration
	hold           time.Duration
	trialExpiry    time.Duration
}

// addWrite reports whether the interval has ended.
func (p *policy) addWrite(now, duration time.Duration, isSlow bool) bool {
	if isSlow {
		p.slowTime += duration
	}
	return now-p.intervalStart >= minInterval
}

func (p *policy) finishInterval(now time.Duration, totals counters, minWALRate float64, isFlushBehind bool) {
	seconds := (now - p.intervalStart).Seconds()
	updateRate := func(rate *float64, byteCount int64) {
		*rate += (float64(byteCount)/seconds - *rate) * min(2*seconds, 1)
	}
	walBytes := totals.walBytes - p.totals.walBytes
	updateRate(&p.walRate, walBytes)
	updateRate(&p.writeRate, walBytes+totals.backgroundBytes-p.totals.backgroundBytes)
	updateRate(&p.flushRate, totals.flush.TotalBytes-p.totals.flush.TotalBytes)
	updateRate(&p.incompressibleRate, totals.flush.IncompressibleBytes-p.totals.flush.IncompressibleBytes)
	if p.slowCount++; p.slowTime.Seconds() < slowShare*seconds || float64(walBytes) < minWALRate*seconds {
		p.slowCount = 0
	}
	p.intervalStart, p.slowTime, p.totals = now, 0, totals

	isCongested := p.slowCount >= congestedCount || p.slowCount > 0 && (isFlushBehind || now < p.trialExpiry)
	// A flush that compresses well takes little of the disk, and saves space and backfill bytes at once.
	if isCongested && (p.isDeferring || 2*p.incompressibleRate > p.flushRate) {
		p.noteCongestion(now)
	}
	p.peakRate = max(p.peakRate, p.writeRate)
}

func (p *policy) noteCongestion(now time.Duration) {
	p.congestionTime = now
	if p.isDeferring {
		return
	}
	p.isDeferring, p.peakRate, p.hold = true, 0, min(p.hold*holdFactor, maxHold)
	if now >= p.trialExpiry {
		p.hold = firstHold
	}
}

// endIfUnneeded may clear isDeferring. While appends queue, the rate of the WAL understates the load.
func (p *policy) endIfUnneeded(now time.Duration, areAppendsQueued bool) {
	if areAppendsQueued {
		p.congestionTime = now
	}
	calmTime := now - p.congestionTime
	switch {
	case !p.isDeferring:
	case calmTime >= minHold && fitFactor*p.walRate <= p.peakRate:
		p.isDeferring = false
	case calmTime >= p.hold && trialFactor*p.walRate <= p.peakRate:
		p.isDeferring, p.trialExpiry = false, now+trialDuration
	}
}

// isProbing reports whether background writes should measure the disk's spare bandwidth.
func (p *policy) isProbing(now time.Duration) bool {
	elapsed := now - p.congestionTime - firstProbe
	return p.isDeferring && elapsed >= 0 && elapsed%maxHold < probeDuration
}

package catchup

import (
	"slices"
	"time"

	"pacelog/internal/ids"
)

const (
	// sampleLifetime is how long a peer's latest round trip counts.
	sampleLifetime = 500 * time.Millisecond
	// A queue stands if no sample has escaped it for standingTickCount ticks with samples.
	standingTickCount = 8
)

type pathDelay struct {
	baseline   time.Duration // the round trip without queueing
	latest     time.Duration
	sampleTime time.Duration
}

// delayEstimator derives the queueing delay of this node's own link from round trips to its peers.
type delayEstimator struct {
	paths   []*pathDelay
	byPeer  map[ids.Node]*pathDelay
	scratch []time.Duration

	// jitter is the queueing delay that remains without backfill. Baselines follow the lowest round trips, so it would
	// otherwise hold the windows at their minimum.
	jitter         time.Duration
	smallTickCount int // consecutive ticks with small windows
	// lowestDelays are the least queueing delays of the samples in the latest ticks, newest first.
	lowestDelays  [standingTickCount]time.Duration
	hasSample     bool          // in this tick
	baseRoundTrip time.Duration // of the previous tick
	meanDelay     time.Duration
	usual         usualRoundTrip
}

// recordSample lets the baseline rise only if isUnloaded, or a standing queue would become part of it.
func (d *delayEstimator) recordSample(now time.Duration, peer ids.Node, roundTrip time.Duration, isUnloaded bool) {
	path := d.byPeer[peer]
	if path == nil {
		path = &pathDelay{baseline: roundTrip}
		d.paths, d.byPeer[peer] = append(d.paths, path), path
	}
	path.latest, path.sampleTime = roundTrip, now
	if difference := roundTrip - path.baseline; difference < 0 {
		path.baseline += difference / 2
	} else if isUnloaded {
		path.baseline += difference / 16
	}
	delay := max(roundTrip-path.baseline, 0)
	if !d.hasSample {
		copy(d.lowestDelays[1:], d.lowestDelays[:])
		d.lowestDelays[0], d.hasSample = delay, true
	}
	d.lowestDelays[0] = min(d.lowestDelays[0], delay)
}

// getQueueDelay returns the median over peers: a queue on this node's link delays all of them, while a
// busy peer delays only itself. Without live traffic it returns 0.
func (d *delayEstimator) getQueueDelay(now time.Duration) time.Duration {
	return d.getMedian(now, func(path *pathDelay) time.Duration { return max(path.latest-path.baseline, 0) })
}

func (d *delayEstimator) getBaseRoundTrip(now time.Duration) time.Duration {
	return d.getMedian(now, func(path *pathDelay) time.Duration { return path.baseline })
}

// updateJitter is called in each tick with the results of getQueueDelay and getBaseRoundTrip.
func (d *delayEstimator) updateJitter(queueDelay, baseRoundTrip, budget time.Duration, areWindowsSmall bool) {
	d.hasSample = false
	if !areWindowsSmall { // jitter is relative to the baselines, which a transfer lets fall to the very lowest samples
		d.jitter += max(d.baseRoundTrip-baseRoundTrip, 0)
	}
	d.baseRoundTrip = baseRoundTrip
	d.meanDelay += (queueDelay - d.meanDelay) / 64
	if areWindowsSmall {
		d.smallTickCount++
		d.usual.recordTick(baseRoundTrip + queueDelay)
		d.jitter += (queueDelay - d.jitter) / time.Duration(min(8+d.smallTickCount/4, 32))
		d.meanDelay = max(d.meanDelay, d.jitter)
	} else {
		if d.smallTickCount > 0 && baseRoundTrip > 0 {
			// On a busy host the baselines drift within seconds. They cannot rise during the transfer, so one that is low at
			// its start would make the usual delay count as the transfer's. A drift within budget only slows it a little.
			d.jitter = max(d.jitter, d.usual.getMedian()-baseRoundTrip-budget)
			d.meanDelay = max(d.meanDelay, d.jitter)
		}
		d.smallTickCount = 0
		d.jitter = min(d.jitter-d.jitter/2048, 2*d.meanDelay) // a window that shrinks again measures it anew
	}
}

// getStandingDelay returns the part of queueDelay that no recent sample has escaped. Jitter spares some samples.
func (d *delayEstimator) getStandingDelay(queueDelay time.Duration) time.Duration {
	return min(slices.Min(d.lowestDelays[:]), queueDelay)
}

// getOwnDelay returns the part of queueDelay that bulk transfers may have caused. The further the jitter exceeds budget, the
// less one tick's delay says about that.
func (d *delayEstimator) getOwnDelay(queueDelay, budget time.Duration) time.Duration {
	trust := min(float64(budget)/float64(max(d.jitter, 1)), 1)
	return max(time.Duration(trust*trust*float64(queueDelay-d.jitter)), d.getStandingDelay(queueDelay))
}

func (d *delayEstimator) getMedian(now time.Duration, getValue func(*pathDelay) time.Duration) time.Duration {
	d.scratch = d.scratch[:0]
	for _, path := range d.paths {
		if now-path.sampleTime <= sampleLifetime+path.latest {
			d.scratch = append(d.scratch, getValue(path))
		}
	}
	if len(d.scratch) == 0 {
		return 0
	}
	slices.Sort(d.scratch)
	return d.scratch[(len(d.scratch)-1)/2]
}

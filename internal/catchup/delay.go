package catchup

import (
	"slices"
	"time"

	"pacelog/internal/ids"
)

// sampleLifetime is how long a peer's latest round trip counts.
const sampleLifetime = 500 * time.Millisecond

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
}

// getQueueDelay returns the median over peers: a queue on this node's link delays all of them, while a
// busy peer delays only itself. Without live traffic it returns 0.
func (d *delayEstimator) getQueueDelay(now time.Duration) time.Duration {
	return d.getMedian(now, func(path *pathDelay) time.Duration { return max(path.latest-path.baseline, 0) })
}

func (d *delayEstimator) getBaseRoundTrip(now time.Duration) time.Duration {
	return d.getMedian(now, func(path *pathDelay) time.Duration { return path.baseline })
}

// updateJitter learns up to maxJitter from queueDelay, while the windows are too small to cause it.
func (d *delayEstimator) updateJitter(queueDelay, maxJitter time.Duration, areWindowsSmall bool) {
	if areWindowsSmall {
		d.smallTickCount++
		d.jitter = min(d.jitter+(queueDelay-d.jitter)/time.Duration(min(8+d.smallTickCount/4, 32)), maxJitter)
	} else {
		d.smallTickCount = 0
		d.jitter -= d.jitter / 2048 // a window that shrinks again measures it anew
	}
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

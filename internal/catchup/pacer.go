package catchup

import (
	"slices"
	"time"

	"pacelog/internal/ids"
)

const (
	minWindowBytes     = 64 << 10
	initialWindowBytes = 256 << 10
	// The window changes by these shares per tick: rampGain while the queue is empty, and otherwise
	// windowGain times the relative distance from the target delay.
	rampGain   = 0.25
	windowGain = 0.08
	// sampleLifetime is how long a peer's latest round trip counts.
	sampleLifetime = 500 * time.Millisecond
	// idleTicksBeforeReset is how long an unused window keeps its size.
	idleTicksBeforeReset = 200
)

// window bounds the bulk bytes in the network in one direction. The queue that live traffic waits in is
// the part of the window that the path does not hold, so the window follows the queueing delay.
type window struct {
	bytes      float64
	maxBytes   int64
	usedBytes  int64
	fixedBytes int64 // replaces bytes if positive; see Options
	wasFull    bool  // since the last tick
	idleTicks  int
}

func (w *window) getBytes() int64 {
	if w.fixedBytes > 0 {
		return min(w.fixedBytes, w.maxBytes)
	}
	return min(int64(w.bytes), w.maxBytes)
}

// hasRoom admits any size into an empty window, so that a large block still moves.
func (w *window) hasRoom(bytes int64) bool {
	if w.usedBytes == 0 || w.usedBytes+bytes <= w.getBytes() {
		return true
	}
	w.wasFull = true
	return false
}

// isMinimal reports that this window cannot be the cause of a standing queue.
func (w *window) isMinimal() bool { return w.idleTicks > 0 || w.bytes <= minWindowBytes }

// isSmall reports that this window is too small to explain a queue of the target delay on a usable link.
func (w *window) isSmall() bool { return w.idleTicks > 0 || w.bytes <= 2*minWindowBytes }

func (w *window) adjustSize(queueDelay, targetDelay time.Duration) {
	if w.usedBytes > 0 {
		w.idleTicks = 0
	} else if w.idleTicks++; w.idleTicks > idleTicksBeforeReset {
		w.bytes = initialWindowBytes
	}
	headroom := 1 - float64(queueDelay)/float64(targetDelay)
	switch {
	case headroom < 0 && w.idleTicks < 4:
		w.bytes *= 1 + windowGain*max(headroom, -3)
	case headroom > 0.75 && w.wasFull:
		w.bytes *= 1 + rampGain
	case headroom > 0 && w.wasFull:
		w.bytes *= 1 + windowGain*headroom
	}
	w.bytes = max(min(w.bytes, float64(w.maxBytes)), minWindowBytes)
	w.wasFull = false
}

// limitToThroughput bounds the window to what bytesPerSecond moves in cycleTime. The link is at least that
// fast, so no burst waits longer, even if the window last grew when the disk was the bottleneck.
func (w *window) limitToThroughput(bytesPerSecond float64, cycleTime time.Duration) {
	w.bytes = min(w.bytes, max(bytesPerSecond*cycleTime.Seconds(), initialWindowBytes))
}

const (
	// minReplayBytes is one span of a compressed store; smaller responses would read it repeatedly.
	minReplayBytes = 512 << 10
	maxReplayBytes = 4 << 20
	replayGain     = 0.05
)

// replayLimit bounds the old records in one response to a consumer. A response enters the link at
// once and the consumer waits for it, so this is the consumer's window. Bursts leave the queue empty
// most of the time, so the limit follows the peak delay.
type replayLimit struct {
	bytes     float64
	peakDelay time.Duration
	wasUsed   bool // since the last tick
}

func (l *replayLimit) adjustSize(queueDelay, targetDelay time.Duration) {
	l.peakDelay = max(queueDelay, l.peakDelay-l.peakDelay/32)
	switch {
	case l.peakDelay > 2*targetDelay:
		l.bytes *= 1 - replayGain
	case !l.wasUsed:
		l.bytes *= 1 - replayGain/16
	case l.peakDelay < targetDelay:
		l.bytes *= 1 + replayGain
	}
	l.bytes, l.wasUsed = min(max(l.bytes, minReplayBytes), maxReplayBytes), false
}

// jitterFilter removes the delay that the network has without backfill. Baselines follow the lowest round
// trips, so jitter would otherwise look like a queue and hold the window at its minimum.
type jitterFilter struct {
	jitter     time.Duration
	smallTicks int // consecutive ticks with small windows
}

// filterDelay returns the queueing delay for the windows.
func (f *jitterFilter) filterDelay(queueDelay, targetDelay time.Duration, isBulkSmall bool) time.Duration {
	if isBulkSmall {
		f.smallTicks++
		f.jitter = min(f.jitter+(queueDelay-f.jitter)/time.Duration(min(8+f.smallTicks/4, 32)), 3*targetDelay)
	} else {
		f.smallTicks = 0
		f.jitter -= f.jitter / 2048 // a window that shrinks again measures it anew
	}
	return max(queueDelay-f.jitter, 0)
}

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

package catchup

import "time"

const (
	minWindowBytes     = 64 << 10
	initialWindowBytes = 256 << 10
	// The window changes by these shares per tick: rampGain while the queue is empty, and otherwise
	// windowGain times the relative distance from the target delay.
	rampGain   = 0.25
	windowGain = 0.08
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
func (w *window) limitToThroughput(bytesPerSecond float64, cycleTime time.Duration, minBytes float64) {
	w.bytes = min(w.bytes, max(bytesPerSecond*cycleTime.Seconds(), minBytes))
}

// raiseToThroughput undoes a decrease that cannot have been needed: a link that carries bytesPerSecond sends such a window
// within toleratedDelay. A longer delay has another cause, such as busy peers.
func (w *window) raiseToThroughput(bytesPerSecond float64, toleratedDelay time.Duration) {
	w.bytes = max(w.bytes, bytesPerSecond*toleratedDelay.Seconds())
}

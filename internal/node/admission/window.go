package admission

import (
	"time"

	"pacelog/internal/load"
)

const (
	// baseWindowBytes is the window of an idle node. It is also what each leader keeps queued beyond its latency
	// budget, so leaders that share a disk converge on equal rates.
	baseWindowBytes = 192 << 10
	// overdueFactor times the latency target, beyond twice the base latency, is more than the window's queue explains.
	overdueFactor = 4
)

// window bounds the bytes between admission and commit to what the node drains within its latency budget.
type window struct {
	budget        load.Budget
	baseBytes     int // baseWindowBytes, unless memory is too small for that
	inflightBytes int
	progressTime  time.Duration // of the latest commit, or admission into an empty window
	drain         drainMeter
	base          baseLatency
	pacer         pacer
}

func newWindow() window {
	return window{baseBytes: baseWindowBytes, pacer: pacer{stallRate: unlimitedRate, backlogRate: unlimitedRate}}
}

// hasRoom lets queued appends fill half of the window. The rest is for those that overtake them, and for bursts.
func (w *window) hasRoom(now time.Duration, isQueued bool) bool {
	latency := max(w.budget.Commit, w.base.value*3/2)
	halfBytes := w.baseBytes + int(w.drain.getRate()*latency.Seconds())
	switch {
	case !isQueued:
		return w.inflightBytes < 2*halfBytes
	case w.base.isProbing(now):
		return w.inflightBytes < w.baseBytes/8
	default:
		return w.inflightBytes < halfBytes
	}
}

func (w *window) getOverdueAge() time.Duration { return overdueFactor*w.budget.Target + 2*w.base.value }

// addBytes takes a negative size for bytes that leave the window.
func (w *window) addBytes(now time.Duration, size int) {
	if w.inflightBytes == 0 {
		w.progressTime = now
	}
	w.inflightBytes += size
}

func (w *window) recordCommit(now time.Duration, size int, latency time.Duration) {
	w.drain.recordStall(now - w.progressTime)
	w.progressTime = now
	if w.drain.finishSampleIfDue(now) {
		if lowest := w.drain.recent[0].lowestLatency; lowest > w.getOverdueAge() {
			w.base.raiseValue(lowest)
		}
		w.pacer.adjustToStalls(&w.drain, max(w.budget.Stall, w.base.value*3/2), w.baseBytes)
	}
	w.drain.recordCommit(size, latency)
	w.base.recordCommit(now, latency)
}

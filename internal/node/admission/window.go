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

// getAllowedLatency is Budget.Commit while backlogs make up the traffic: a longer queue here would not shorten their
// wait, and would delay everyone else. It rises by the whole target for traffic that the node keeps up with, which a
// limit would turn into a backlog.
func (w *window) getAllowedLatency() time.Duration {
	share := w.drain.getPromptShare()
	return max(w.budget.Commit+time.Duration(share*share*float64(w.budget.Target)), w.base.value*3/2)
}

// getBacklogBytes returns how much of a group may await its outcome before that is a backlog.
func (w *window) getBacklogBytes() int {
	return max(w.baseBytes, int(w.drain.getRate()*w.budget.Commit.Seconds()))
}

func (w *window) getLimit() int {
	return 2 * (w.baseBytes + int(w.drain.getRate()*w.getAllowedLatency().Seconds()))
}

// hasRoom lets the queue fill half of the window. The rest is for appends that overtake it.
func (w *window) hasRoom(now time.Duration) bool {
	if w.base.isProbing(now) {
		return w.inflightBytes < w.baseBytes/8
	}
	return w.inflightBytes < w.getLimit()/2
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
		if lowest := w.drain.getLowestLatency(); lowest > w.getOverdueAge() {
			w.base.raiseValue(lowest)
		}
		w.pacer.adjustToStalls(&w.drain, w.getAllowedLatency(), w.baseBytes)
	}
	w.drain.recordCommit(size, latency)
	w.base.recordCommit(now, latency)
}

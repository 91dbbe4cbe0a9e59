package admission

import (
	"time"

	"pacelog/internal/load"
)

const (
	// baseWindowBytes is what each leader keeps queued beyond its latency budget, so that leaders that share a disk
	// converge on equal rates. Without a backlog it is up to promptWindowFactor times as much.
	baseWindowBytes    = 80 << 10
	promptWindowFactor = 4
	// overdueFactor times the latency target, beyond twice the base latency, is more than the window's queue explains.
	overdueFactor = 4
	// maxLatencyFactor times the latency target bounds the search.
	maxLatencyFactor = 2
)

// window bounds the bytes between admission and commit to what the node drains within its latency budget.
type window struct {
	budget        load.Budget
	baseBytes     int // baseWindowBytes, unless memory is too small for that
	inflightBytes int
	progressTime  time.Duration // of the latest commit, or admission into an empty window
	// committedAdmissionTime is the latest admission of any committed append.
	committedAdmissionTime time.Duration
	drain                  drainMeter
	base                   baseLatency
	pacer                  pacer
	search                 latencySearch
}

func newWindow() window {
	return window{baseBytes: baseWindowBytes, pacer: newPacer()}
}

// getMinLatency returns the least that the search may allow. A disk with slow syncs needs writes of several sync times
// to be busy. A long link only needs room to speed up.
func (w *window) getMinLatency() time.Duration {
	base := w.base.getValue()
	return max(w.budget.Commit, base*3/2+min(base, w.budget.Stall))
}

// getAllowedLatency is the result of the search while backlogs make up the traffic: a longer queue here would not
// shorten their wait, and would delay everyone else. It is above the whole target for traffic that the node keeps up
// with, which a limit would turn into a backlog.
func (w *window) getAllowedLatency() time.Duration {
	share := w.drain.getPromptShare()
	promptLatency := w.budget.Commit + time.Duration(share*share*float64(w.budget.Target))
	return max(promptLatency, w.getMinLatency()+w.search.extraLatency)
}

// advancePhases starts the probes and phases that are due.
func (w *window) advancePhases(now time.Duration, wallTime time.Time, hasQueue bool) {
	w.base.startProbeIfDue(now, wallTime, hasQueue)
	w.search.finishPhaseIfDue(wallTime, w.getMinLatency(), maxLatencyFactor*w.budget.Target)
	w.search.current.hasProbe = w.search.current.hasProbe || w.base.isProbing(now)
}

// requestRoom implements Controller.RequestRoom.
func (w *window) requestRoom(now time.Duration, size int) (hasRoom bool, retryDelay time.Duration) {
	w.pacer.refillTokens(now, size)
	if w.hasRoom(now) {
		retryDelay = w.pacer.getDelay(size)
		hasRoom = retryDelay == 0
	}
	w.search.current.isLimited = w.search.current.isLimited || !hasRoom
	return hasRoom, retryDelay
}

func (w *window) getFixedBytes() int {
	share := w.drain.getPromptShare()
	return w.baseBytes + int(share*share*float64((promptWindowFactor-1)*w.baseBytes))
}

// getBacklogBytes returns how much of a group may await its outcome before that is a backlog.
func (w *window) getBacklogBytes() int {
	return max(2*w.baseBytes, w.drain.getStartupBytes()+int(w.drain.getRate()*w.budget.Commit.Seconds()))
}

func (w *window) getLimit() int {
	size := w.getFixedBytes() + w.drain.getStartupBytes() + int(w.drain.getRate()*w.getAllowedLatency().Seconds())
	return 2 * (size + int(windowAmplitude*w.search.getSign()*float64(size)))
}

// hasRoom lets the queue fill half of the window. The rest is for appends that overtake it.
func (w *window) hasRoom(now time.Duration) bool {
	if w.base.isProbing(now) {
		return w.inflightBytes < w.baseBytes/4
	}
	return w.inflightBytes < w.getLimit()/2
}

func (w *window) getOverdueAge() time.Duration {
	return overdueFactor*w.budget.Target + 2*w.base.getValue()
}

// isOverdue takes when a group last made progress. A long queue that all groups share makes none overdue: either much
// later appends have committed, or none does.
func (w *window) isOverdue(now, groupProgressTime time.Duration) bool {
	age := w.getOverdueAge()
	return now-groupProgressTime > age && (w.committedAdmissionTime > groupProgressTime+age/2 || now-w.progressTime > age)
}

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
		w.pacer.adjustToStalls(&w.drain, w.getAllowedLatency(), w.budget.Stall, w.getFixedBytes())
	}
	w.drain.recordCommit(size)
	w.base.recordCommit(latency)
	w.search.recordCommit(size, latency)
	w.committedAdmissionTime = max(w.committedAdmissionTime, now-latency)
}

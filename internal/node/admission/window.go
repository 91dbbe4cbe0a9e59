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
	// syncWriteFactor times the duration of a sync, as further latency, makes the syncs a small part of a busy disk's time.
	syncWriteFactor = 3
	// maxIdleWindowBytes bounds what a fast disk lets a new load queue on a slow link.
	maxIdleWindowBytes = 2 << 20
	// overdueFactor times the latency target, beyond twice the base latency, is more than the window's queue explains.
	overdueFactor = 4
)

// window bounds the bytes between admission and commit to what the node drains within its latency budget.
type window struct {
	budget        load.Budget
	baseBytes     int // baseWindowBytes, unless memory is too small for that
	inflightBytes int
	laggingBytes  int // the part of inflightBytes whose groups lag
	usage         resourceUsage
	device        load.Device
	roundTrip     time.Duration
	walQueueBytes int // of all leaders
	// fairRate is a leader's usual part of the bytes per second that the node stores for all leaders.
	fairRate     float64
	allowance    time.Duration // as of the latest tick or sample
	progressTime time.Duration // of the latest commit, or admission into an empty window
	emptyTime    time.Duration // of the latest admission into an empty window
	// committedAdmissionTime is the latest admission of any committed append.
	committedAdmissionTime time.Duration
	drain                  drainMeter
	base                   baseLatency
	step                   latencyStep
	pacer                  pacer
}

func newWindow() window {
	usage := resourceUsage{idleCores: 1, diskHeadroom: 1, walBusyShare: 1, backlogBreadth: 1}
	return window{baseBytes: baseWindowBytes, usage: usage, pacer: newPacer()}
}

// getBudgetLatency is Budget.Commit while backlogs make up the traffic: a longer queue here would not shorten their
// wait, and would delay everyone else. It rises by the whole target for traffic that the node keeps up with, which a
// limit would turn into a backlog.
func (w *window) getBudgetLatency() time.Duration {
	share := w.drain.getPromptShare()
	return w.budget.Commit + time.Duration(share*share*float64(w.budget.Target))
}

func (w *window) getBaseLatency() time.Duration { return max(w.base.getValue(), w.step.latency) }

// getPipelineLatency returns the latency of a full pipeline. A disk with slow syncs needs writes of several sync times
// to be busy. A long link only needs room to speed up.
func (w *window) getPipelineLatency() time.Duration {
	base := w.getBaseLatency()
	return base*3/2 + min(base+syncWriteFactor*w.device.SyncTime, w.budget.Stall)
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
	// On saturated processors, reading requests and writing responses wait as long again, outside the window.
	budgetLatency := scaleDuration(w.getBudgetLatency(), max(0.5, w.usage.getProcessorHeadroom()))
	latency := max(budgetLatency, w.getPipelineLatency()+w.allowance)
	// A leader below its fair rate adds little to the node's queues. Its own rate would lower its window until it starved.
	return w.getFixedBytes() + w.drain.getStartupBytes() + int(max(w.drain.getRate(), w.fairRate)*latency.Seconds())
}

// getPauseLimit lets a steady load that had room continue while no append commits. Only the next commit can show
// whether the path has become longer or the disk slower.
func (w *window) getPauseLimit(now time.Duration) int {
	hadQueue := w.base.latest > w.base.getValue()+w.budget.Commit
	if w.inflightBytes == 0 || hadQueue || !w.step.hasHadRoom(now) || !w.drain.isLoadSteady(now) {
		return 0
	}
	pause := min(now-w.progressTime, overdueFactor*w.budget.Target) // a longer one makes the groups overdue
	return w.getFixedBytes() + int(w.drain.getRate()*pause.Seconds())
}

// getIdleLimit lets a new load start at the disk's rate, before any commit has shown the node's.
func (w *window) getIdleLimit(now time.Duration) int {
	if !w.step.hasHadRoom(now) {
		return 0
	}
	return min(int(w.device.BytesPerSecond*w.budget.Commit.Seconds()), maxIdleWindowBytes)
}

// getSplitDelay holds back the second half of a backlog that refills an empty window. As one write, the window would
// commit at once and be empty again, and the disk would idle for each round trip.
func (w *window) getSplitDelay(now time.Duration) time.Duration {
	if w.step.hasHadRoom(now) || 2*w.inflightBytes < w.getLimit() {
		return 0
	}
	return max(0, w.emptyTime+min(w.getBaseLatency(), w.budget.Commit)/2-now)
}

// requestRoom implements Controller.RequestRoom.
func (w *window) requestRoom(now time.Duration, size int) (hasRoom bool, retryDelay time.Duration) {
	w.pacer.refillTokens(now, size)
	isFull := w.getCountedBytes() >= max(w.getLimit(), w.getPauseLimit(now), w.getIdleLimit(now))
	if isFull || !w.base.allowsAppend(now, w.inflightBytes-w.laggingBytes, size, w.baseBytes/4) {
		w.step.recordFullWindow(now, now-w.progressTime >= w.budget.Commit)
		return false, max(0, w.base.probeEnd-now)
	}
	if retryDelay = max(w.pacer.getDelay(size), w.getSplitDelay(now)); retryDelay > 0 {
		w.step.recordFullWindow(now, false)
	}
	return retryDelay == 0, retryDelay
}

// hasOvertakingRoom gives the appends that pass the queue a second window, beyond the batch that filled the first.
func (w *window) hasOvertakingRoom() bool {
	return w.getCountedBytes() < 2*w.getLimit()+w.drain.getLargestBytes()
}

func (w *window) getOverdueAge() time.Duration {
	return overdueFactor*w.budget.Target + 2*w.getBaseLatency()
}

// isOverdue takes when a group last made progress. A long queue that all groups share makes none overdue: either much
// later appends have committed, or none does.
func (w *window) isOverdue(now, groupProgressTime time.Duration) bool {
	age := w.getOverdueAge()
	return now-groupProgressTime > age && (w.isOvertaken(groupProgressTime) || now-w.progressTime > age)
}

// isOvertaken reports that an append has committed that was admitted long after groupProgressTime.
func (w *window) isOvertaken(groupProgressTime time.Duration) bool {
	return w.committedAdmissionTime > groupProgressTime+w.getOverdueAge()/2
}

// addBytes takes a negative size for bytes that leave the window.
func (w *window) addBytes(now time.Duration, size int) {
	if w.inflightBytes == 0 {
		w.progressTime, w.emptyTime = now, now
	}
	w.inflightBytes += size
}

// isSuddenRise reports a higher latency that no higher load explains.
func (w *window) isSuddenRise(now, latency time.Duration) bool {
	return latency > max(w.base.latest+w.budget.Target/2, w.base.getValue()+w.budget.Target) && w.drain.isLoadSteady(now)
}

// removeWALQueue returns latency without the time that the disk needs for the queue of the WAL. Other leaders can keep
// that queue up during a probe, and a window that was sized by it would lengthen it.
func (w *window) removeWALQueue(latency time.Duration) time.Duration {
	return max(latency-w.getWALQueueTime(), min(latency, w.roundTrip+w.device.SyncTime))
}

func (w *window) getWALQueueTime() time.Duration {
	return w.device.GetTime(float64(w.walQueueBytes), 0, 0)
}

func (w *window) recordCommit(now time.Duration, size int, latency time.Duration) {
	w.drain.recordStall(now - w.progressTime)
	w.step.recordCommit(now, latency, w.isSuddenRise(now, latency))
	w.progressTime = now
	if w.drain.finishSampleIfDue(now) {
		w.allowance = w.computeAllowance()
		allowedStall := w.getBudgetLatency() + w.getBaseLatency()
		w.pacer.adjustToStalls(&w.drain, allowedStall, w.budget.Target, w.getFixedBytes())
	}
	w.drain.recordCommit(size, latency)
	w.base.recordCommit(now, latency, w.removeWALQueue(latency), w.budget.Disk)
	w.committedAdmissionTime = max(w.committedAdmissionTime, now-latency)
}

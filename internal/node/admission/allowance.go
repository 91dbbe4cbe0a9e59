package admission

import "time"

const (
	// maxAllowanceFactor times the latency target bounds the allowance, which quiet producers wait for too. Input that waits
	// in the sockets adds inputDelayFactor times that wait: the loop then limits the rate already, and would spend its time
	// on refusals and their retries instead of commits.
	maxAllowanceFactor, inputDelayFactor = 4, 2
	// loopDelaysPerCommit covers the turns that a commit takes on the leader and a follower, with room to speed up.
	loopDelaysPerCommit = 8
	// timerResolution is how late a tick can be on a host that delays nothing.
	timerResolution = 2 * time.Millisecond
	// jitterFactor times the mean jitter covers most commits. It applies from manyCommitsPerSample: among fewer and
	// larger batches, jitter is mostly their wait for each other.
	jitterFactor         = 2
	manyCommitsPerSample = 1000
	// The processors are saturated up to saturatedIdleCores, and have full headroom from twice that.
	saturatedIdleCores = 0.35
	// The disk has full headroom while WAL writes take up to unsaturatedWALShare of the time, and may be saturated from
	// saturatedWALShare.
	unsaturatedWALShare, saturatedWALShare = 0.4, 0.6
)

// resourceUsage is the evidence that a delay is the window's own queue.
type resourceUsage struct {
	idleCores  float64
	inputDelay time.Duration // see loop.Loop
	// followerDelay is how much longer than this node the slowest follower takes that a pending commit needs.
	followerDelay time.Duration
	// diskHeadroom is 1 or more for prompt WAL writes without a flush backlog, and 0 or less for a saturated disk.
	diskHeadroom float64
	// walBusyShare is the part of the time in which a WAL write is at the disk.
	walBusyShare float64
	// backlogBreadth is 1 if many or all of the led groups wait, and near 0 if one group floods the others.
	backlogBreadth float64
}

// getProcessorHeadroom has the scale of diskHeadroom.
func (u resourceUsage) getProcessorHeadroom() float64 { return u.idleCores/saturatedIdleCores - 1 }

// computeAllowance returns the part of the commit latency that a smaller window would not remove. Without it, the window and
// the drain rate would lower each other until only the fixed part was left. A saturated resource cancels its part. That
// cannot hold the rate down, because a lower rate ends the saturation.
func (w *window) computeAllowance() time.Duration {
	hostDelay := loopDelaysPerCommit * max(0, w.drain.getLoopDelay()+w.usage.followerDelay-timerResolution)
	commitShare := float64(w.drain.getCommitCount()) / manyCommitsPerSample
	jitter := scaleDuration(jitterFactor*w.drain.getJitter(), min(commitShare, w.usage.diskHeadroom))
	allowance := min(hostDelay+jitter, maxAllowanceFactor*w.budget.Target+inputDelayFactor*w.usage.inputDelay)
	// A disk with a queue of the whole target stays busy during any such delay, unless that queue waits for the loop.
	idleHeadroom := (saturatedWALShare - w.usage.walBusyShare) / (saturatedWALShare - unsaturatedWALShare)
	walHeadroom := max(1-float64(w.getWALQueueTime())/float64(w.budget.Target), idleHeadroom)
	return scaleDuration(allowance, min(w.usage.getProcessorHeadroom(), w.usage.backlogBreadth, walHeadroom))
}

// scaleDuration limits share to the range from 0 to 1.
func scaleDuration(duration time.Duration, share float64) time.Duration {
	return time.Duration(float64(duration) * max(0, min(share, 1)))
}

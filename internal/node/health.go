package node

import (
	"fmt"
	"slices"
	"time"

	"pacelog/internal/ids"
	"pacelog/internal/leadership"
	"pacelog/internal/raft"
	"pacelog/internal/storage/iosched"
)

const (
	// A WAL write counts as stalled after stallTimeout, plus the time that its size takes on a very slow disk.
	stallTimeout           = time.Second
	slowDiskBytesPerSecond = 4 << 20
	// maxQueueingTime bounds the time that does not count because the disk completed other work.
	maxQueueingTime = 10 * time.Second
	// stuckFlushTimeout is how long the WAL may stay at its bound without a segment write before the disk
	// counts as failed. A disk that is only slow must not force a leader change.
	stuckFlushTimeout    = 5 * time.Second
	maxHeadroomReportAge = 3 * closeHeartbeatInterval
	// rateInterval is how often the groups' byte rates are sampled.
	rateInterval = 500 * time.Millisecond
	// recentBootAge is how long a start counts toward a crash loop.
	recentBootAge = 5 * time.Minute

	problemDiskFull = "disk is full"
)

// startQuarantine bars a node from leading until it has been in step for a while, unless it is founding
// its cluster.
func (n *Node) startQuarantine() {
	isFounder := n.getBoot().number == 1 && slices.Contains(n.identity.Seeds, n.describeSelf())
	if n.identity.Cluster == 0 || isFounder {
		return
	}
	recentCount := 0
	for _, earlier := range n.boots[:len(n.boots)-1] {
		if n.getBoot().time-earlier.time < int64(recentBootAge.Seconds()) && earlier.number > 1 {
			recentCount++
		}
	}
	n.leading.monitor.RecordRestart(n.now(), recentCount)
	n.leading.fitness, n.leading.health.IsQuarantined = raft.LowPriority, true
}

// findDiskProblem returns why the disk cannot take appends, and whether it can still take votes.
func (n *Node) findDiskProblem() (problem string, canVote bool) {
	l, w := &n.leading, &n.wal
	usages := n.scheduler.GetStatus().UsageByClass
	if !n.disk.isWALFull || n.disk.isFull() || usages[iosched.Flush].WrittenBytes != l.usages[iosched.Flush].WrittenBytes {
		l.flushProgressTime = n.now()
	}
	if usages != l.usages {
		l.diskProgressTime, l.usages = n.now(), usages
	}
	// A write that waits behind this node's own background work is slow, not stalled.
	writeAge := n.now() - max(w.writeStart, min(l.diskProgressTime, w.writeStart+maxQueueingTime))
	switch {
	case isOutOfSpace(w.err):
		return problemDiskFull, false
	case w.err != nil:
		return fmt.Sprintf("WAL write failed: %v", w.err), false
	case w.isWriting && writeAge > stallTimeout+l.monitor.GetTimeoutExtension()+time.Duration(len(w.writing))*time.Second/slowDiskBytesPerSecond:
		return "WAL write stalled for more than " + stallTimeout.String(), false
	case n.disk.isFull():
		return problemDiskFull, true
	case n.disk.storeErr != nil:
		return fmt.Sprintf("segment write failed: %v", n.disk.storeErr), true
	case n.now()-l.flushProgressTime > stuckFlushTimeout:
		return "segment flush is stuck and the WAL is at its limit", true
	}
	return "", true
}

func (n *Node) updateHealth(latencyTarget time.Duration) {
	l := &n.leading
	problem, canVote := n.findDiskProblem()
	if problem != l.diskProblem && problem == "" {
		n.logger.Info("the disk works again")
	} else if problem != l.diskProblem {
		n.logger.Error("this node cannot lead", "cause", problem)
	}
	l.diskProblem = problem
	conditions := leadership.Conditions{LatencyTarget: latencyTarget, Pressure: max(n.getWALPressure(), n.getFlushPressure()), IsFailed: problem != "" || l.isResigning}
	conditions.IsShedding, conditions.UncommittedBytes = l.admission.IsShedding(n.now()), l.uncommittedBytes
	if n.wal.isWriting {
		conditions.PendingWriteAge = n.now() - n.wal.writeStart
	}
	isRateDue := n.now()-l.rateTime >= rateInterval
	if isRateDue {
		l.rateTime = n.now()
	}
	for _, g := range n.groupList {
		if isRateDue {
			g.byteRate.update(n.now(), g.GetAppliedBytes())
			g.recordRate.update(n.now(), g.GetAppliedRecordCount())
		}
		if g.ledTerm != 0 {
			g.commitProgress.Observe(n.now(), g.GetCommitIndex(), g.GetLastIndex(), latencyTarget)
			conditions.LeaderCount++
			conditions.LeaderByteRate += int64(g.byteRate.perSecond)
		}
		conditions.IsCatchingUp = conditions.IsCatchingUp || len(g.GetGaps()) > 0 && g.IsVoter()
	}
	old := l.health
	l.health = l.monitor.UpdateHealth(n.now(), conditions)
	if l.health.IsOverloaded != old.IsOverloaded || l.health.IsShedding != old.IsShedding {
		n.logger.Warn("overload state changed", "is_overloaded", l.health.IsOverloaded, "health", l.health.String(),
			"share_bytes_per_second", l.admission.GetShare())
	}
	switch {
	case !canVote || l.isResigning:
		l.fitness = raft.Ineligible
	case l.health.IsFailed || l.health.IsQuarantined || l.health.IsOverloaded || n.isDrained(n.config.ID):
		l.fitness = raft.LowPriority
	default:
		l.fitness = raft.NormalPriority
	}
}

// isFullVoter reports whether the replica votes on every side of the committed membership. Until a joint
// membership ends, the group still needs a majority of the old voters, to which a new one adds nothing.
func (g *group) isFullVoter() bool {
	membership := g.GetCommittedMembership()
	self, _ := membership.FindMember(g.GetSelf().ID)
	return self.IsVoter && (self.WasVoter || !membership.IsJoint())
}

// getPeerHealth returns what a peer reports, and what this node has seen of its link.
func (n *Node) getPeerHealth(id ids.Node) leadership.Health {
	p := n.getPeer(id)
	health := p.health
	health.IsQuarantined = health.IsQuarantined || p.quarantine.IsActive(n.now())
	// A peer whose heartbeats are late may have become as slow as this node since its last one.
	if n.now()-(p.healthExpiry-maxHealthAge) > maxHeadroomReportAge {
		health.HeadroomAge = 0
	}
	return health
}

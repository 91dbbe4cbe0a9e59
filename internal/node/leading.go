package node

import (
	"slices"
	"time"

	"pacelog/internal/leadership"
	"pacelog/internal/raft"
	"pacelog/internal/storage/iosched"
	"pacelog/internal/storage/vfs"
)

// leadingState is the node's admission control and its fitness to lead.
type leadingState struct {
	admission         *leadership.Admission
	uncommittedBytes  int
	heldBytes         int
	windowWaiters     []*group // with appends that wait for the window of heavy appends, in turn
	monitor           leadership.Monitor
	planner           leadership.Planner
	health            leadership.Health
	fitness           raft.ElectionPriority
	diskProblem       string
	links             *leadership.LinkProber
	prefersLedGroups  bool
	flushProgressTime time.Duration
	// A starved loop has few ticks, so these periods go by the clock.
	rateTime, planTime time.Duration
	// usages is the background work completed so far, which last changed at diskProgressTime.
	usages           [iosched.ClassCount]vfs.Usage
	diskProgressTime time.Duration

	isResigning    bool
	resignDeadline time.Duration
	// handoverDeadline is when the last transfer of a resignation begins.
	handoverDeadline time.Duration
	onResigned       func(error)
}

func (n *Node) tickLeadership() {
	l := &n.leading
	latencyTarget := n.catalog.Load().Settings.LatencyTarget
	if l.links.CheckDegraded(n.now()) {
		l.monitor.RecordFailure(n.now())
	}
	n.updateHealth(max(latencyTarget, n.scheduler.GetLatencyTarget()))
	l.prefersLedGroups = n.shouldPreferLedGroups(latencyTarget)
	l.admission.UpdateLimits(n.now(), latencyTarget, n.getBacklog())
	if l.health.IsFailed && l.health.LeaderCount > 0 || n.now()-l.planTime >= leadership.PlanInterval {
		l.planTime = n.now()
		n.planTransfers()
	}
	if l.onResigned != nil && (n.now() >= l.resignDeadline || !slices.ContainsFunc(n.groupList, (*group).isHandingOver)) {
		n.finishResign()
	}
}

package node

import (
	"slices"
	"time"

	"pacelog/internal/leadership"
	"pacelog/internal/raft"
)

// leadingState is the node's admission control and its fitness to lead.
type leadingState struct {
	admission         *leadership.Admission
	uncommittedBytes  int
	heldBytes         int
	monitor           leadership.Monitor
	planner           leadership.Planner
	health            leadership.Health
	fitness           raft.Fitness
	diskProblem       string
	flushProgressTime time.Duration
	flushedBytes      int64

	isResigning    bool
	resignDeadline time.Duration
	onResigned     func(error)
}

func (n *Node) tickLeadership() {
	l := &n.leading
	latencyTarget := n.catalog.Load().Settings.LatencyTarget
	n.updateHealth(max(latencyTarget, n.scheduler.GetLatencyTarget()))
	l.admission.Update(n.now(), latencyTarget, leadership.Backlog{UncommittedBytes: l.uncommittedBytes, Pressure: n.getQuorumPressure()})
	if l.health.IsFailed && l.health.LeaderCount > 0 || n.isDue(leadership.PlanInterval, 0) {
		n.planTransfers()
	}
	if l.onResigned != nil && (n.now() >= l.resignDeadline || !slices.ContainsFunc(n.groupList, (*group).isHandingOver)) {
		n.finishResign()
	}
}

package node

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"pacelog/internal/controller"
	"pacelog/internal/ids"
	"pacelog/internal/leadership"
	"pacelog/internal/raft"
)

const (
	// A WAL write counts as stalled after stallTimeout, plus the time that its size takes on a very slow disk.
	stallTimeout           = time.Second
	slowDiskBytesPerSecond = 4 << 20
	// stuckFlushTimeout is how long the WAL may stay at its bound before the disk counts as failed.
	stuckFlushTimeout = 5 * time.Second
	// recentBootAge is how long a start counts toward a crash loop.
	recentBootAge = 5 * time.Minute
)

// leadingState is the node's admission control and its fitness to lead.
type leadingState struct {
	admission        *leadership.Admission
	uncommittedBytes int
	monitor          leadership.Monitor
	planner          leadership.Planner
	health           leadership.Health
	fitness          raft.Fitness
	diskProblem      string
	walFullSince     time.Duration

	isResigning    bool
	resignDeadline time.Duration
	onResigned     func(error)
}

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
	n.leading.fitness, n.leading.health.IsQuarantined = raft.Reluctant, true
}

func (n *Node) isDrained(id ids.Node) bool {
	registered := n.catalog.Load().Nodes[id]
	return registered != nil && registered.State != controller.NodeActive
}

// findDiskProblem returns why the disk cannot take appends, and whether it can still take votes.
func (n *Node) findDiskProblem() (problem string, canVote bool) {
	l, w := &n.leading, &n.wal
	if !n.disk.isWALFull {
		l.walFullSince = n.now()
	}
	writeAge := n.now() - w.writeStart
	switch {
	case w.err != nil:
		return fmt.Sprintf("WAL write failed: %v", w.err), false
	case w.isWriting && writeAge > stallTimeout+time.Duration(len(w.writing))*time.Second/slowDiskBytesPerSecond:
		return "WAL write stalled for more than " + stallTimeout.String(), false
	case n.disk.isFull():
		return "disk is full", true
	case n.disk.storeErr != nil:
		return fmt.Sprintf("segment write failed: %v", n.disk.storeErr), true
	case n.now()-l.walFullSince > stuckFlushTimeout:
		return "segment flush is stuck and the WAL is at its limit", true
	}
	return "", true
}

func (n *Node) tickLeadership() {
	l := &n.leading
	latencyTarget := n.catalog.Load().Settings.LatencyTarget
	n.updateHealth(max(latencyTarget, n.scheduler.GetLatencyTarget()))
	if n.scheduler.HasDeferrableLoad() {
		latencyTarget *= 2 // background work yields before appends are refused
	}
	l.admission.Update(n.now(), latencyTarget, n.getQuorumPressure())
	if l.health.IsFailed && l.health.LeaderCount > 0 || n.isDue(leadership.PlanInterval, 0) {
		n.planTransfers()
	}
	if l.onResigned != nil && (n.now() >= l.resignDeadline || !slices.ContainsFunc(n.groupList, (*group).isHandingOver)) {
		n.finishResign()
	}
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
	conditions := leadership.Conditions{LatencyTarget: latencyTarget, Pressure: n.getWALPressure(), IsFailed: problem != "" || l.isResigning}
	if n.wal.isWriting {
		conditions.PendingWriteAge = n.now() - n.wal.writeStart
	}
	isRateDue := n.isDue(500*time.Millisecond, 0)
	for _, g := range n.groupList {
		if isRateDue {
			g.byteRate.update(n.now(), g.GetAppliedBytes())
		}
		if g.ledTerm != 0 {
			conditions.LeaderCount++
			conditions.LeaderByteRate += int64(g.byteRate.perSecond)
		}
		conditions.IsCatchingUp = conditions.IsCatchingUp || len(g.GetGaps()) > 0 && g.isVoter()
	}
	old := l.health
	l.health = l.monitor.Update(n.now(), conditions)
	if l.health.IsOverloaded != old.IsOverloaded {
		n.logger.Warn("overload state changed", "is_overloaded", l.health.IsOverloaded, "health", l.health.String())
	}
	switch {
	case !canVote || l.isResigning:
		l.fitness = raft.Unfit
	case l.health.IsFailed || l.health.IsQuarantined || n.isDrained(n.config.ID):
		l.fitness = raft.Reluctant
	default:
		l.fitness = raft.Fit
	}
}

func (g *group) isVoter() bool {
	self, _ := g.Raft.Membership().FindMember(g.Raft.Self().ID)
	return self.CanVote()
}

// getQuorumPressure returns this node's backlog, or that of the median peer if it is higher: one slow
// follower does not hold back commits, but several do.
func (n *Node) getQuorumPressure() float64 {
	var pressures []float64
	for _, p := range n.peerList {
		if p.isClose && p.link.IsAlive && !p.health.IsFailed {
			pressures = append(pressures, p.health.Pressure)
		}
	}
	if slices.Sort(pressures); len(pressures) == 0 {
		return n.leading.health.Pressure
	}
	return max(n.leading.health.Pressure, pressures[(len(pressures)-1)/2])
}

func (g *group) mayMove() bool {
	changes := g.State().LeaderChanges
	return g.Raft.IsEstablishedLeader() && (len(changes) == 1 || g.Raft.GetLeaderAge() >= leadership.MinLeaderAge)
}

func (g *group) describeLeadership() leadership.Group {
	described := leadership.Group{
		ID: g.id, BytesPerSecond: int64(g.byteRate.perSecond), MayMove: g.mayMove(), HasGap: len(g.GetGaps()) > 0, IsRemoved: g.isLeaving,
	}
	var drained []ids.Node
	g.Raft.VisitProgress(func(progress raft.Progress) {
		if node := progress.Member.Node; progress.IsInStep && progress.Member.IsVoter && g.node.isDrained(node) {
			drained = append(drained, node)
		} else if progress.IsInStep && progress.Member.IsVoter {
			described.InStep = append(described.InStep, node)
		}
	})
	// A drained node must lead if this replica cannot stay; otherwise a membership change would never end.
	if len(described.InStep) == 0 && (g.node.leading.health.IsFailed || g.isLeaving) {
		described.InStep = drained
	}
	return described
}

func (n *Node) describeSituation() leadership.Situation {
	l, settings := &n.leading, n.catalog.Load().Settings
	situation := leadership.Situation{
		Now: n.now(), LatencyTarget: settings.LatencyTarget, Self: l.health, IsDrained: n.isDrained(n.config.ID),
		MayBalance: !settings.Maintenance && n.IsCatalogCurrent(),
		GetHealth:  func(id ids.Node) leadership.Health { return n.getPeer(id).health },
	}
	situation.Self.IsOverloaded = l.health.IsOverloaded && !n.config.Experiments.DisableOverloadTransfer
	if l.isResigning {
		situation.ForcedReason = leadership.ReasonShutdown
	} else if l.diskProblem != "" {
		situation.ForcedReason, situation.ForcedDetail = leadership.ReasonDisk, l.diskProblem
	}
	return situation
}

func (n *Node) planTransfers() {
	situation := n.describeSituation()
	wasHeld := map[ids.Group]bool{}
	for _, g := range n.groupList {
		if g.Raft.CanPropose() && g.Raft.IsEstablishedLeader() || g.Raft.CanPropose() && situation.ForcedReason != "" {
			situation.Groups = append(situation.Groups, g.describeLeadership())
			if g.heldTransfer != "" {
				wasHeld[g.id], g.heldTransfer = true, ""
			}
		}
	}
	for _, decision := range n.leading.planner.Plan(situation) {
		g, cause := n.groups[decision.Group], raft.Cause{Reason: decision.Reason, Detail: decision.Detail}
		switch {
		case decision.Target != ids.NoNode:
			_ = g.transferTo(decision.Target, cause, situation.ForcedReason != "") // the target is a voter and no transfer runs
		case situation.ForcedReason != "" && g.canOthersElect():
			g.Raft.StepDown(cause)
			g.RequestFlush()
		default:
			g.heldTransfer = fmt.Sprintf("%s: %s (%s)", decision.Reason, decision.Hold, decision.Detail)
			if !wasHeld[g.id] {
				n.counters.HeldTransfers[decision.Hold]++
				n.logSummary.add("leaders stay and shed load", decision.Reason+": "+decision.Hold, g.id)
			}
		}
	}
}

// canOthersElect reports whether the group could have a working leader without this node.
func (g *group) canOthersElect() bool {
	n := g.node
	return g.Raft.Membership().HasQuorum(func(member raft.Member) bool {
		p := n.getPeer(member.Node)
		return p.link.IsAlive && p.link.Incarnation == member.Incarnation && !p.health.IsFailed
	})
}

func (g *group) transferTo(target ids.Node, cause raft.Cause, isForced bool) error {
	link := g.GetLink(target)
	for _, member := range g.Raft.Membership().Members {
		if member.Node == target && member.Incarnation == link.Incarnation {
			return g.Raft.Transfer(member.ID, cause, isForced)
		}
	}
	return raft.ErrBadTransferTarget
}

func (n *Node) handleElection(g *group) {
	cause := g.Raft.GetElectionCause()
	n.counters.LeaderChanges[cause.Reason]++
	n.logSummary.add("became leader", cause.Reason, g.id)
	n.logger.Debug("became leader", "group", g.id, "term", g.ledTerm, "reason", cause.Reason, "detail", cause.Detail)
	if len(g.GetGaps()) > 0 {
		n.counters.LeaderWithGapCount++
		n.backfill.AddGroup(g.id)
	}
	g.stepDownTerm, g.isLeaving = g.ledTerm, false
	n.updateAnnouncement(g)
}

func (n *Node) handleStepDown(g *group) {
	g.stepDownTime = n.now()
	if g.Raft.GetElectionCause().Reason == raft.ReasonLostMajority {
		n.logSummary.add("stepped down", raft.ReasonLostMajority, g.id)
		n.leading.monitor.RecordFailure(n.now())
	}
}

// Resign transfers every leadership away, for shutdown, and calls done when none is left or at timeout.
func (n *Node) Resign(timeout time.Duration, done func(error)) {
	n.loop.Post(func() {
		l := &n.leading
		l.isResigning, l.resignDeadline, l.onResigned = true, n.now()+timeout, done
		if n.isStopped {
			n.finishResign()
			return
		}
		// Peers that stop at the same time must not hand their groups to each other.
		n.updateHealth(n.catalog.Load().Settings.LatencyTarget)
		for _, p := range n.peerList {
			n.sendHeartbeat(p)
		}
	})
}

// isHandingOver reports whether stopping now would fail requests that a moment's wait can answer.
func (g *group) isHandingOver() bool {
	if g.Raft.Role() == raft.Leader {
		return g.heldTransfer == "" || g.GetWaiterCount() > 0
	}
	// The successor needs this replica's vote if the group has no other majority.
	return g.GetWaiterCount() > 0 || len(g.heldAppends) > 0 || g.stepDownTime != 0 && g.node.now()-g.stepDownTime < 100*time.Millisecond
}

func (n *Node) finishResign() {
	if done := n.leading.onResigned; done != nil {
		n.leading.onResigned = nil
		done(nil)
	}
}

// TransferLeader moves a group that this node leads to target, or to the best replica if that is
// ids.NoNode. Unless force is set, it is refused within a minute of the previous change.
func (n *Node) TransferLeader(id ids.Group, target ids.Node, force bool, done func(error)) {
	n.loop.Post(func() {
		n.confirmAccess(id, Linearizable, NoTerm, func(g *group, err error) {
			if err != nil || target == n.config.ID {
				done(err)
				return
			}
			described := g.describeLeadership()
			if target == ids.NoNode {
				target = leadership.ChooseSuccessor(n.describeSituation(), &described)
			}
			switch {
			case !described.MayMove && !force:
				done(fmt.Errorf("the leader changed %v ago; wait until %v have passed, or force the transfer",
					g.Raft.GetLeaderAge().Round(time.Second), leadership.MinLeaderAge))
			case target == ids.NoNode:
				done(errors.New("no other replica is in step"))
			case !slices.Contains(described.InStep, target):
				done(fmt.Errorf("node %d is not an active voter of the group that is in step", target))
			default:
				if err := g.transferTo(target, raft.Cause{Reason: leadership.ReasonOperator}, false); err != nil {
					done(err)
					return
				}
				n.awaitLeader(id, target, n.now()+3*time.Second, done)
			}
		})
	})
}

func (n *Node) awaitLeader(id ids.Group, target ids.Node, deadline time.Duration, done func(error)) {
	switch {
	case n.GetGroupView(id).Leader == target:
		done(nil)
	case n.now() >= deadline:
		done(fmt.Errorf("node %d did not take over in time", target))
	default:
		n.loop.After(5*time.Millisecond, func() { n.awaitLeader(id, target, deadline, done) })
	}
}

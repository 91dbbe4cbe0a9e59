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

func (n *Node) isDrained(id ids.Node) bool {
	registered := n.catalog.Load().Nodes[id]
	return registered != nil && registered.State != controller.NodeActive
}

func (g *group) mayMove() bool {
	changes := g.GetState().LeaderChanges
	return g.IsEstablishedLeader() && (len(changes) == 1 || g.GetLeaderAge() >= leadership.MinLeaderAge)
}

func (g *group) describeLeadership() leadership.Group {
	described := leadership.Group{
		ID: g.id, BytesPerSecond: int64(g.byteRate.perSecond), MayMove: g.mayMove(), HasGap: len(g.GetGaps()) > 0, IsRemoved: g.isLeaving,
		IsThrottled: g.flow.IsThrottled(g.node.now()), HasOtherMajority: g.node.leading.health.IsFailed && g.canOthersElect(),
	}
	var drained []ids.Node
	g.VisitProgress(func(progress raft.Progress) {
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
		Now: n.now(), Self: l.health, IsDrained: n.isDrained(n.config.ID),
		MayBalance: !settings.Maintenance && n.IsCatalogCurrent(),
		GetHealth:  n.getPeerHealth,
	}
	if n.config.Experiments.DisableOverloadTransfer {
		situation.Self.IsOverloaded, situation.Self.IsShedding, situation.Self.IsQueueing = false, false, false
	}
	if l.isResigning {
		situation.ForcedReason = leadership.ReasonShutdown
		if l.diskProblem == "" {
			situation.ForcedDeadline = l.handoverDeadline
		}
	} else if l.diskProblem != "" {
		situation.ForcedReason, situation.ForcedDetail = leadership.ReasonDisk, l.diskProblem
		situation.IsDiskFull = l.diskProblem == problemDiskFull
	}
	return situation
}

func (n *Node) planTransfers() {
	situation := n.describeSituation()
	wasHeld := map[ids.Group]bool{}
	for _, g := range n.groupList {
		situation.IsTransferring = situation.IsTransferring || g.GetRole() == raft.Leader && !g.CanPropose()
		if g.CanPropose() && (g.IsEstablishedLeader() || situation.ForcedReason != "" || g.isCommitStalled()) {
			described := g.describeLeadership()
			described.IsStalled, described.FasterLeaders = g.isCommitStalled(), g.findFasterLeaders()
			situation.Groups = append(situation.Groups, described)
			if g.heldTransfer != "" {
				wasHeld[g.id], g.heldTransfer = true, ""
			}
		}
	}
	for _, decision := range n.leading.planner.PlanTransfers(situation) {
		g, cause := n.groups[decision.Group], raft.Cause{Reason: decision.Reason, Detail: decision.Detail}
		switch {
		case decision.MustStepDown:
			n.leading.links.MarkDegraded(n.now(), g.describeSlowGroup())
			n.logSummary.add("stepped down", decision.Reason, g.id)
			g.StepDown(cause)
			g.AbstainFromElection()
			g.RequestFlush()
		case decision.Target != ids.NoNode:
			_ = g.transferTo(decision.Target, cause, situation.ForcedReason != "") // the target is a voter and no transfer runs
			if decision.Reason == leadership.ReasonSlowLink {
				n.leading.links.MarkDegraded(n.now(), g.describeSlowGroup())
				g.ExtendTransfer(min(2*g.commitProgress.GetDelay(), maxTransferExtension))
			}
			// Only a node that is slower than its peers is quarantined, so a common overload marks none.
			if decision.Reason == leadership.ReasonOverload && situation.Self.IsOverloaded {
				n.leading.monitor.RecordFailure(n.now())
			}
		case situation.ForcedReason != "" && decision.Hold == leadership.HoldNoSuccessor && g.canOthersElect():
			g.StepDown(cause)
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
	return g.GetMembership().HasQuorum(func(member raft.Member) bool {
		p := n.getPeer(member.Node)
		return p.link.CanReach(member) && !p.health.IsFailed
	})
}

func (g *group) transferTo(target ids.Node, cause raft.Cause, isForced bool) error {
	link := g.GetLink(target)
	for _, member := range g.GetMembership().Members {
		if member.Node == target && member.Incarnation == link.Incarnation {
			return g.Transfer(member.ID, cause, isForced)
		}
	}
	return raft.ErrBadTransferTarget
}

func (n *Node) handleElection(g *group) {
	cause := g.GetElectionCause()
	n.counters.LeaderChanges[cause.Reason]++
	n.logSummary.add("became leader", cause.Reason, g.id)
	n.logger.Debug("became leader", "group", g.id, "term", g.ledTerm, "reason", cause.Reason, "detail", cause.Detail)
	if len(g.GetGaps()) > 0 {
		n.counters.LeaderWithGapCount++
		n.backfill.AddGroup(g.id)
	}
	g.stepDownTerm, g.isLeaving = g.ledTerm, false
	g.commitProgress = leadership.CommitProgress{}
	n.updateAnnouncement(g)
}

func (n *Node) handleStepDown(g *group) {
	g.stepDownTime = n.now()
	if g.GetElectionCause().Reason == raft.ReasonLostMajority {
		n.logSummary.add("stepped down", raft.ReasonLostMajority, g.id)
		n.leading.monitor.RecordFailure(n.now())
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
					g.GetLeaderAge().Round(time.Second), leadership.MinLeaderAge))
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

package leaders

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"pacelog/internal/ids"
	"pacelog/internal/leadership"
	"pacelog/internal/node/group"
	"pacelog/internal/node/health"
	"pacelog/internal/raft"
)

func (s *Supervisor) mayMove(g *group.Group) bool {
	changes := g.GetState().LeaderChanges
	return g.IsEstablishedLeader() && (len(changes) == 1 || g.GetLeaderAge() >= leadership.MinLeaderAge)
}

// hasOtherMajority implements leadership.Group.HasOtherMajority.
func (s *Supervisor) hasOtherMajority(g *group.Group) bool {
	if s.Health.GetDiskProblem() != health.ProblemWriteStalled {
		return g.CanOthersElect()
	}
	// The peers of a common stall report their failure a moment later, but their delay has already risen.
	return g.GetMembership().HasQuorum(func(member raft.Member) bool {
		if !s.IsAlive(member.Node) {
			// A successor may reach it.
			return member.Node != s.Config.ID && s.Indirect.IsNodeReachable(member.Node)
		}
		peer := s.Peers.GetPeerHealth(member.Node)
		// An overloaded peer has long writes too, at other times.
		return g.GetLink(member.Node).CanReach(member) && !peer.IsFailed && peer.IsMuchFasterThan(s.Health.GetHealth()) &&
			(!peer.WasOverloaded || s.Health.IsDiskHung())
	})
}

// maxBalanceRoundTrip is above the round trip between continents.
const maxBalanceRoundTrip = 250 * time.Millisecond

func (s *Supervisor) describeLeadership(g *group.Group) leadership.Group {
	state := getState(g)
	described := leadership.Group{
		ID: g.ID, BytesPerSecond: int64(g.ByteRate.PerSecond), MayMove: s.mayMove(g), HasGap: len(g.GetGaps()) > 0,
		IsRemoved: state.isLeaving, HasStandingQueue: state.commitProgress.IsBecomingSlow(),
		IsThrottled: s.Appends.IsThrottled(g), HasOtherMajority: s.Health.GetHealth().IsFailed && s.hasOtherMajority(g),
	}
	var drained []ids.Node
	g.VisitProgress(func(progress raft.Progress) {
		if node := progress.Member.Node; progress.IsInStep && progress.Member.IsVoter && s.Health.IsDrained(node) {
			drained = append(drained, node)
		} else if progress.IsInStep && progress.Member.IsVoter {
			described.InStep = append(described.InStep, node)
		}
	})
	// A drained node must lead if this replica cannot stay; otherwise a membership change would never end.
	if len(described.InStep) == 0 && (s.Health.GetHealth().IsFailed || state.isLeaving) {
		described.InStep = drained
	}
	isPreferred := s.Metadata.GetCatalog().GetLeaderPreference(g.ID)
	described.IsSelfPreferred = isPreferred(s.Config.ID)
	for _, node := range described.InStep {
		if isPreferred(node) {
			described.Preferred = append(described.Preferred, node)
		}
		if g.Placement != nil && !slices.Contains(g.Placement.Voters, node) {
			described.OutgoingInStep = append(described.OutgoingInStep, node)
		}
		if g.GetLink(node).IsDiskFull {
			described.FullInStep = append(described.FullInStep, node)
		}
		if link := g.GetLink(node); link.QueueDelay > maxBalanceRoundTrip {
			link.RequestDelayProbe() // an idle link keeps its last sample
			described.DistantInStep = append(described.DistantInStep, node)
		}
	}
	return described
}

func (s *Supervisor) buildPlannerInput() leadership.PlannerInput {
	settings := s.Metadata.GetCatalog().Settings
	input := leadership.PlannerInput{
		Now: s.Now(), Self: s.Health.GetHealth(), IsDrained: s.Health.IsDrained(s.Config.ID),
		MayBalance: !settings.Maintenance && s.Metadata.IsCatalogCurrent(),
		GetHealth:  s.Peers.GetPeerHealth,
	}
	if s.Health.IsResigning() {
		input.ForcedReason = leadership.ReasonShutdown
		if s.Health.GetDiskProblem() == "" {
			input.ForcedDeadline = s.handoverDeadline
		}
	} else if s.Health.GetDiskProblem() != "" {
		input.ForcedReason, input.ForcedDetail = leadership.ReasonDisk, s.Health.GetDiskProblem()
		input.IsDiskFull = s.Health.GetDiskProblem() == health.ProblemDiskFull
		input.IsReadStalled = s.Health.GetDiskProblem() == health.ProblemReadStalled
		input.IsDiskStalled, input.IsDiskHung = s.Health.GetDiskProblem() == health.ProblemWriteStalled, s.Health.IsDiskHung()
	}
	return input
}

func (s *Supervisor) planTransfers() {
	s.scheduleHandovers()
	input := s.buildPlannerInput()
	input.Groups = s.describedGroups[:0]
	wasHeld := map[ids.Group]bool{}
	for _, g := range s.listPlannedGroups() {
		input.IsTransferring = input.IsTransferring || (g.GetRole() == raft.Leader && !g.CanPropose())
		if g.CanPropose() && (g.IsEstablishedLeader() || input.ForcedReason != "" || s.isCommitStalled(g)) {
			s.settleTransferAttempt(g)
			described := s.describeLeadership(g)
			described.MayMove = described.MayMove && s.Now() >= getState(g).attempt.retryTime
			described.IsStalled, described.FasterLeaders = s.isCommitStalled(g), s.findFasterLeaders(g)
			described.Alternatives = s.findAlternatives(g, &described)
			if !s.isHandoverDeferred(g, &described, input) {
				input.Groups = append(input.Groups, described)
			}
			if getState(g).heldTransfer != "" {
				wasHeld[g.ID], getState(g).heldTransfer = true, ""
			}
		}
	}
	s.describedGroups = input.Groups
	var held leadership.Decision // thousands of groups can have the same
	var heldDescription string
	for _, decision := range s.planner.PlanTransfers(input) {
		g, cause := s.Groups.FindGroup(decision.Group), raft.Cause{Reason: decision.Reason, Detail: decision.Detail}
		switch {
		case decision.MustStepDown || decision.Reason == leadership.ReasonFailing && getState(g).fallback.hasSlowLinks:
			s.links.MarkDegraded(s.Now(), s.describeSlowGroup(g))
			s.LogSummary.AddEvent("stepped down", decision.Reason, g.ID)
			g.StepDown(cause)
			g.AbstainFromElection()
			g.MarkDirty()
		case decision.Target != ids.NoNode:
			_ = s.transferTo(g, decision.Target, cause, input.ForcedReason != "") // the target is a voter and no transfer runs
			s.lastTransferTime = s.Now()
			if decision.Reason == leadership.ReasonFailing { // an unfit node is quarantined already
				s.Health.RecordLeaderFailure()
			}
		case input.ForcedReason != "" && decision.Hold == leadership.HoldNoSuccessor && g.CanOthersElect():
			g.StepDown(cause)
			g.MarkDirty()
		default:
			if held.Group = decision.Group; held != decision {
				held, heldDescription = decision, fmt.Sprintf("%s: %s (%s)", decision.Reason, decision.Hold, decision.Detail)
			}
			getState(g).heldTransfer = heldDescription
			if !wasHeld[g.ID] {
				s.Counters.HeldTransfers[decision.Hold]++
				s.LogSummary.AddEvent("leaders stay and shed load", decision.Reason+": "+decision.Hold, g.ID)
			}
		}
	}
}

func (s *Supervisor) transferTo(g *group.Group, target ids.Node, cause raft.Cause, isForced bool) error {
	link := g.GetLink(target)
	for _, member := range g.GetMembership().Members {
		if member.Node == target && member.Incarnation == link.Incarnation {
			err := g.Transfer(member.ID, cause, isForced)
			if err == nil {
				getState(g).attempt.target, getState(g).attempt.isOpen = target, true
			}
			return err
		}
	}
	return raft.ErrBadTransferTarget
}

func (s *Supervisor) HandleElection(g *group.Group) {
	state := getState(g)
	cause := g.GetElectionCause()
	s.Counters.LeaderChanges[cause.Reason]++
	s.LogSummary.AddEvent("became leader", cause.Reason, g.ID)
	s.Logger.Debug("became leader", "group", g.ID, "term", g.LedTerm, "reason", cause.Reason, "detail", cause.Detail)
	if len(g.GetGaps()) > 0 {
		s.Counters.LeaderWithGapCount++
	}
	state.heldTransfer, state.isLeaving = "", false
	state.commitProgress, state.fallback, state.attempt = leadership.CommitProgress{}, fallbackState{}, transferAttempt{}
}

func (s *Supervisor) HandleStepDown(g *group.Group) {
	getState(g).heldTransfer = ""
	s.lastTransferTime = s.Now() // long stalls lose the groups to elections, and their clients must follow too
	if g.GetElectionCause().Reason == raft.ReasonLostMajority {
		s.LogSummary.AddEvent("stepped down", raft.ReasonLostMajority, g.ID)
		s.Health.RecordLeaderFailure()
	}
}

// TransferLeader moves a group that this node leads to target, or to the best replica if that is
// ids.NoNode. Unless force is set, it is refused within a minute of the previous change.
func (s *Supervisor) TransferLeader(id ids.Group, target ids.Node, force bool, done func(error)) {
	s.Loop.Post(func() {
		s.Access.ConfirmLeader(id, func(g *group.Group, err error) {
			if err != nil || target == s.Config.ID {
				done(err)
				return
			}
			described := s.describeLeadership(g)
			if target == ids.NoNode {
				target = leadership.ChooseSuccessor(s.buildPlannerInput(), &described)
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
				if err := s.transferTo(g, target, raft.Cause{Reason: leadership.ReasonOperator}, false); err != nil {
					done(err)
					return
				}
				s.awaitLeader(id, target, s.Now()+3*time.Second, done)
			}
		})
	})
}

func (s *Supervisor) awaitLeader(id ids.Group, target ids.Node, deadline time.Duration, done func(error)) {
	switch {
	case s.Routes.GetGroupView(id).Leader == target:
		done(nil)
	case s.Now() >= deadline:
		done(fmt.Errorf("node %d did not take over in time", target))
	default:
		s.Loop.After(5*time.Millisecond, func() { s.awaitLeader(id, target, deadline, done) })
	}
}

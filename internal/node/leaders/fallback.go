package leaders

import (
	"slices"

	"pacelog/internal/ids"
	"pacelog/internal/leadership"
	"pacelog/internal/node/group"
	"pacelog/internal/raft"
)

// fallbackState is what the previous plan saw of one led group.
type fallbackState struct {
	leadership.Fallback
	nextOffset int64
	// hasSlowLinks means that a transfer would not deliver the tail in time.
	hasSlowLinks bool
}

// findAlternatives implements leadership.Group.Alternatives. It runs once per plan.
func (s *Supervisor) findAlternatives(g *group.Group, described *leadership.Group) []ids.Node {
	state := &getState(g).fallback
	hasAppended := g.GetState().NextOffset > state.nextOffset
	state.nextOffset = g.GetState().NextOffset
	// Appends that are only slow do not justify the load on a busy successor.
	proven := slices.DeleteFunc(slices.Clone(described.FasterLeaders), func(node ids.Node) bool { return !s.GetHealth(node).CanTakeLoad() })
	if state.hasSlowLinks = false; !s.Appends.IsFailing(g) {
		return state.ObserveCandidates(s.Now(), nil, proven)
	}
	candidates := slices.Concat(described.FasterLeaders, s.findLeadersBeyondBrokenLinks(g))
	state.hasSlowLinks = len(candidates) > 0
	// With nothing to commit and no queue for the node's capacity, only a condition of this replica refuses appends.
	isBlocked := !hasAppended && !described.IsThrottled && !s.Admission.IsLimitingLargeAppends() &&
		getState(g).commitProgress.GetStallTime() < leadership.PlanInterval
	self := s.Health.GetHealth()
	g.VisitProgress(func(progress raft.Progress) {
		node := progress.Member.Node
		if slices.Contains(described.InStep, node) &&
			(self.IsOverloaded && s.GetHealth(node).IsMuchFasterThan(self) || isBlocked && s.mayAdmitAppends(g, progress)) {
			candidates = append(candidates, node)
		}
	})
	candidates = slices.DeleteFunc(candidates, func(node ids.Node) bool { return leadership.FailsToo(s.GetHealth(node), self) })
	return state.ObserveCandidates(s.Now(), candidates, proven)
}

// findLeadersBeyondBrokenLinks returns the voters that would commit much sooner with voters that this node does not
// reach. The health of those is unknown, so unlike findFasterLeaders this never overrides the one-minute rule.
func (s *Supervisor) findLeadersBeyondBrokenLinks(g *group.Group) []ids.Node {
	if !getState(g).commitProgress.IsSlow() {
		return nil
	}
	slow := s.describeSlowGroup(g)
	for _, member := range g.GetMembership().Members {
		if member.CanVote() && member.Node != s.Config.ID && !s.IsAlive(member.Node) {
			slow.Unreachable = append(slow.Unreachable, member.Node)
		}
	}
	if len(slow.Unreachable) == 0 {
		return nil
	}
	return s.links.FindFasterLeaders(s.Loop.Now(), slow)
}

// mayAdmitAppends reports that nothing is known for which candidate would refuse the appends of g too.
func (s *Supervisor) mayAdmitAppends(g *group.Group, candidate raft.Progress) bool {
	node := candidate.Member.Node
	if s.GetHealth(node).WasOverloaded || s.Peers.EnsurePeer(node).IsProducerMemoryFull ||
		s.Admission.IsAtCompactionBound(g) && candidate.Status.CompactedThrough <= g.GetCoverage().CompactedThrough {
		return false
	}
	return g.GetMembership().HasQuorum(func(member raft.Member) bool {
		switch link := g.GetLink(member.Node); {
		case member.Node == s.Config.ID:
			return !s.Health.GetHealth().IsFailed
		case link.IsAlive:
			return link.CanReach(member) && !link.IsFailed && !link.IsFull
		default:
			return s.links.CanPeerReach(s.Loop.Now(), node, member.Node)
		}
	})
}

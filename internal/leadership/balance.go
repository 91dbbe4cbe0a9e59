package leadership

import (
	"cmp"
	"slices"
	"time"

	"pacelog/internal/ids"
)

const (
	// Balancing toward a peer starts when its traffic or its leader count has been below a start ratio of this node's
	// for balanceDelay, and goes on until it reaches balanceStopRatio.
	trafficStartRatio = 0.75
	countStartRatio   = 0.6
	balanceStopRatio  = 0.9
	balanceDelay      = 10 * time.Second
	// A turn moves one group to a peer, and one more for every balanceGroupDivisor that this node leads.
	balanceGroupDivisor = 32
	// A peer has about as many senders as this node has peers. Their turns are turnSpacing apart on average, so
	// that its heartbeats show one sender's groups before the next sender decides.
	turnSpacing        = PlanInterval
	minBalanceInterval = time.Second
	maxBalanceInterval = 20 * time.Second
	// A difference of 1/trafficToleranceDivisor of a node's traffic is not worth a leader change. A move for the count may create one.
	trafficToleranceDivisor = 10
	// minBalancedTraffic is the difference, in bytes per second, below which traffic counts as equal.
	minBalancedTraffic = minGroupWeight
)

// imbalance is the state of a peer that carries too little. Traffic and count are separate, so neither hides the other.
type imbalance struct {
	lacksTraffic, lacksCount bool
	hasStarted               bool
	nextTurnTime             time.Duration
}

// balancer is one round of planBalance.
type balancer struct {
	*round
	imbalances   map[ids.Node]imbalance
	keptCount    int
	isAnyTurnDue bool
	isMoved      map[ids.Group]bool
	decisions    []Decision
}

// planBalance moves groups to their preferred nodes, then quiet groups to peers with fewer leaders, and then busy groups
// to peers with less traffic. r.Groups is sorted by falling traffic.
func (p *Planner) planBalance(r *round) []Decision {
	b := balancer{round: r, keptCount: r.Self.LeaderCount, isMoved: map[ids.Group]bool{}}
	interval := b.findImbalances(p.imbalances)
	for i := range r.Groups {
		if group := &r.Groups[i]; !group.IsSelfPreferred && len(group.Preferred) > 0 {
			b.moveGroup(group, "preferred leader; ", func(node ids.Node, _ *Health) bool { return slices.Contains(group.Preferred, node) })
		}
	}
	if b.isAnyTurnDue {
		b.evenLoads()
	}
	for _, decision := range b.decisions {
		if state, isKnown := b.imbalances[decision.Target]; isKnown {
			state.hasStarted, state.nextTurnTime = true, r.Now+interval
			b.imbalances[decision.Target] = state
		}
	}
	p.imbalances = b.imbalances
	return b.decisions
}

// evenLoads lets the quiet groups go first, because the busy ones alone would even the traffic and leave the counts apart.
func (b *balancer) evenLoads() {
	quietFirst := slices.Clone(b.Groups)
	slices.SortStableFunc(quietFirst, func(x, y Group) int { return cmp.Compare(x.BytesPerSecond, y.BytesPerSecond) })
	for i := range quietFirst {
		b.moveGroup(&quietFirst[i], "", func(node ids.Node, health *Health) bool { return b.evensCount(&quietFirst[i], node, health) })
	}
	// The quietest groups, which together are within the tolerance, would use up their leader change of the minute and gain nothing.
	movable, remainingBytesPerSecond := b.listMovableGroups()
	for _, group := range movable {
		if remainingBytesPerSecond*trafficToleranceDivisor <= b.Self.BytesPerSecond {
			return
		}
		remainingBytesPerSecond -= group.BytesPerSecond
		b.moveGroup(group, "", func(node ids.Node, health *Health) bool { return b.evensTraffic(group, node, health) })
	}
}

// listMovableGroups returns the groups that are small enough for any of their followers, whose turn need not be due, and their traffic.
func (b *balancer) listMovableGroups() (groups []*Group, bytesPerSecond int64) {
	for i := range b.Groups {
		if group := &b.Groups[i]; slices.ContainsFunc(group.InStep, func(node ids.Node) bool { return b.fitsPeer(group, b.ensurePeer(node)) }) {
			groups, bytesPerSecond = append(groups, group), bytesPerSecond+group.BytesPerSecond
		}
	}
	return groups, bytesPerSecond
}

// findImbalances returns the time between two turns of one peer. It ignores whether a peer may lead, so balanceDelay
// passes during an election backoff.
func (b *balancer) findImbalances(previous map[ids.Node]imbalance) time.Duration {
	var peers []ids.Node
	firstGroups := map[ids.Node]ids.Group{}
	peakBytesPerSecond := b.Self.BytesPerSecond
	for i := range b.Groups {
		for _, node := range b.Groups[i].InStep {
			if _, isKnown := firstGroups[node]; !isKnown {
				peers, firstGroups[node] = append(peers, node), b.Groups[i].ID
				peakBytesPerSecond = max(peakBytesPerSecond, b.ensurePeer(node).BytesPerSecond)
			}
		}
	}
	interval := min(max(time.Duration(len(peers))*turnSpacing, minBalanceInterval), maxBalanceInterval)
	b.imbalances = map[ids.Node]imbalance{}
	for _, node := range peers {
		health := b.ensurePeer(node)
		state, isKnown := previous[node]
		trafficRatio, countRatio := trafficStartRatio, countStartRatio
		if state.hasStarted {
			trafficRatio, countRatio = balanceStopRatio, balanceStopRatio
		}
		// Two nodes that are both almost idle beside a busy one can differ by any ratio, and would serve a group equally well.
		state.lacksTraffic = float64(health.BytesPerSecond+minBalancedTraffic) < trafficRatio*float64(b.Self.BytesPerSecond) &&
			(b.Self.BytesPerSecond-health.BytesPerSecond)*trafficToleranceDivisor > peakBytesPerSecond
		state.lacksCount = float64(health.LeaderCount) < countRatio*float64(b.Self.LeaderCount)
		if !isKnown {
			state.nextTurnTime = b.Now + balanceDelay + getTurnPhase(firstGroups[node], interval)
		} else if b.Now >= state.nextTurnTime && !b.canReceive(node, health) {
			state.nextTurnTime += interval // keeps the phase, so the senders do not all start at the end of a backoff
		}
		if state.lacksTraffic || state.lacksCount {
			b.imbalances[node] = state
			b.isAnyTurnDue = b.isAnyTurnDue || b.Now >= state.nextTurnTime
		}
	}
	return interval
}

// getTurnPhase returns a time up to limit that differs between senders, since no two lead the same group.
func getTurnPhase(group ids.Group, limit time.Duration) time.Duration {
	const fibonacciMultiplier, phaseBits = 0x9e3779b97f4a7c15, 10
	return limit * time.Duration(uint64(group)*fibonacciMultiplier>>(64-phaseBits)) >> phaseBits
}

// canReceive requires a minute of headroom, so a disk that is slow every so often gets no group.
func (b *balancer) canReceive(node ids.Node, health *Health) bool {
	return hasHeadroom(node, health) && health.HeadroomAge >= maxHeadroomAge &&
		!MissesMore(health.MissShare, b.Self.MissShare)
}

// hasTurn also keeps a group on its preferred nodes.
func (b *balancer) hasTurn(group *Group, node ids.Node) bool {
	return b.Now >= b.imbalances[node].nextTurnTime && (!group.IsSelfPreferred || slices.Contains(group.Preferred, node))
}

// fitsPeer reports whether the move lowers the larger of the two nodes' traffic by at least half of the group's, so that noise
// cannot undo it.
func (b *balancer) fitsPeer(group *Group, health *Health) bool {
	return health.BytesPerSecond+group.BytesPerSecond*3/2 <= b.keptBytesPerSecond
}

// evensTraffic reports whether the move is due. A group with under 1/balanceGroupDivisor of the mean is not worth a leader change.
func (b *balancer) evensTraffic(group *Group, node ids.Node, health *Health) bool {
	return b.imbalances[node].lacksTraffic && b.hasTurn(group, node) &&
		group.BytesPerSecond*balanceGroupDivisor*int64(b.keptCount) > b.keptBytesPerSecond && b.fitsPeer(group, health)
}

// evensCount reports whether the move brings the counts closer, and creates no difference that evensTraffic would undo.
func (b *balancer) evensCount(group *Group, node ids.Node, health *Health) bool {
	tolerance := max(minBalancedTraffic, b.keptBytesPerSecond/trafficToleranceDivisor)
	return b.imbalances[node].lacksCount && b.hasTurn(group, node) && health.LeaderCount+2 <= b.keptCount &&
		(group.BytesPerSecond == 0 || health.BytesPerSecond+2*group.BytesPerSecond <= b.keptBytesPerSecond+tolerance)
}

func (b *balancer) moveGroup(group *Group, detail string, isImprovement func(ids.Node, *Health) bool) {
	if !group.MayMove || b.isMoved[group.ID] {
		return
	}
	target := b.chooseSuccessor(group, func(node ids.Node, health *Health) bool {
		return isImprovement(node, health) && b.canReceive(node, health) && !slices.Contains(group.DistantInStep, node) &&
			b.assigned[node].groupCount <= b.Self.LeaderCount/balanceGroupDivisor
	})
	if target != ids.NoNode {
		b.decisions = append(b.decisions, b.assignGroup(group, target, ReasonBalance, detail+"leader: "+b.Self.String()))
		b.isMoved[group.ID] = true
		b.keptCount--
	}
}

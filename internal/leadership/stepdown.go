package leadership

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"pacelog/internal/ids"
)

// The reasons for a transfer. They label metrics, so the set is fixed.
const (
	ReasonShutdown = "shutdown"
	ReasonDisk     = "disk failure"
	ReasonOverload = "overload"
	ReasonGap      = "gap"
	ReasonDrain    = "drain"
	ReasonRemoval  = "replica removal"
	ReasonBalance  = "balance"
	ReasonOperator = "operator"
)

// The reasons why a leader that should move stays.
const (
	HoldRecentChange = "recent change"
	HoldNoSuccessor  = "no successor with headroom"
)

const (
	// PlanInterval is how often voluntary transfers are planned. Peers' health reflects a round by the next.
	PlanInterval = 250 * time.Millisecond
	// A successor takes at most 1/overloadRoundCount of an overloaded node's load per round, so that its
	// own health can object before it is overloaded in turn.
	overloadRoundCount = 4
	// Balancing toward a peer starts when its load has been below balanceStartRatio of this node's for
	// balanceDelay, and goes on, a group per balanceInterval, until it reaches balanceStopRatio.
	balanceStartRatio = 0.6
	balanceStopRatio  = 0.9
	balanceDelay      = 3 * time.Second
	balanceInterval   = time.Second
	// minGroupWeight is the least load, in bytes per second, that a group counts for.
	minGroupWeight = 10_000
)

// Group is a group that this node leads.
type Group struct {
	ID             ids.Group
	BytesPerSecond int64
	// MayMove means that the previous leader change is old enough, or was the first election.
	MayMove   bool
	HasGap    bool
	IsRemoved bool       // the membership change in progress removes this replica
	InStep    []ids.Node // the other voters that are in step, on nodes that are not drained
}

// Situation is the input of one planning round.
type Situation struct {
	Now           time.Duration
	LatencyTarget time.Duration
	Self          Health
	// ForcedReason, if set, makes every group move regardless of its previous change.
	ForcedReason string
	ForcedDetail string
	IsDrained    bool
	MayBalance   bool
	Groups       []Group
	GetHealth    func(ids.Node) Health
}

// Decision is a transfer, or a record of why there is none.
type Decision struct {
	Group  ids.Group
	Target ids.Node // ids.NoNode if the leader stays
	Reason string
	Detail string
	Hold   string // why the leader stays
}

// Planner chooses the leaderships that a node hands over. Its only state is the hysteresis of balancing.
type Planner struct {
	// DisableSuccessorChoice hands an overloaded leader's groups to any replica at once. It reacts a round
	// sooner and is off because leadership cycles under uniform overload. Turn it on only to measure the
	// policy; see journal/stepdown.md.
	DisableSuccessorChoice bool

	imbalances map[ids.Node]imbalance
}

type imbalance struct{ nextMove time.Duration }

// round tracks the load that one round of planning has assigned.
type round struct {
	Situation
	peers    map[ids.Node]*Health
	assigned map[ids.Node]int64
}

func (r *round) getPeer(node ids.Node) *Health {
	if r.peers[node] == nil {
		health := r.GetHealth(node)
		r.peers[node] = &health
	}
	return r.peers[node]
}

// getWeight is what a group adds to a node's load. Counting each group for the mean rate as well keeps
// both the number of leaders and their traffic even.
func (r *round) getWeight(bytesPerSecond int64, count int) int64 {
	return bytesPerSecond + int64(count)*max(minGroupWeight, r.Self.BytesPerSecond/int64(max(r.Self.LeaderCount, 1)))
}

func (r *round) getLoad(health *Health) int64 {
	return r.getWeight(health.BytesPerSecond, health.LeaderCount)
}

// chooseSuccessor returns the acceptable replica with the most headroom, or ids.NoNode.
func (r *round) chooseSuccessor(group *Group, isAcceptable func(ids.Node, *Health) bool) ids.Node {
	best := ids.NoNode
	getPenalty := func(health *Health) int {
		penalty := 0
		if health.IsOverloaded {
			penalty += 2
		}
		if health.IsQuarantined {
			penalty++
		}
		return penalty
	}
	for _, node := range group.InStep {
		health := r.getPeer(node)
		if health.IsFailed || !isAcceptable(node, health) {
			continue
		}
		if best == ids.NoNode || cmp.Or(cmp.Compare(getPenalty(health), getPenalty(r.getPeer(best))),
			cmp.Compare(r.getLoad(health), r.getLoad(r.getPeer(best)))) < 0 {
			best = node
		}
	}
	return best
}

func (r *round) assign(group *Group, target ids.Node, reason, detail string) Decision {
	health := r.getPeer(target)
	decision := Decision{Group: group.ID, Target: target, Reason: reason, Detail: fmt.Sprintf("%s; node %d: %v", detail, target, *health)}
	health.LeaderCount++
	health.BytesPerSecond += group.BytesPerSecond
	r.assigned[target] += r.getWeight(group.BytesPerSecond, 1)
	return decision
}

func (r *round) hasHeadroom(health *Health) bool {
	return !health.IsOverloaded && !health.IsQuarantined && health.Delay < r.LatencyTarget*2/5 && health.Pressure < slowPressure/2
}

func acceptAny(ids.Node, *Health) bool { return true }

// ChooseSuccessor returns the best replica to take group, or ids.NoNode.
func ChooseSuccessor(situation Situation, group *Group) ids.Node {
	r := &round{Situation: situation, peers: map[ids.Node]*Health{}}
	return r.chooseSuccessor(group, acceptAny)
}

// Plan returns a decision for every group that should move, whether or not it can.
func (p *Planner) Plan(situation Situation) []Decision {
	r := &round{Situation: situation, peers: map[ids.Node]*Health{}, assigned: map[ids.Node]int64{}}
	slices.SortStableFunc(r.Groups, func(a, b Group) int { return cmp.Compare(b.BytesPerSecond, a.BytesPerSecond) })
	var decisions []Decision
	for i := range r.Groups {
		if decision := p.planGroup(r, &r.Groups[i]); decision.Reason != "" {
			decisions = append(decisions, decision)
		}
	}
	if len(decisions) == 0 && r.MayBalance && !r.Self.IsOverloaded {
		return p.planBalance(r)
	}
	p.imbalances = nil
	return decisions
}

func (p *Planner) planGroup(r *round, group *Group) Decision {
	decision := Decision{Group: group.ID, Target: ids.NoNode}
	isAcceptable := acceptAny
	isRateLimited := false
	switch {
	case r.ForcedReason != "":
		decision.Reason = r.ForcedReason
	case r.IsDrained:
		decision.Reason = ReasonDrain
	case group.IsRemoved:
		decision.Reason = ReasonRemoval
	case r.Self.IsOverloaded && p.DisableSuccessorChoice:
		decision.Reason, group.MayMove = ReasonOverload, true
	case r.Self.IsOverloaded:
		decision.Reason = ReasonOverload
		isAcceptable = func(node ids.Node, health *Health) bool {
			if !r.hasHeadroom(health) || 2*health.Delay > r.Self.Delay && r.Self.Pressure < slowPressure {
				return false
			}
			hasBudget := r.assigned[node] < r.getLoad(&r.Self)/overloadRoundCount || r.assigned[node] < r.getLoad(health)/overloadRoundCount
			isRateLimited = isRateLimited || !hasBudget
			return hasBudget
		}
	case group.HasGap:
		decision.Reason = ReasonGap
		isAcceptable = func(_ ids.Node, health *Health) bool { return r.hasHeadroom(health) }
	default:
		return Decision{}
	}
	decision.Detail = cmp.Or(r.ForcedDetail, "leader: "+r.Self.String())
	if !group.MayMove && r.ForcedReason == "" {
		decision.Hold = HoldRecentChange
		return decision
	}
	if target := r.chooseSuccessor(group, isAcceptable); target != ids.NoNode {
		return r.assign(group, target, decision.Reason, decision.Detail)
	}
	if isRateLimited {
		return Decision{}
	}
	decision.Hold = HoldNoSuccessor
	return decision
}

// planBalance moves at most one group to each peer that carries much less than this node.
func (p *Planner) planBalance(r *round) []Decision {
	var decisions []Decision
	imbalances := map[ids.Node]imbalance{}
	load := r.getLoad(&r.Self)
	for i := range r.Groups {
		group := &r.Groups[i]
		weight := r.getWeight(group.BytesPerSecond, 1)
		target := r.chooseSuccessor(group, func(node ids.Node, health *Health) bool {
			state, isKnown := p.imbalances[node]
			ratio := float64(r.getLoad(health)) / float64(load)
			if r.assigned[node] > 0 || !r.hasHeadroom(health) || ratio >= balanceStopRatio || !isKnown && ratio >= balanceStartRatio {
				return false
			}
			if !isKnown {
				state.nextMove = r.Now + balanceDelay
			}
			imbalances[node] = state
			// The move must leave the peer with less than this node, or it would be undone.
			return group.MayMove && r.Now >= state.nextMove && r.getLoad(health)+weight <= load-weight
		})
		if target != ids.NoNode {
			decisions = append(decisions, r.assign(group, target, ReasonBalance, "leader: "+r.Self.String()))
			imbalances[target] = imbalance{r.Now + balanceInterval}
			load -= weight
		}
	}
	p.imbalances = imbalances
	return decisions
}

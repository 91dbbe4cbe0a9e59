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
	ReasonStall    = "commits stalled"
	ReasonSlowLink = "slow link"
	ReasonOverload = "overload"
	ReasonLatency  = "latency"
	ReasonFailing  = "appends failing"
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
	HoldNoSpace      = "no majority with free space"
	HoldCommonStall  = "no majority with faster disks"
)

const (
	// MinLeaderAge is how long after a group's previous leader change a voluntary transfer must wait.
	MinLeaderAge = time.Minute
	// PlanInterval is how often voluntary transfers are planned. Peers' health reflects a round by the next.
	PlanInterval = 250 * time.Millisecond
	// forcedPlanInterval is how often forced transfers are planned.
	forcedPlanInterval = 25 * time.Millisecond
	// Per round, a successor takes at most 1/overloadRoundCount of the larger of the two nodes' loads, in at
	// most maxRoundGroupCount groups, so that its own health can object before it is overloaded in turn.
	overloadRoundCount = 4
	maxRoundGroupCount = 48
	// minHeadroomAge is how long a successor must not have been busy.
	minHeadroomAge = 5 * time.Second
	// minGroupWeight is the least load, in bytes per second, that a group counts for.
	minGroupWeight = 10_000
)

// Group is a group that this node leads.
type Group struct {
	ID             ids.Group
	BytesPerSecond int64
	// MayMove means that the previous leader change is old enough, or was the first election.
	MayMove     bool
	HasGap      bool
	IsThrottled bool
	IsRemoved   bool       // the membership change in progress removes this replica
	InStep      []ids.Node // the other voters that are in step, on nodes that are not drained
	// HasOtherMajority means that the other nodes with a working disk are a majority. It matters on a full disk, and on
	// a stalled one, where only much faster disks count.
	HasOtherMajority bool
	// FullInStep is the part of InStep whose disk is full. Such a leader refuses appends, but serves reads and compacts.
	FullInStep []ids.Node
	// OutgoingInStep is the part of InStep that a move will remove. As a leader, it would delay that move by MinLeaderAge.
	OutgoingInStep []ids.Node
	// DistantInStep is the part of InStep whose round trip would delay each of its commits as a leader.
	DistantInStep []ids.Node
	// FasterLeaders are the voters that are shown to commit much sooner without this node; see LinkProber.
	FasterLeaders []ids.Node
	// HasStandingQueue means that every recent commit was slow. A transfer would wait in that queue, so Fallback decides.
	HasStandingQueue bool
	// Preferred are the other voters on which an operator prefers the leader. IsSelfPreferred means that this node is one.
	Preferred       []ids.Node
	IsSelfPreferred bool
	// IsStalled means that entries have waited for StallTimeout without any commit.
	IsStalled bool
	// Alternatives are the voters that may have done better for some seconds; see Fallback.
	Alternatives []ids.Node
}

// getPreferenceRank is lowest for a preferred node, and highest for an outgoing one.
func (g *Group) getPreferenceRank(node ids.Node) int {
	switch {
	case slices.Contains(g.OutgoingInStep, node):
		return 2
	case slices.Contains(g.Preferred, node):
		return 0
	}
	return 1
}

// PlannerInput is the input of one planning round.
type PlannerInput struct {
	Now  time.Duration
	Self Health
	// ForcedReason, if set, makes every group move regardless of its previous change.
	ForcedReason string
	ForcedDetail string
	// ForcedDeadline, if set, spreads the moves of the busy groups over the time until then. Each makes
	// its clients connect to the successor, and all of that at once would delay every append there.
	ForcedDeadline time.Duration
	// IsDiskFull means that the forced reason is only a full disk, with which a leader commits through its followers.
	IsDiskFull bool
	// IsReadStalled means that it is only a background job that has not ended, which slow disks can cause on every node in turn.
	IsReadStalled bool
	// IsDiskStalled means that it is only a write that has not ended, which an overload can cause on any node.
	// IsDiskHung means that it has lasted too long for that.
	IsDiskStalled, IsDiskHung bool
	IsDrained                 bool
	IsTransferring            bool // a transfer that an earlier round began has not ended
	MayBalance                bool
	Groups                    []Group
	GetHealth                 func(ids.Node) Health
}

// Decision is a transfer, or a record of why there is none.
type Decision struct {
	Group  ids.Group
	Target ids.Node // ids.NoNode if the leader stays
	Reason string
	Detail string
	Hold   string // why the leader stays
	// MustStepDown means that the leader resigns without a transfer, and stays out of the election.
	MustStepDown bool
}

// Planner chooses the leaderships that a node hands over. Its only state is hysteresis.
type Planner struct {
	imbalances map[ids.Node]imbalance // the peers that carry too little
	// settledTime is when the peers' health will reflect the latest transfer.
	settledTime time.Duration
	// excessSheddingTime is when this node last balanced, or was unfit with an excess of traffic.
	excessSheddingTime time.Duration
}

// assignment is what one round has given to one peer.
type assignment struct {
	weight     int64
	groupCount int
}

// round tracks the load that one round of planning has assigned.
type round struct {
	PlannerInput
	peers    map[ids.Node]*Health
	assigned map[ids.Node]assignment
	// keptBytesPerSecond is this node's traffic without the groups that the round has assigned.
	keptBytesPerSecond int64
	// forcedCount is how many more busy groups a forced reason moves in this round.
	forcedCount int
	// isLoadSuspected means that load may cause this node's misses. mustKeepLoad forbids the transfers that would move it.
	isLoadSuspected, mustKeepLoad bool
	// isSheddingExcess limits an unfit node's transfers to those that even the traffic.
	isSheddingExcess bool
	// hasSlowLinks means that Fallback is about to move a group. Until then, a transfer of any other would wait in its queue.
	hasSlowLinks bool
	detail       string // of all its decisions, formatted once
}

func (r *round) ensurePeer(node ids.Node) *Health {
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
		if health.IsInElectionBackoff {
			penalty++
		}
		if health.MissShare > maxMissShare {
			penalty++
		}
		return penalty
	}
	for _, node := range group.InStep {
		health := r.ensurePeer(node)
		if health.IsFailed || !isAcceptable(node, health) {
			continue
		}
		if best == ids.NoNode || cmp.Or(cmp.Compare(getPenalty(health), getPenalty(r.ensurePeer(best))),
			cmp.Compare(group.getPreferenceRank(node), group.getPreferenceRank(best)),
			cmp.Compare(r.getLoad(health), r.getLoad(r.ensurePeer(best)))) < 0 {
			best = node
		}
	}
	return best
}

func (r *round) assignGroup(group *Group, target ids.Node, reason, detail string) Decision {
	health := r.ensurePeer(target)
	decision := Decision{Group: group.ID, Target: target, Reason: reason, Detail: fmt.Sprintf("%s; node %d: %v", detail, target, *health)}
	health.LeaderCount++
	health.BytesPerSecond += group.BytesPerSecond
	r.assigned[target] = assignment{r.assigned[target].weight + r.getWeight(group.BytesPerSecond, 1), r.assigned[target].groupCount + 1}
	r.keptBytesPerSecond -= group.BytesPerSecond
	return decision
}

func hasHeadroom(_ ids.Node, health *Health) bool {
	return !health.WasOverloaded && !health.IsInElectionBackoff && health.HeadroomAge >= minHeadroomAge
}

// hasBudget reports whether a peer may take a further group in this round.
func (r *round) hasBudget(node ids.Node, health *Health) bool {
	assigned := r.assigned[node]
	return assigned.groupCount < maxRoundGroupCount &&
		assigned.weight < max(r.getLoad(&r.Self), r.getLoad(health)-assigned.weight)/overloadRoundCount
}

func acceptAny(ids.Node, *Health) bool { return true }

func acceptNone(ids.Node, *Health) bool { return false }

// ChooseSuccessor returns the best replica to take group, or ids.NoNode.
func ChooseSuccessor(input PlannerInput, group *Group) ids.Node {
	r := &round{PlannerInput: input, peers: map[ids.Node]*Health{}}
	return r.chooseSuccessor(group, acceptAny)
}

// PlanTransfers returns a decision for every group that should move, whether or not it can.
func (p *Planner) PlanTransfers(input PlannerInput) []Decision {
	r := &round{PlannerInput: input, peers: map[ids.Node]*Health{}, assigned: map[ids.Node]assignment{}, keptBytesPerSecond: input.Self.BytesPerSecond}
	slices.SortStableFunc(r.Groups, func(a, b Group) int { return cmp.Compare(b.BytesPerSecond, a.BytesPerSecond) })
	r.forcedCount = 1 + len(r.Groups)/max(1, int((r.ForcedDeadline-r.Now)/forcedPlanInterval))
	r.hasSlowLinks = slices.ContainsFunc(r.Groups, func(group Group) bool { return group.MayMove && len(group.FasterLeaders) > 0 })
	r.assessLoad()
	r.isSheddingExcess = p.updateExcessShedding(r)
	if r.IsTransferring {
		p.settledTime = r.Now + PlanInterval
	}
	var decisions []Decision
	for i := range r.Groups {
		decision := p.planGroup(r, &r.Groups[i])
		if decision.Reason == "" || decision.Hold != "" {
			decision = cmp.Or(r.planFallback(&r.Groups[i]), decision)
		}
		if decision.Reason != "" {
			decisions = append(slices.Grow(decisions, len(r.Groups)-i), decision)
		}
	}
	if len(decisions) == 0 && r.MayBalance && !r.IsTransferring && !r.Self.WasOverloaded && !r.Self.WasQueueing {
		if decisions = p.planBalance(r); len(decisions) > 0 {
			p.excessSheddingTime = r.Now
		}
		return decisions
	}
	if len(decisions) > 0 || !r.IsTransferring {
		p.imbalances = nil
	}
	return decisions
}

func (p *Planner) planGroup(r *round, group *Group) Decision {
	decision := Decision{Group: group.ID, Target: ids.NoNode}
	isAcceptable, isEvening := acceptAny, false
	switch {
	case group.IsStalled && len(group.FasterLeaders) > 0:
		// A transfer would have to deliver the tail first.
		decision.Reason, decision.MustStepDown = ReasonStall, true
		decision.Detail = fmt.Sprintf("no commit progress; nodes %v reach a majority", group.FasterLeaders)
		return decision
	case r.ForcedReason != "":
		decision.Reason = r.ForcedReason
	case r.IsDrained:
		decision.Reason = ReasonDrain
	case group.IsRemoved:
		decision.Reason = ReasonRemoval
	case r.Self.IsUnfit() && (r.Self.IsOverloaded || !group.HasStandingQueue && !r.hasSlowLinks):
		decision.Reason, isAcceptable = ReasonLatency, r.missesLess
		if r.Self.IsOverloaded {
			decision.Reason = ReasonOverload
		}
		isEvening = r.isSheddingExcess
	case (r.Self.IsShedding && group.IsThrottled || r.Self.IsQueueing) && r.isConcentrated(group):
		decision.Reason, isEvening = ReasonOverload, true
		isAcceptable = func(node ids.Node, health *Health) bool {
			return r.canTakeLoad(node, health) && r.endsWithLessTraffic(group, health)
		}
	case group.HasGap:
		decision.Reason, isAcceptable = ReasonGap, hasHeadroom
	case r.Self.IsOverloaded:
		decision.Reason, isAcceptable = ReasonOverload, acceptNone // the hold tells the operator why the leader stays
	default:
		return Decision{}
	}
	if r.detail == "" {
		r.detail = cmp.Or(r.ForcedDetail, "leader: "+r.Self.String())
	}
	decision.Detail = r.detail
	if r.IsDiskFull && !group.HasOtherMajority && group.HasGap && group.MayMove {
		// This leader has no space to fill its gap, where it can neither serve reads nor compact.
		target := r.chooseSuccessor(group, acceptAny)
		if target == ids.NoNode && len(group.FullInStep) > 0 {
			target = group.FullInStep[0]
		}
		if target != ids.NoNode {
			return r.assignGroup(group, target, ReasonGap, decision.Detail)
		}
	}
	if r.IsDiskFull && !group.HasOtherMajority && !r.IsDrained && !group.IsRemoved {
		decision.Hold = HoldNoSpace // a successor would refuse appends too
		return decision
	}
	if r.IsDiskStalled && !group.HasOtherMajority {
		decision.Hold = HoldCommonStall
		return decision
	}
	if r.IsDiskFull && group.IsStalled {
		decision.Reason = ReasonStall // the followers alone do not commit for this leader
	}
	isStallHarmless := r.IsDiskStalled && !r.IsDiskHung && !group.IsStalled // the followers commit meanwhile
	if !group.MayMove && (r.ForcedReason == "" || isStallHarmless || (r.IsDiskFull || r.IsReadStalled) && !group.IsStalled) {
		decision.Hold = HoldRecentChange
		return decision
	}
	isPaced := decision.Reason == ReasonOverload || decision.Reason == ReasonLatency
	if r.chooseSuccessor(group, isAcceptable) == ids.NoNode {
		decision.Hold = HoldNoSuccessor
		return decision
	}
	if r.ForcedReason != "" && group.BytesPerSecond > 0 {
		if r.forcedCount--; r.forcedCount < 0 {
			return Decision{} // until a later round
		}
	}
	target := r.chooseSuccessor(group, func(node ids.Node, health *Health) bool {
		return isAcceptable(node, health) && (!isPaced || r.hasBudget(node, health)) &&
			(!isEvening || r.Now >= p.settledTime && r.endsWithLessTraffic(group, health))
	})
	if target == ids.NoNode {
		return Decision{} // until a later round
	}
	return r.assignGroup(group, target, decision.Reason, decision.Detail)
}

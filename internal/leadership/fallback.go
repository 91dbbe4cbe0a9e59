package leadership

import (
	"slices"
	"time"

	"pacelog/internal/ids"
)

const (
	// FailureTimeout is how long a group's appends fail, beside a voter that may do better, before it moves there.
	FailureTimeout = 5 * time.Second
	// provenTimeout is that time for slow appends and a voter that probes show to be faster. A few probes can pass by
	// chance on a link that loses as many packets as this node's.
	provenTimeout = 2 * time.Second
)

// Fallback moves one group by the outcome of its own appends, where the node's miss share does not explain it. The zero value is ready.
type Fallback struct {
	startTimes map[ids.Node]time.Duration
}

// ObserveCandidates takes the voters that may do better than a failing leader now, and returns those for which that has
// held throughout FailureTimeout, or provenTimeout for the proven ones. Equally loaded nodes differ only for moments.
func (f *Fallback) ObserveCandidates(now time.Duration, candidates, proven []ids.Node) (alternatives []ids.Node) {
	candidates = slices.Concat(candidates, proven)
	previous := f.startTimes
	if f.startTimes = nil; len(candidates) > 0 {
		f.startTimes = map[ids.Node]time.Duration{}
	}
	for _, node := range candidates {
		startTime, isKnown := previous[node]
		if !isKnown {
			startTime = now
		}
		if f.startTimes[node] = startTime; now-startTime >= FailureTimeout ||
			now-startTime >= provenTimeout && slices.Contains(proven, node) {
			alternatives = append(alternatives, node)
		}
	}
	return alternatives
}

// FailsToo reports that a peer refuses appends itself, or shares the overload for which this node's appends fail.
func FailsToo(peer, self Health) bool {
	return peer.IsShedding || self.WasOverloaded && (peer.WasQueueing || peer.Pressure > slowPressure)
}

// planFallback returns the zero Decision unless the group moves in this round.
func (r *round) planFallback(group *Group) Decision {
	if !group.MayMove || len(group.Alternatives) == 0 {
		return Decision{}
	}
	target := r.chooseSuccessor(group, func(node ids.Node, health *Health) bool {
		return slices.Contains(group.Alternatives, node) && r.hasBudget(node, health)
	})
	if target == ids.NoNode {
		return Decision{}
	}
	decision := r.assignGroup(group, target, ReasonFailing, "leader: "+r.Self.String())
	if slices.Contains(group.FasterLeaders, target) {
		// A transfer needs a round trip through the link's queues, which other leaders' entries keep lengthening.
		decision.Reason, decision.MustStepDown = ReasonSlowLink, true
	}
	return decision
}

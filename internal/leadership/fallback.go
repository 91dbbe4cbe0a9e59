package leadership

import (
	"slices"
	"time"

	"pacelog/internal/ids"
)

// FailureTimeout is how long a group's appends fail, beside a voter that may do better, before it moves there.
const FailureTimeout = 5 * time.Second

// Fallback moves a group by the outcome of its appends, where no rule for a cause does. The zero value is ready.
type Fallback struct {
	startTimes map[ids.Node]time.Duration
}

// ObserveCandidates takes the voters that may do better than a failing leader now, and returns those for which that has
// held throughout FailureTimeout. Equally loaded nodes differ only for moments.
func (f *Fallback) ObserveCandidates(now time.Duration, candidates []ids.Node) (alternatives []ids.Node) {
	previous := f.startTimes
	if f.startTimes = nil; len(candidates) > 0 {
		f.startTimes = map[ids.Node]time.Duration{}
	}
	for _, node := range candidates {
		startTime, isKnown := previous[node]
		if !isKnown {
			startTime = now
		}
		if f.startTimes[node] = startTime; now-startTime >= FailureTimeout {
			alternatives = append(alternatives, node)
		}
	}
	return alternatives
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
	return r.assignGroup(group, target, ReasonFailing, "leader: "+r.Self.String())
}

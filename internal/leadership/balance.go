package leadership

import (
	"slices"
	"time"

	"pacelog/internal/ids"
)

const (
	// Balancing toward a peer starts when its load has been below balanceStartRatio of this node's for
	// balanceDelay, and goes on until it reaches balanceStopRatio. Each balanceInterval it moves one group,
	// and one more for every balanceGroupDivisor that this node leads.
	balanceStartRatio   = 0.6
	balanceStopRatio    = 0.9
	balanceDelay        = 10 * time.Second
	balanceInterval     = time.Second
	balanceGroupDivisor = 32
)

type imbalance struct {
	nextMoveTime time.Duration
	hasStarted   bool
}

// planBalance moves groups to the peers that carry much less than this node. A peer must have had headroom
// for a minute, so a disk that is slow every so often gets none.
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
			if r.assigned[node].groupCount > r.Self.LeaderCount/balanceGroupDivisor || !hasHeadroom(node, health) ||
				health.HeadroomAge < maxHeadroomAge || ratio >= balanceStopRatio || !state.hasStarted && ratio >= balanceStartRatio {
				return false
			}
			if !isKnown {
				state.nextMoveTime = r.Now + balanceDelay
			}
			if r.assigned[node].groupCount == 0 {
				imbalances[node] = state
			}
			// The move must leave the peer with less than this node, or it would be undone.
			// A peer whose groups are busier than this node's gets quiet ones, which evens count and traffic together.
			isTooHot := group.BytesPerSecond > r.getWeight(0, 1) && health.BytesPerSecond > r.getWeight(0, health.LeaderCount)
			return group.MayMove && r.Now >= state.nextMoveTime && !isTooHot && r.getLoad(health)+weight <= load-weight &&
				!slices.Contains(group.DistantInStep, node)
		})
		if target != ids.NoNode {
			decisions = append(decisions, r.assignGroup(group, target, ReasonBalance, "leader: "+r.Self.String()))
			imbalances[target] = imbalance{r.Now + balanceInterval, true}
			load -= weight
		}
	}
	p.imbalances = imbalances
	return decisions
}

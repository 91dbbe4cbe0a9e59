package controller

import (
	"cmp"
	"slices"
)

// balancePolicy says which moves balanceLoad may make. Each move that isWorthMoving allows must reduce
// the imbalance, so that balancing ends.
type balancePolicy struct {
	isWorthMoving func(source, target *server) bool
	isMovable     func(group *placedGroup, source *server) bool
}

// balanceLoad moves replicas to less loaded live servers until policy allows no further move.
func (l *layout) balanceLoad(policy balancePolicy) {
	servers := slices.DeleteFunc(slices.Clone(l.ring), func(s *server) bool { return !s.isEligible || !s.isAlive })
	for _, s := range servers {
		for _, group := range s.groups {
			l.extendMoveRange(s, group)
		}
	}
	for hasMoved := true; hasMoved; {
		hasMoved = false
		// A failed server gets no new groups. As a later source, it would find every target more loaded than itself.
		slices.SortStableFunc(servers, func(a, b *server) int {
			return cmp.Or(cmp.Compare(toInt(a.isFailed), toInt(b.isFailed)), cmp.Compare(a.getWeightedLoad(), b.getWeightedLoad()))
		})
		for _, target := range servers {
			for _, source := range slices.Backward(servers) {
				if l.moveReplica(source, target, policy) {
					hasMoved = true
					break
				}
			}
		}
	}
}

// moveReplica moves the replica of source that suits target best, if there is one.
func (l *layout) moveReplica(source, target *server, policy balancePolicy) bool {
	if !l.isInMoveRange(source, target) || !l.isNear(source, target) || !policy.isWorthMoving(source, target) {
		return false
	}
	var best *placedGroup
	var bestCost cost
	for _, group := range source.groups {
		if !l.canMove(group, source, target) || !policy.isMovable(group, source) {
			continue
		}
		groupCost := cost{
			-toInt(source.isFailed) * group.countFailedServers(),
			l.getExcessDistance(target, group.servers, source),
			target.getWeightedCount(target.topicLoads[group.Topic]) - source.getWeightedCount(source.topicLoads[group.Topic]),
			toInt(group.view.Leader == source.ID), hashPair(group.ID, target.ID),
		}
		if best == nil || groupCost.isBelow(bestCost) {
			best, bestCost = group, groupCost
		}
	}
	if best == nil {
		return false
	}
	best.replaceServer(source, target)
	for _, s := range best.servers {
		l.extendMoveRange(s, best)
	}
	return true
}

// isNear reports whether a group within peerDistance can span both servers. A small rack's servers are further apart,
// and must still share their load.
func (l *layout) isNear(source, target *server) bool {
	return source.Rack == target.Rack || l.getDistance(source, target) <= 2*peerDistance
}

// canMove reports whether the move keeps the rack rule and any assignment, and does not stretch the group beyond peerDistance.
// A sole replica does not move to a new disk.
func (l *layout) canMove(group *placedGroup, source, target *server) bool {
	if len(group.servers) == 1 && target.hasNewDisk {
		return false
	}
	excess := l.getExcessDistance(target, group.servers, source)
	return group.assigned == nil && (excess == 0 || excess < l.getExcessDistance(source, group.servers, nil)) &&
		canJoin(target, group.servers, source, l.rackLimits[len(group.servers)])
}

func (g *placedGroup) countFailedServers() (failedCount int) {
	for _, s := range g.servers {
		failedCount += toInt(s.isFailed)
	}
	return failedCount
}

func (g *placedGroup) replaceServer(source, target *server) {
	servers := slices.Clone(g.servers)
	servers[slices.Index(servers, source)] = target
	g.setServers(servers)
}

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
	for hasMoved := true; hasMoved; {
		hasMoved = false
		slices.SortStableFunc(servers, func(a, b *server) int { return cmp.Compare(len(a.groups), len(b.groups)) })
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
	// A group within peerDistance cannot span two servers that are further apart than this. A small rack's
	// servers are, and must still share their load.
	isNear := source.Rack == target.Rack || l.getDistance(source, target) <= 2*peerDistance
	if !isNear || !policy.isWorthMoving(source, target) {
		return false
	}
	var best *placedGroup
	var bestCost cost
	for _, group := range source.groups {
		excess := l.getExcessDistance(target, group.servers, source)
		if excess > 0 && excess >= l.getExcessDistance(source, group.servers, nil) ||
			!canJoin(target, group.servers, source, l.rackLimits[len(group.servers)]) || !policy.isMovable(group, source) {
			continue
		}
		groupCost := cost{
			excess, target.topicLoads[group.Topic] - source.topicLoads[group.Topic],
			toInt(group.view.Leader == source.ID), hashPair(group.ID, target.ID),
		}
		if best == nil || groupCost.isBelow(bestCost) {
			best, bestCost = group, groupCost
		}
	}
	if best == nil {
		return false
	}
	servers := slices.Clone(best.servers)
	servers[slices.Index(servers, source)] = target
	best.setServers(servers)
	return true
}

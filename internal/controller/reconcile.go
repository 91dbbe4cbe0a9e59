package controller

import (
	"slices"

	"pacelog/internal/batch"
	"pacelog/internal/ids"
	"pacelog/internal/version"
)

// imbalanceDivisor sets the tolerated difference in replica count between two nodes: one replica, plus
// this fraction of the larger count. A move copies gigabytes, so small differences stay.
const imbalanceDivisor = 32

// Reconcile returns the next records toward the desired placement: rebalancing, decommissioning, replica
// counts, replacement of dead nodes and of metadata voters. It runs off the loop, about once a second.
// It keeps no state: a move is in progress exactly while a group's membership differs from its placement.
func Reconcile(catalog *Catalog, view View) []batch.Record {
	l := newLayout(catalog, view)
	if purges := l.planPurges(view); len(purges) > 0 {
		return purges
	}
	records := append(catalog.planClusterVersion(view.ClusterVersion), l.planDefaultReplicaCount()...)
	for _, group := range l.planMoves() {
		records = append(records, newVotersRecord(group.ID, getServerIDs(group.servers), group.listOffloads()...))
	}
	for _, s := range l.ring {
		if s.State == NodeDecommissioning && l.isVacated(s) {
			node := *s.Node
			node.State = NodeDecommissioned
			records = append(records, newNodeRecord(node))
		}
	}
	return records
}

// planClusterVersion follows a finalization that a recovery has made, or that one of the metadata group has lost.
func (c *Catalog) planClusterVersion(finalized version.Cluster) []batch.Record {
	if c.ClusterVersion >= finalized {
		return nil
	}
	return []batch.Record{newFormatRecord(finalized)}
}

// GetNextMoves returns the groups that Reconcile would start to move, in ascending order.
func GetNextMoves(catalog *Catalog, view View) []ids.Group {
	var groups []ids.Group
	for _, group := range newLayout(catalog, view).planMoves() {
		groups = append(groups, group.ID)
	}
	return groups
}

// planMoves changes the planned placement, and returns the groups in which it differs from the catalog's.
func (l *layout) planMoves() []*placedGroup {
	// Lost redundancy gets the receivers' capacity first.
	for _, isUrgent := range []bool{true, false} {
		for _, group := range l.groups {
			if group.view.Leader != ids.NoNode && group.hasLostReplica() == isUrgent {
				l.repairGroup(group)
				l.replaceFailedReceivers(group)
			}
		}
	}
	if !l.catalog.Settings.Maintenance {
		l.rebalance()
		l.balanceBytes()
	}
	return slices.DeleteFunc(slices.Clone(l.groups), func(group *placedGroup) bool { return haveSameNodes(getServerIDs(group.servers), group.Voters) })
}

// rebalance starts moves from more loaded to less loaded servers.
func (l *layout) rebalance() {
	replicaCount := 0
	for _, s := range l.ring {
		replicaCount += s.getReplicaCount()
	}
	isBelowMean := func(s *server) bool { return s.getReplicaCount() < replicaCount*s.weight/max(1, l.eligibleWeight) }
	// While a server below the mean still receives, one above it would only have to pass the replica on.
	isFilling := func(s *server) bool { return s.isAlive && s.incomingBytes > 0 && isBelowMean(s) }
	l.balanceLoad(balancePolicy{
		isWorthMoving: func(source, target *server) bool {
			return l.isBalancingTarget(target) &&
				compareAfterMove(target, target.getReplicaCount(), source, source.getReplicaCount()-source.getReplicaCount()/imbalanceDivisor) < 0 &&
				(isBelowMean(target) || !slices.ContainsFunc(l.ring, isFilling))
		},
		isMovable: func(group *placedGroup, source *server) bool {
			return group.canRebalanceFrom(source) && group.findOffload(source) < 0
		},
	})
}

// GetBlockedGroups returns the groups placed on a decommissioning node for which no live node can take
// over its replica.
func GetBlockedGroups(catalog *Catalog, view View, node ids.Node) []ids.Group {
	l := newLayout(catalog, view)
	var blocked []ids.Group
	for _, group := range l.groups {
		if slices.Contains(group.Voters, node) && slices.Contains(getServerIDs(l.planRepair(group)), node) {
			blocked = append(blocked, group.ID)
		}
	}
	return blocked
}

func getServerIDs(servers []*server) []ids.Node {
	nodes := make([]ids.Node, len(servers))
	for i, s := range servers {
		nodes[i] = s.ID
	}
	return nodes
}

// isVacated reports whether s is known to be in no group. A group without a view may still be moving, and so may
// one whose leader is unreachable and last announced other voters than its placement has.
func (l *layout) isVacated(s *server) bool {
	return !slices.ContainsFunc(l.groups, func(group *placedGroup) bool {
		isOutdated := group.view.Leader == ids.NoNode && group.IsMoving(group.view)
		return len(group.view.Voters) == 0 || isOutdated || group.HoldsReplica(group.view, s.ID)
	})
}

func (g *placedGroup) hasLostReplica() bool {
	return slices.ContainsFunc(g.servers, func(s *server) bool { return !s.isAlive && !s.isEligible })
}

// isSettled reports whether exactly the planned servers are the voters, and all are alive and in step.
func (g *placedGroup) isSettled() bool {
	return g.view.Leader != ids.NoNode && !g.view.IsChanging && len(g.view.Voters) == len(g.servers) &&
		!slices.ContainsFunc(g.servers, func(s *server) bool {
			return !s.isAlive || !slices.Contains(g.view.Voters, s.ID) || !slices.Contains(g.view.InStep, s.ID)
		})
}

// canRebalanceFrom is isSettled, except that a group gives up failed servers in step or not, and only those if they are a majority.
func (g *placedGroup) canRebalanceFrom(source *server) bool {
	if !source.isFailed {
		return g.isSettled() && 2*g.countFailedServers() < len(g.servers)
	}
	assumed := *g
	for _, s := range g.servers {
		if s.isFailed {
			assumed.view.InStep = append(slices.Clip(assumed.view.InStep), s.ID)
		}
	}
	return assumed.isSettled()
}

// repairGroup starts the move that a group needs, unless a receiver is busy.
func (l *layout) repairGroup(group *placedGroup) {
	servers := l.planRepair(group)
	if !slices.ContainsFunc(servers, func(s *server) bool { return l.isBusy(s) && !slices.Contains(group.servers, s) }) {
		group.setServers(servers)
	}
}

// replaceFailedReceivers redirects the moves whose receiver has failed or filled up before it became a voter. The voter
// that it was to replace stays if it can, because it has the data. The move of a sole replica is also redirected if its
// receiver has a new disk, or is down: the leader would complete it as soon as that node started on an empty directory.
func (l *layout) replaceFailedReceivers(group *placedGroup) {
	if group.view.IsChanging || len(group.view.Voters) == 0 {
		return
	}
	isVoter := func(s *server) bool { return slices.Contains(group.view.Voters, s.ID) }
	getRepairCost := l.getRepairCost(group, group.hasLostReplica())
	isUnsafe := func(s *server) bool {
		return len(group.servers) == 1 && group.assigned == nil && (!s.isAlive || s.hasNewDisk)
	}
	hasFailedReceiver := slices.ContainsFunc(group.servers, func(s *server) bool { return s.isFailed })
	getCost := func(s *server, members []*server) (cost, bool) {
		if isVoter(s) {
			return cost{-1}, s.isAlive && !s.isFailed
		}
		repairCost, isAllowed := getRepairCost(s, members)
		return repairCost, isAllowed && !s.isFailed && !l.isBusy(s) && (hasFailedReceiver || !isUnsafe(s))
	}
	for _, receiver := range group.servers {
		if (receiver.isFailed || isUnsafe(receiver)) && !isVoter(receiver) {
			others := slices.DeleteFunc(slices.Clone(group.servers), func(s *server) bool { return s == receiver })
			if servers := l.fillVoters(others, len(group.servers), getCost); len(servers) == len(group.servers) {
				group.setServers(servers)
			}
		}
	}
}

// planRepair returns the placement closest to the group's that has the right count, only eligible servers
// and no rack above its limit. Where no live server can take over, a replica stays.
func (l *layout) planRepair(group *placedGroup) []*server {
	if group.assigned != nil {
		return group.assigned
	}
	voterCount := l.getVoterCount(group)
	rackLimit := l.rackLimits[voterCount]
	if l.catalog.Settings.Maintenance && voterCount == len(group.servers) {
		rackLimit = voterCount
	}
	if kept, dropped := splitServers(group.servers, voterCount, rackLimit); len(kept) == voterCount && len(dropped) == 0 {
		return group.servers
	}
	getKeepCost := func(s *server) []int {
		return []int{
			toInt(!s.isAlive), toInt(!slices.Contains(group.view.Voters, s.ID)), toInt(s.isFailed),
			toInt(s.hasNewDisk && voterCount == 1), toInt(!slices.Contains(group.view.InStep, s.ID)),
			toInt(s.ID != group.view.Leader), s.getWeightedCount(s.getReplicaCount()),
		}
	}
	preferred := slices.SortedStableFunc(slices.Values(group.servers), func(a, b *server) int {
		return slices.Compare(getKeepCost(a), getKeepCost(b))
	})
	kept, dropped := splitServers(preferred, voterCount, rackLimit)
	servers := l.fillVoters(kept, voterCount, l.getRepairCost(group, group.hasLostReplica()))
	// A replica that stays may exceed its rack's limit only as far as the group does now.
	for _, limit := range []int{l.rackLimits[voterCount], getLargestRackSize(group.servers)} {
		for _, s := range dropped {
			if len(servers) < voterCount && canJoin(s, servers, nil, limit) {
				servers = append(servers, s)
			}
		}
	}
	if len(servers) < voterCount || !hasLiveMajority(servers) {
		return group.servers
	}
	return servers
}

func getLargestRackSize(servers []*server) (largestSize int) {
	sizes := rackSizes{}
	for _, s := range servers {
		sizes[s.Rack]++
		largestSize = max(largestSize, sizes[s.Rack])
	}
	return largestSize
}

// splitServers keeps the first voterCount eligible servers that fit rackLimit.
func splitServers(servers []*server, voterCount, rackLimit int) (kept, dropped []*server) {
	kept = make([]*server, 0, voterCount)
	for _, s := range servers {
		if s.isEligible && len(kept) < voterCount && canJoin(s, kept, nil, rackLimit) {
			kept = append(kept, s)
		} else {
			dropped = append(dropped, s)
		}
	}
	return kept, dropped
}

func (l *layout) getVoterCount(group *placedGroup) int {
	if group.ID == ids.MetadataGroup {
		return l.getMetadataVoterCount()
	}
	return l.catalog.Topics[group.Topic].ReplicaCount
}

// getRepairCost prefers the least loaded receiver, and waits for it, which needs the fewest moves. An
// urgent repair takes any idle receiver instead, so that many nodes rebuild a dead one in parallel. Only an
// urgent repair takes a full receiver, after those with room. A failed one comes last: it stores nothing until it recovers.
func (l *layout) getRepairCost(group *placedGroup, isUrgent bool) costFunc {
	return func(s *server, members []*server) (cost, bool) {
		if group.ID == ids.MetadataGroup { // every node is the peer of its leader anyway
			return cost{toInt(s.State != NodeActive), toInt(l.isBusy(s)), int(s.ID)}, s.isAlive
		}
		return cost{
			4*toInt(s.isFailed) + 2*toInt(s.isFull) + toInt(s.hasNewDisk && l.getVoterCount(group) == 1),
			l.getExcessDistance(s, members, nil), toInt(isUrgent && l.isBusy(s)),
			s.getWeightedLoad(), s.getWeightedCount(s.topicLoads[group.Topic]), hashPair(group.ID, s.ID),
		}, s.isAlive && (isUrgent || !s.isFull)
	}
}

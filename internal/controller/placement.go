package controller

import (
	"cmp"
	"slices"

	"pacelog/internal/ids"
)

// cost ranks a choice: the lowest in lexicographic order wins.
type cost [6]int

func (c cost) isBelow(other cost) bool { return slices.Compare(c[:], other[:]) < 0 }

// costFunc returns the cost of adding candidate to members, or false if it must not be added.
type costFunc func(candidate *server, members []*server) (cost, bool)

// hashPair breaks ties differently for each group, which spreads a node's groups over all its peers.
func hashPair(group ids.Group, node ids.Node) int {
	hash := (uint64(group)<<16 ^ uint64(node)) * goldenRatio
	return int((hash ^ hash>>32) * goldenRatio >> 33)
}

// fillVoters adds eligible servers to members, the cheapest first, until there are voterCount or no
// server can be added.
func (l *layout) fillVoters(members []*server, voterCount int, getCost costFunc) []*server {
	for len(members) < voterCount {
		var best *server
		var bestCost cost
		for _, candidate := range l.ring {
			if !candidate.isEligible {
				continue
			}
			candidateCost, ok := getCost(candidate, members)
			if ok && (best == nil || candidateCost.isBelow(bestCost)) && canJoin(candidate, members, nil, l.rackLimits[voterCount]) {
				best, bestCost = candidate, candidateCost
			}
		}
		if best == nil {
			break
		}
		members = append(members, best)
	}
	return members
}

// placeGroups chooses the initial voters of new groups of one topic. Loads are compared within the topic first,
// because topics differ in traffic and the groups of one topic mostly do not.
func (l *layout) placeGroups(groups []*placedGroup, topic *Topic) *Error {
	// These are indexed by ringIndex: a map lookup per candidate would dominate the time.
	leaderCounts, topicLeaderCounts, topicLoads := make([]int, len(l.ring)), make([]int, len(l.ring)), make([]int, len(l.ring))
	// followerCounts spreads each leader's groups over its peers, which take them over when it fails.
	followerCounts := make([]int, len(l.ring)*len(l.ring))
	for _, group := range l.groups {
		if first := l.servers[group.InitialVoters[0].Node]; first != nil && group.Topic == topic.Name {
			topicLeaderCounts[first.ringIndex]++
		}
	}
	for _, s := range l.ring {
		topicLoads[s.ringIndex], leaderCounts[s.ringIndex] = s.topicLoads[topic.Name], l.catalog.totals.leaderCounts[s.ID]
	}
	for _, group := range groups {
		servers := l.fillVoters(nil, topic.ReplicaCount, func(s *server, members []*server) (cost, bool) {
			index := s.ringIndex
			if len(members) == 0 {
				return cost{
					4*toInt(s.isFailed) + 2*toInt(s.State != NodeActive) + toInt(s.hasNewDisk && topic.ReplicaCount == 1),
					s.getWeightedCount(topicLeaderCounts[index] + 1),
					s.getWeightedCount(leaderCounts[index] + 1), s.getWeightedCount(topicLoads[index] + 1), s.getWeightedLoad(),
				}, s.isAlive
			}
			followerCount := followerCounts[members[0].ringIndex*len(l.ring)+index]
			return cost{
				2*toInt(!s.isAlive) + toInt(s.isFailed), l.getExcessDistance(s, members, nil),
				s.getWeightedCount(topicLoads[index] + followerCount + 1), s.getWeightedLoad(), hashPair(group.ID, s.ID),
			}, true
		})
		if len(servers) < topic.ReplicaCount || !hasLiveMajority(servers) {
			return newError(CodeInvalidReplicaCount, "too few nodes or racks are alive for a majority of %d replicas", topic.ReplicaCount)
		}
		group.setServers(servers)
		leaderCounts[servers[0].ringIndex]++
		topicLeaderCounts[servers[0].ringIndex]++
		for _, s := range servers {
			topicLoads[s.ringIndex]++
			followerCounts[servers[0].ringIndex*len(l.ring)+s.ringIndex]++
		}
	}
	l.refinePlacement(topic.Name, groups[0].ID)
	return nil
}

// refinePlacement evens out what the greedy choices left, while it costs no data transfer. It moves only
// followers of the groups from firstGroup on.
func (l *layout) refinePlacement(topic string, firstGroup ids.Group) {
	l.balanceLoad(balancePolicy{
		isWorthMoving: func(source, target *server) bool {
			return !target.isFailed && cmp.Or(
				compareAfterMove(target, target.topicLoads[topic], source, source.topicLoads[topic]),
				compareAfterMove(target, target.getReplicaCount(), source, source.getReplicaCount())) < 0
		},
		isMovable: func(group *placedGroup, source *server) bool {
			return group.ID >= firstGroup && group.servers[0] != source
		},
	})
}

package leadership

import (
	"slices"

	"pacelog/internal/ids"
)

const (
	// Load is suspected once 1/overloadedPeerDivisor of the possible successors have been overloaded.
	overloadedPeerDivisor = 3
	// A node has an excess of traffic if the mean of its better peers is under excessTrafficRatio of its own.
	excessTrafficRatio = 0.6
	// excessSheddingDuration covers the transfers, and the two intervals for which a miss before them is recent.
	excessSheddingDuration = 4 * MissInterval
)

// CanTakeLoad reports that a node has headroom, and commits its own appends promptly.
func (h Health) CanTakeLoad() bool { return hasHeadroom(ids.NoNode, &h) && !h.WasQueueing }

func (r *round) canTakeLoad(_ ids.Node, health *Health) bool {
	return !r.mustKeepLoad && health.CanTakeLoad()
}

// missesLess reports whether this node is unfit, and a peer would serve its groups clearly better. An unfit peer is in
// its election backoff, so unfit nodes do not pass groups among themselves.
func (r *round) missesLess(node ids.Node, health *Health) bool {
	if r.isLoadSuspected && !r.canTakeLoad(node, health) || r.Self.IsOverloaded && !health.IsMuchFasterThan(r.Self) {
		return false
	}
	ownShare := MissShare{Recurring: r.Self.UnfitShare, Recent: r.Self.UnfitRecentShare}
	return !health.WasOverloaded && !health.IsInElectionBackoff && ownShare.isExceeding(missRatio, health.MissShare, health.OngoingMissShare)
}

// assessLoad sets isLoadSuspected and mustKeepLoad. If most of the possible successors have no headroom, the few others
// would each receive the groups of several nodes, and be overloaded for at least MinLeaderAge.
func (r *round) assessLoad() {
	for i := range r.Groups {
		for _, node := range r.Groups[i].InStep {
			r.ensurePeer(node)
		}
	}
	busyCount, overloadedCount := 0, 0
	for _, health := range r.peers {
		if health.WasOverloaded || health.HeadroomAge < minHeadroomAge {
			busyCount++
		}
		if health.WasOverloaded {
			overloadedCount++
		}
	}
	r.isLoadSuspected = r.Self.WasOverloaded || overloadedCount > 0 && overloadedPeerDivisor*overloadedCount >= len(r.peers)
	r.mustKeepLoad = 2*busyCount > len(r.peers)
}

// isConcentrated reports whether group is a busy one, and one of its replicas has under half of this node's
// traffic. Without such a difference, slow commits are not taken for the result of this node's load.
func (r *round) isConcentrated(group *Group) bool {
	return 2*group.BytesPerSecond > r.getWeight(0, 1) && slices.ContainsFunc(group.InStep, func(node ids.Node) bool {
		return 2*r.GetHealth(node).BytesPerSecond < r.Self.BytesPerSecond
	})
}

// endsWithLessTraffic compares a successor of group with this node. It keeps a single flooded group where it is.
func (r *round) endsWithLessTraffic(group *Group, health *Health) bool {
	return health.BytesPerSecond+group.BytesPerSecond/2 < r.keptBytesPerSecond-group.BytesPerSecond
}

// hasExcessTraffic reports that this node has far more traffic than its better peers, and can reduce that.
func (r *round) hasExcessTraffic() bool {
	var peerCount, peerBytesPerSecond int64
	for node, health := range r.peers {
		if r.missesLess(node, health) {
			peerCount, peerBytesPerSecond = peerCount+1, peerBytesPerSecond+health.BytesPerSecond
		}
	}
	hasMore := float64(peerBytesPerSecond) < excessTrafficRatio*float64(peerCount*r.Self.BytesPerSecond)
	return hasMore && slices.ContainsFunc(r.Groups, func(group Group) bool {
		return group.MayMove && group.BytesPerSecond > 0 && r.chooseSuccessor(&group, func(node ids.Node, health *Health) bool {
			return r.missesLess(node, health) && r.endsWithLessTraffic(&group, health)
		}) != ids.NoNode
	})
}

// updateExcessShedding reports whether an unfit node hands over only its excess of traffic. If that excess causes its
// misses, all of its groups would make the next node unfit in turn. The rest follows if the misses continue.
func (p *Planner) updateExcessShedding(r *round) bool {
	if r.Self.IsUnfit() && r.hasExcessTraffic() {
		p.excessSheddingTime = r.Now
	}
	return p.excessSheddingTime != 0 && r.Self.RecentMissTime < p.excessSheddingTime+excessSheddingDuration
}

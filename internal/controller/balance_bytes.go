package controller

import (
	"cmp"
	"slices"

	"pacelog/internal/ids"
)

const (
	// maxRelativeLoad is the multiple of the mean above which a server sheds load.
	maxRelativeLoad = 1.08
	// minMoveGain is the share of the mean by which a move must lower the higher load of its two servers.
	minMoveGain = 0.001
)

// GroupLoad is a long average of what a group costs each of its servers.
type GroupLoad struct {
	BytesPerSecond, StoredBytes float64
	HasMovedRecently            bool
}

// Loads is a measurement of all data groups.
type Loads struct {
	Groups map[ids.Group]GroupLoad
	// Below a mean of MinStoredBytes per server nothing moves. Below one of MinBytesPerSecond, traffic is ignored.
	MinStoredBytes, MinBytesPerSecond float64
}

// relativeLoad is traffic and stored size, as multiples of the servers' mean.
type relativeLoad [2]float64

func (r relativeLoad) getMax() float64 { return max(r[0], r[1]) }

func (r relativeLoad) addScaled(added relativeLoad, factor float64) relativeLoad {
	return relativeLoad{r[0] + factor*added[0], r[1] + factor*added[1]}
}

// byteBalancer is the working state of balanceBytes.
type byteBalancer struct {
	*layout
	groupLoads  map[*placedGroup]relativeLoad
	serverLoads []relativeLoad // by ringIndex
}

// balanceBytes starts moves from the servers above maxRelativeLoad, unless a replica is moving or not in step.
func (l *layout) balanceBytes() {
	loads := l.loads
	if loads == nil || slices.ContainsFunc(l.groups, func(group *placedGroup) bool { return !group.isSettled() }) {
		return
	}
	var mean GroupLoad
	for _, group := range l.groups {
		share := float64(len(group.servers)) / float64(max(1, l.rackSizes.getNodeCount()))
		mean.BytesPerSecond += share * loads.Groups[group.ID].BytesPerSecond
		mean.StoredBytes += share * loads.Groups[group.ID].StoredBytes
	}
	if mean.StoredBytes <= loads.MinStoredBytes {
		return
	}
	b := byteBalancer{l, map[*placedGroup]relativeLoad{}, make([]relativeLoad, len(l.ring))}
	for _, group := range l.groups {
		load := relativeLoad{0, loads.Groups[group.ID].StoredBytes / mean.StoredBytes}
		if mean.BytesPerSecond > loads.MinBytesPerSecond {
			load[0] = loads.Groups[group.ID].BytesPerSecond / mean.BytesPerSecond
		}
		b.groupLoads[group] = load
		for _, s := range group.servers {
			b.serverLoads[s.ringIndex] = b.getLoadAfter(s, load, 1)
		}
	}
	for _, source := range slices.SortedStableFunc(slices.Values(l.ring), func(first, second *server) int {
		return cmp.Compare(b.getLoad(second).getMax(), b.getLoad(first).getMax())
	}) {
		for hasMoved := true; hasMoved && b.isOverloaded(source); {
			hasMoved = b.offloadReplica(source, false) || b.offloadReplica(source, true)
		}
	}
}

func (b *byteBalancer) getLoad(s *server) relativeLoad { return b.serverLoads[s.ringIndex] }

// getLoadAfter returns the load of s with replicaCount more replicas of groupLoad, relative to its share by weight.
func (b *byteBalancer) getLoadAfter(s *server, groupLoad relativeLoad, replicaCount float64) relativeLoad {
	return b.getLoad(s).addScaled(groupLoad, replicaCount/b.getRelativeWeight(s))
}

// isOverloaded exempts a server with a group that alone overloads both it and a server of the mean weight: no
// number of moves would end that.
func (b *byteBalancer) isOverloaded(s *server) bool {
	return b.getLoad(s).getMax() > maxRelativeLoad &&
		!slices.ContainsFunc(s.groups, func(group *placedGroup) bool {
			return b.groupLoads[group].getMax() > maxRelativeLoad*max(1, b.getRelativeWeight(s))
		})
}

// offloadReplica makes the move that leaves the higher load of its two servers lowest, if any is worth it. A leader
// whose replica moves transfers its leadership first, under the usual limit of one change per minute.
func (b *byteBalancer) offloadReplica(source *server, isLeader bool) bool {
	var bestTarget *server
	var best *placedGroup
	bestLoads := []float64{b.getLoad(source).getMax() - minMoveGain, 0}
	for _, group := range source.groups {
		if (group.view.Leader == source.ID) != isLeader || !group.isSettled() || b.loads.Groups[group.ID].HasMovedRecently {
			continue
		}
		moved := b.groupLoads[group]
		for _, target := range b.ring {
			if !b.isNear(source, target) || !b.isBalancingTarget(target) || !b.canMove(group, source, target) {
				continue
			}
			targetLoad := b.getLoadAfter(target, moved, 1).getMax()
			loads := []float64{max(b.getLoadAfter(source, moved, -1).getMax(), targetLoad), targetLoad}
			if slices.Compare(loads, bestLoads) < 0 {
				bestLoads, bestTarget, best = loads, target, group
			}
		}
	}
	if best == nil {
		return false
	}
	b.serverLoads[source.ringIndex] = b.getLoadAfter(source, b.groupLoads[best], -1)
	b.serverLoads[bestTarget.ringIndex] = b.getLoadAfter(bestTarget, b.groupLoads[best], 1)
	origin := best.removeOffload(source)
	best.replaceServer(source, bestTarget)
	best.addOffload(bestTarget, origin)
	return true
}

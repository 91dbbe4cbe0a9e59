package controller

import (
	"cmp"
	"math"
)

const (
	// maxWeight is the weight of the largest disk. It is small enough that disks of one model get equal weights.
	maxWeight = 64
	// loadScale keeps the fractions of a weighted count in an integer cost.
	loadScale = 1024 * maxWeight
	// diskChangeDivisor sets the change of a disk's size that is worth a new record. On a file system that shares
	// a pool with others, the size varies all the time.
	diskChangeDivisor = 16
)

// IsDiskSizeCurrent reports whether the registered size of the node's disk can stand for measuredBytes.
func (n *Node) IsDiskSizeCurrent(measuredBytes int64) bool {
	return max(measuredBytes-n.DiskBytes, n.DiskBytes-measuredBytes) <= n.DiskBytes/diskChangeDivisor
}

// assignWeights gives each server a share of the replicas in proportion to its disk. A disk of unknown size counts
// as the largest.
func (l *layout) assignWeights() {
	var largestBytes int64
	for _, s := range l.ring {
		largestBytes = max(largestBytes, s.DiskBytes)
	}
	for _, s := range l.ring {
		if s.weight = maxWeight; s.DiskBytes > 0 {
			s.weight = max(1, int(math.Round(maxWeight*float64(s.DiskBytes)/float64(largestBytes))))
		}
		if s.isEligible {
			l.eligibleWeight += s.weight
		}
	}
}

// getWeightedCount returns count in a unit that is comparable between servers.
func (s *server) getWeightedCount(count int) int { return count * loadScale / s.weight }

// getWeightedLoad ranks servers by what one more replica would make of their load.
func (s *server) getWeightedLoad() int { return s.getWeightedCount(s.getReplicaCount() + 1) }

// compareAfterMove compares the weighted count of target after a move with that of source before it. Moves with a
// negative result lower the sum of count × (count + 1) / weight over all servers, so they cannot form a cycle.
func compareAfterMove(target *server, targetCount int, source *server, sourceCount int) int {
	return cmp.Compare((targetCount+1)*source.weight, sourceCount*target.weight)
}

// getRelativeWeight returns the weight of s as a multiple of the eligible servers' mean.
func (l *layout) getRelativeWeight(s *server) float64 {
	return float64(s.weight*l.rackSizes.getNodeCount()) / float64(max(1, l.eligibleWeight))
}

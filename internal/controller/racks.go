package controller

// MinRacksWithoutMajority is the number of racks from which no rack may hold a majority of a group.
const MinRacksWithoutMajority = 3

// rackSizes counts nodes by rack.
type rackSizes map[string]int

func (r rackSizes) getNodeCount() int {
	nodeCount := 0
	for _, size := range r {
		nodeCount += size
	}
	return nodeCount
}

// getRackLimit returns the most replicas in one rack when replicaCount are spread as evenly as possible.
func (r rackSizes) getRackLimit(replicaCount int) int {
	for limit := 1; limit < replicaCount; limit++ {
		capacity := 0
		for _, size := range r {
			capacity += min(size, limit)
		}
		if capacity >= replicaCount {
			return limit
		}
	}
	return replicaCount
}

func (r rackSizes) checkReplicaCount(replicaCount int) *Error {
	if nodeCount := r.getNodeCount(); nodeCount < replicaCount {
		return newError(CodeInvalidReplicaCount, "%d replicas need %d nodes, and %d are available", replicaCount, replicaCount, nodeCount)
	}
	if limit := r.getRackLimit(replicaCount); replicaCount > 1 && len(r) >= MinRacksWithoutMajority && limit > replicaCount/2 {
		return newError(CodeInvalidReplicaCount, "one of the %d racks would hold %d of %d replicas, which is a majority", len(r), limit, replicaCount)
	}
	return nil
}

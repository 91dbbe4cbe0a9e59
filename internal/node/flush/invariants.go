package flush

import (
	"pacelog/internal/invariant"
	"pacelog/internal/node/group"
)

// CheckInvariants compares the used sync slots with groups, which are all open replicas. Up to closingCount closed
// replicas still run a job.
func (q *Flusher) CheckInvariants(groups []*group.Group, closingCount int) error {
	syncCount := 0
	for _, g := range groups {
		if getState(g).needsSync {
			syncCount++
		}
	}
	return invariant.CheckOrder("replicas with needsSync <= flush.syncCount <= those plus closing replicas",
		syncCount, q.syncCount, syncCount+closingCount)
}

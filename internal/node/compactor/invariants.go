package compactor

import (
	"pacelog/internal/invariant"
	"pacelog/internal/node/group"
)

// CheckInvariants compares the used slots with groups, which are all open replicas. Up to closingCount closed
// replicas still run a job.
func (c *Runner) CheckInvariants(groups []*group.Group, closingCount int) error {
	compactionCount := 0
	for _, g := range groups {
		if getState(g).isCompacting {
			compactionCount++
		}
	}
	return invariant.CheckOrder("replicas with isCompacting <= compactionCount plus parked tasks <= those plus closing replicas",
		compactionCount, c.compactionCount+c.countParkedTasks(), compactionCount+closingCount)
}

package replica

import (
	"math"

	"pacelog/internal/raft"
)

// GetHighestTerm returns the term that PlanRecovery with states must exceed.
func (r *Replica) GetHighestTerm(states []SharedState) uint64 {
	return max(r.GetTerm(), r.GetLastTerm(), raft.GetFirstTerm(findGenerationStarts(states).findGeneration(math.MaxInt64)))
}

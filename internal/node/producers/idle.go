package producers

import (
	"time"

	"pacelog/internal/node/group"
	"pacelog/internal/raft"
)

// GetIdleDeadline implements activity.Component. The periodic verification of evicted producers starts in the sweep.
func (m *Manager) GetIdleDeadline(g *group.Group) time.Duration {
	if g.HasEvictedProducers() && g.GetProducerStore().HasWork() {
		return 0
	}
	return raft.NoDeadline
}

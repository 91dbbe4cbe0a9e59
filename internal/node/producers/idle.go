package producers

import (
	"time"

	"pacelog/internal/node/group"
	"pacelog/internal/raft"
)

// GetIdleDeadline implements activity.Component.
func (m *Manager) GetIdleDeadline(g *group.Group) time.Duration {
	if g.HasEvictedProducers() {
		return 0
	}
	return raft.NoDeadline
}

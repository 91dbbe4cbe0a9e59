package appends

import (
	"time"

	"pacelog/internal/node/group"
	"pacelog/internal/raft"
)

// GetIdleDeadline implements activity.Component.
func (s *Service) GetIdleDeadline(g *group.Group) time.Duration {
	if state := getState(g); state.heldBytes > 0 || len(state.parked) > 0 {
		return 0
	}
	return raft.NoDeadline
}

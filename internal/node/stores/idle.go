package stores

import (
	"time"

	"pacelog/internal/node/group"
	"pacelog/internal/raft"
)

// GetIdleDeadline implements activity.Component, also for the scrubber's rechecks. A replica whose store is in use is active.
func (s *Manager) GetIdleDeadline(g *group.Group) time.Duration {
	state, coverage := getState(g), g.GetCoverage()
	if state.store == nil || state.storeUseCount > 0 || state.store.GetCoverage() != coverage || state.store.GetReadError() != nil ||
		coverage.HasSkippedFiles || coverage.HasSuspendedRanges || s.hasSegmentsToDelete(g) && !state.isDeletionQueued {
		return 0
	}
	return raft.NoDeadline
}

package stores

import (
	"pacelog/internal/node/group"
	"pacelog/internal/storage/iosched"
)

// GetWindowBytes is that of the scheduler which RunStoreJob would use.
func (s *Manager) GetWindowBytes(g *group.Group, class iosched.Class) int64 {
	return s.GetScheduler(g, class).GetWindowBytes(class)
}

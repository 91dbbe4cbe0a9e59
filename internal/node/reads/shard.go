package reads

import (
	"slices"

	"pacelog/internal/node/group"
)

// HasWaitingReader reports whether WakeReaders could wake a read. The replica's shard may call it.
func (s *Service) HasWaitingReader(g *group.Group) bool {
	return len(getState(g).watches) > 0 || slices.ContainsFunc(getState(g).readers, func(read *pendingRead) bool { return read.isWaiting })
}

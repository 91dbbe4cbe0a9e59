package stores

import (
	"pacelog/internal/node/group"
)

// CountClosingStores returns an upper bound for the stores that closed replicas still use: it includes the stores
// that are opening. groups are all open replicas.
func (s *Manager) CountClosingStores(groups []*group.Group) int {
	closingCount := s.openStoreCount
	for _, g := range groups {
		if state := getState(g); state.store != nil {
			closingCount--
		}
	}
	return closingCount
}

package scrub

import (
	"cmp"
	"slices"
	"time"

	"pacelog/internal/ids"
	"pacelog/internal/node/group"
)

// listAgePerReplica is how long a storeList is used, so that listing takes the same time per second on any node.
const listAgePerReplica = time.Millisecond

// storeList is the stores that were due at one time.
type storeList struct {
	dueGroups   []*group.Group // by ID
	storedBytes int64          // of all stores
	expiry      time.Duration
}

// selectGroup returns the first group from the cursor on that is due, or nil, and the size of all stores.
func (s *Scrubber) selectGroup() (selected *group.Group, storedBytes int64) {
	list := &s.stores
	if s.Now() >= list.expiry {
		s.listStores()
	}
	for len(list.dueGroups) > 0 {
		index, _ := slices.BinarySearchFunc(list.dueGroups, s.cursor.Group, func(g *group.Group, id ids.Group) int { return cmp.Compare(g.ID, id) })
		index %= len(list.dueGroups) // the groups below the cursor go last
		if g := list.dueGroups[index]; s.isDue(g) {
			return g, list.storedBytes
		}
		list.dueGroups = slices.Delete(list.dueGroups, index, index+1)
	}
	return nil, list.storedBytes
}

func (s *Scrubber) listStores() {
	groups := s.Groups.ListGroups()
	s.stores = storeList{expiry: s.Now() + time.Duration(len(groups))*listAgePerReplica}
	for _, g := range groups {
		s.stores.storedBytes += g.GetCoverage().StoredBytes
		if s.isDue(g) {
			s.stores.dueGroups = append(s.stores.dueGroups, g)
		}
	}
	slices.SortFunc(s.stores.dueGroups, func(a, b *group.Group) int { return cmp.Compare(a.ID, b.ID) })
}

func (s *Scrubber) isDue(g *group.Group) bool {
	// A store that is about to open keeps its turn.
	isOpening := !s.Stores.HasOpenStore(g) && s.Now()-s.GetStartTime() < minScrubAge
	scrubTime := getState(g).scrubTime
	return !g.IsClosed && (isOpening || len(g.GetCoverage().Written) > 0) && (scrubTime == 0 || s.Now()-scrubTime >= minScrubAge)
}

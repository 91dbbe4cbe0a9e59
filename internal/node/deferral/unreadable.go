package deferral

import (
	"math"
	"slices"
	"time"

	"pacelog/internal/node/group"
	"pacelog/internal/storage/segment"
)

// unreadableExtent has references whose read has failed. It is retried on its own, so that it delays no other extent.
type unreadableExtent struct {
	segment.Range
	retryTime time.Duration
}

// noteUnreadableExtent keeps the list sorted: jobs take new extents in offset order.
func (m *Manager) noteUnreadableExtent(g *group.Group, offsets segment.Range) {
	if state := getState(g); offsets.Start >= state.getUnreadableEnd() {
		state.unreadable = append(state.unreadable, unreadableExtent{offsets, m.Now() + failureDelay})
	}
}

func (s *groupState) getUnreadableEnd() int64 {
	if len(s.unreadable) == 0 {
		return 0
	}
	return s.unreadable[len(s.unreadable)-1].End
}

// findDueExtent returns an unreadable extent to try again, or nil.
func (m *Manager) findDueExtent(g *group.Group) *unreadableExtent {
	for index := range getState(g).unreadable {
		if extent := &getState(g).unreadable[index]; m.Now() >= extent.retryTime {
			return extent
		}
	}
	return nil
}

// forgetReplacedExtents drops those that a job, compaction, retention or a repair has removed.
func forgetReplacedExtents(g *group.Group, store *segment.Store) {
	state := getState(g)
	state.unreadable = slices.DeleteFunc(state.unreadable, func(extent unreadableExtent) bool {
		return store.GetReferences(extent.Range).RawBytes == 0
	})
}

// getNextReferences returns those after the replica's last unreadable extent.
func (m *Manager) getNextReferences(g *group.Group) *segment.References {
	store, start := m.Stores.GetStore(g), getState(g).getUnreadableEnd()
	if start == 0 {
		return &store.GetCoverage().References
	}
	return new(store.GetReferences(segment.Range{Start: start, End: math.MaxInt64}))
}

package scrub

import (
	"slices"
	"time"

	"pacelog/internal/ids"
	"pacelog/internal/node/group"
	"pacelog/internal/node/stores"
	"pacelog/internal/storage/iosched"
	"pacelog/internal/storage/segment"
)

const readErrorLogInterval = time.Minute

// recheckFailedReads scrubs, ahead of the sweep, each range whose read has returned an I/O error.
func (s *Scrubber) recheckFailedReads() {
	for _, g := range s.Groups.ListGroups() {
		if store := s.Stores.GetStore(g); store != nil && !getState(g).isRechecking && store.GetReadError() != nil {
			s.recheckStore(g, store)
		}
	}
}

func (s *Scrubber) recheckStore(g *group.Group, store *segment.Store) {
	state := getState(g)
	if s.Now() >= state.nextReadErrorLogTime {
		state.nextReadErrorLogTime = s.Now() + readErrorLogInterval
		s.Logger.Error("could not read a segment", "group", g.ID, "error", store.GetReadError())
	}
	// Dropping the range early helps only if another replica can supply it.
	if !slices.ContainsFunc(s.Routes.GetGroupView(g.ID).InStep, func(id ids.Node) bool { return id != s.Config.ID }) {
		store.ClearReadError()
		return
	}
	state.isRechecking = true
	s.Stores.RunStoreJob(g, iosched.ColdRead, stores.StepBytes, (*segment.Store).RecheckStep, func(error) {
		state.isRechecking = false // the store keeps the error, and reports damage in its coverage
	})
}

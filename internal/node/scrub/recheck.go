package scrub

import (
	"slices"
	"time"

	"pacelog/internal/leadership"
	"pacelog/internal/node/group"
	"pacelog/internal/node/stores"
	"pacelog/internal/storage/iosched"
	"pacelog/internal/storage/segment"
)

const (
	readErrorLogInterval   = time.Minute
	suspendedRetryInterval = 5 * time.Second
	reloadInterval         = time.Second
	maxReadErrorInterval   = time.Minute
	// hungRetryDelay follows a follower's suspension of a range for a hung read, and each progress of its backfill.
	hungRetryDelay = 20 * time.Second
)

// recheckFailedReads scrubs, ahead of the sweep, each range whose read has returned an I/O error.
func (s *Scrubber) recheckFailedReads() {
	for _, g := range s.Groups.ListActiveGroups() {
		if store := s.Stores.GetStore(g); store != nil && !getState(g).isRechecking && store.GetReadError() != nil {
			s.recheckStore(g, store)
		}
		s.retrySuspendedRange(g)
		s.reloadFile(g)
	}
}

// reloadFile ends a gap that a passing fault has caused while the store was opened.
func (s *Scrubber) reloadFile(g *group.Group) {
	state := getState(g)
	if !g.GetCoverage().HasReloadableFiles || len(g.GetGaps()) == 0 || state.isReloading || s.Now() < state.reloadTime || !s.Stores.HasOpenStore(g) {
		return
	}
	state.isReloading = true
	previous := g.GetCoverage().Durable
	s.Stores.RunStoreJob(g, iosched.ColdRead, stores.StepBytes, (*segment.Store).ReloadFile, func(error) {
		if state.isReloading = false; slices.Equal(previous, g.GetCoverage().Durable) {
			state.reloadTime = s.Now() + reloadInterval
		}
	})
}

// retrySuspendedRange ends a gap whose I/O error has passed before any replica could supply the range.
func (s *Scrubber) retrySuspendedRange(g *group.Group) {
	state := getState(g)
	// The retry reads only the start of the range, so it would end a slow backfill before the page that hangs.
	hungOffsetCount := countHungOffsets(g)
	isBackfillStarting := hungOffsetCount > 0 && state.hungOffsetCount == 0 && g.LedTerm == 0
	if isBackfillStarting || 0 < hungOffsetCount && hungOffsetCount < state.hungOffsetCount {
		state.suspendedRetryTime = s.Now() + hungRetryDelay
	}
	state.hungOffsetCount = hungOffsetCount
	wasSuspended := state.isSuspended
	if state.isSuspended = g.GetCoverage().HasSuspendedRanges; !state.isSuspended {
		state.suspendedRetryTime = 0
	} else if !wasSuspended {
		state.suspendedRetryTime = max(state.suspendedRetryTime, s.Now()+suspendedRetryInterval)
	} else if s.Now() >= state.suspendedRetryTime && !state.isRechecking {
		state.isRechecking, state.suspendedRetryTime = true, s.Now()+suspendedRetryInterval
		s.Stores.RunStoreJob(g, iosched.ColdRead, stores.StepBytes, (*segment.Store).RetrySuspendedRange, func(err error) {
			if state.isRechecking = false; err == nil {
				state.suspendedRetryTime, state.hungOffsetCount = 0, countHungOffsets(g)
			}
		})
	}
}

// countHungOffsets returns the number of offsets that a hung read has suspended and backfill has not yet written.
func countHungOffsets(g *group.Group) (offsetCount int64) {
	for _, hung := range g.GetCoverage().HungRanges {
		for _, missing := range hung.Subtract(hung.Subtract(g.GetGaps())) {
			offsetCount += missing.End - missing.Start
		}
	}
	return offsetCount
}

func (s *Scrubber) recheckStore(g *group.Group, store *segment.Store) {
	state := getState(g)
	if s.Now()-state.lastReadErrorTime > maxReadErrorInterval || state.lastReadErrorTime == 0 {
		state.firstReadErrorTime = s.Now()
	}
	state.lastReadErrorTime = s.Now()
	if s.Now() >= state.nextReadErrorLogTime {
		state.nextReadErrorLogTime = s.Now() + readErrorLogInterval
		s.Logger.Error("could not read a segment", "group", g.ID, "error", store.GetReadError())
	}
	// Dropping the range early helps only if another replica can supply it.
	if !s.Stores.HasOtherReplicaInStep(g) {
		store.ClearReadError()
		return
	}
	state.isRechecking = true
	store.SetRepairSource(true)
	store.SetErrorIsLasting(s.Now()-state.firstReadErrorTime >= stores.MinStoreErrorDuration)
	s.Stores.RunStoreJob(g, iosched.ColdRead, stores.StepBytes, (*segment.Store).RecheckStep, func(err error) {
		store.SetErrorIsLasting(false)
		state.isRechecking = false // the store keeps the error, and reports damage in its coverage
		// An error that outlasts the recheck is one of the disk. That moves leaders, and their successors may have it too.
		if store.GetReadError() == nil && g.IsEstablishedLeader() && g.GetLeaderAge() >= leadership.MinLeaderAge {
			s.Stores.NoteStoreError(g, "read", err)
		}
	})
}

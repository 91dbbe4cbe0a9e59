package stores

import (
	"cmp"
	"errors"
	"path"
	"slices"
	"time"

	"pacelog/internal/ids"
	"pacelog/internal/node/datadir"
	"pacelog/internal/node/group"
	"pacelog/internal/storage/iosched"
	"pacelog/internal/storage/segment"
	"pacelog/internal/storage/vfs"
)

// StepBytes is the I/O of one step of compaction or scrubbing.
const StepBytes = 256 << 10

// StoreRetryDelay follows a failed open, write or sync.
const StoreRetryDelay = 500 * time.Millisecond

// After maxOpenFailureCount attempts, a store opens without the files that it cannot read.
const maxOpenFailureCount = 8

// HasOtherReplicaInStep reports that another node could supply a range that this replica gives up.
func (s *Manager) HasOtherReplicaInStep(g *group.Group) bool {
	return slices.ContainsFunc(s.Routes.GetGroupView(g.ID).InStep, func(id ids.Node) bool { return id != s.Config.ID })
}

func (s *Manager) GetStoreDirectory(g *group.Group) string {
	return path.Join(s.Directory.GetStoresDirectory(), datadir.FormatStoreName(g.ID, g.StoreID))
}

// OpenStore opens the segments in the background: a replica counts for quorum without them.
func (s *Manager) OpenStore(g *group.Group) { s.openStore(g, false) }

func (s *Manager) openStore(g *group.Group, isErrorLasting bool) {
	state := getState(g)
	if g.IsClosed || state.store != nil || state.isStoreOpening {
		return
	}
	state.isStoreOpening = true
	s.openStoreCount++
	directory := s.GetStoreDirectory(g)
	options := s.Limits.Segments
	options.SkipsUnreadableManifest = state.openFailureCount >= maxOpenFailureCount
	options.SkipsUnreadableFiles = options.SkipsUnreadableManifest && s.HasOtherReplicaInStep(g)
	options.IsErrorLasting = isErrorLasting
	options.ProbePath = path.Join(path.Dir(s.Directory.GetStoresDirectory()), datadir.IdentityFileName)
	var store *segment.Store
	var fileCounts []int
	var err error
	s.GetScheduler(g, iosched.Flush).SubmitJob(iosched.Job{Class: iosched.Flush, EstimatedBytes: 4 *
		vfs.Alignment, Run: func() (usage vfs.Usage) {
		if fileCounts, err = s.countDataFiles(directory); err == nil {
			store, usage, err = segment.Open(s.newStoreFS(&state.choice), directory, options)
		}
		return usage
	}, Done: func() {
		state.isStoreOpening = false
		if err != nil {
			s.openStoreCount--
			state.openFailureCount++
			if state.firstMediaErrorTime = cmp.Or(state.firstMediaErrorTime, s.Now()); !vfs.IsMediaError(err) {
				state.firstMediaErrorTime = 0
			}
			s.NoteStoreError(g, "open", err)
			s.Loop.After(StoreRetryDelay, func() { s.retryOpen(g) })
			s.Events.FinishStop()
		} else if state.store = store; !g.IsClosed {
			s.chooseDisk(g, fileCounts)
			dropStaleBatches(g, store.GetCoverage())
			s.RefreshFromStore(g)
			g.TrimRecent(g.GetCoverage().CompactedThrough) // memory is never compacted
			s.Events.HandleStoreOpen(g)
		}
		s.CloseUnusedStore(g)
	}})
}

// dropStaleBatches removes the replayed batches that may hold a key whose tombstone is purged, so that they are neither
// served nor flushed. Where the store has lost their range, it becomes a gap.
func dropStaleBatches(g *group.Group, coverage *segment.Coverage) {
	staleEnd := max(g.GetState().PurgePoint, coverage.MaxProgress.PurgedPoint)
	if len(g.GetMembership().Members) > 1 {
		// The others may have purged as far as this replica had compacted.
		staleEnd = max(staleEnd, coverage.MaxProgress.CleanPoint)
	}
	g.DropSyncedBatches(staleEnd)
}

// AcquireStore returns the store, which stays open until the matching ReleaseStore.
func (s *Manager) AcquireStore(g *group.Group) *segment.Store {
	state := getState(g)
	state.storeUseCount++
	g.Activate()
	return state.store
}

// ReleaseStore also updates the gaps of an open replica.
func (s *Manager) ReleaseStore(g *group.Group) {
	getState(g).storeUseCount--
	g.Activate()
	if g.IsClosed {
		s.CloseUnusedStore(g)
	} else {
		s.RefreshFromStore(g)
	}
}

func (s *Manager) CloseUnusedStore(g *group.Group) {
	state := getState(g)
	if !g.IsClosed || state.storeUseCount > 0 || state.isStoreOpening {
		return
	}
	if store := state.store; store != nil {
		state.store = nil
		s.removeFromDisk(g)
		state.storeUseCount++
		// Whatever was not synced is still in the WAL or is a gap, so a failed close loses nothing.
		s.Loop.Go(func() { _ = store.Close() }, func() {
			s.openStoreCount--
			s.ReleaseStore(g)
			s.Events.FinishStop()
		})
	} else if state.isStoreRemoved {
		state.isStoreRemoved = false
		s.closingStoreCount--
		s.DeleteTree(s.GetStoreDirectory(g))
	}
}

// RunStoreJob runs one paced operation on the open store, and then done, also if the replica was closed.
func (s *Manager) RunStoreJob(
	g *group.Group, class iosched.Class, estimatedBytes int, run func(*segment.Store) (vfs.Usage, error), done func(error),
) {
	s.GetScheduler(g, class).SubmitJob(s.NewStoreJob(g, class, estimatedBytes, run, done))
}

// NewStoreJob returns the job of RunStoreJob, which the caller must start.
func (s *Manager) NewStoreJob(
	g *group.Group, class iosched.Class, estimatedBytes int, run func(*segment.Store) (vfs.Usage, error), done func(error),
) iosched.Job {
	store := s.AcquireStore(g)
	var err error
	return iosched.Job{Class: class, EstimatedBytes: estimatedBytes, Run: func() (usage vfs.Usage) {
		usage, err = run(store)
		return usage
	}, Done: func() {
		if !g.IsClosed {
			s.RefreshFromStore(g)
		}
		done(err)
		s.ReleaseStore(g)
	}}
}

// SuspendHungRead turns the files of a ReadStored that does not return into a gap, and reports whether it did. That
// requires a disk that otherwise works, and another replica that can supply them.
func (s *Manager) SuspendHungRead(g *group.Group, requested segment.Range, maxBytes int) bool {
	if g.IsClosed || !s.GetScheduler(g, iosched.ColdRead).HasHungRead() || !s.HasOtherReplicaInStep(g) {
		return false
	}
	getState(g).store.SuspendFiles(requested, maxBytes)
	s.RefreshFromStore(g)
	return true
}

// DeleteStore deletes the files of a closed replica once nothing uses them.
func (s *Manager) DeleteStore(g *group.Group) {
	if state := getState(g); !state.isStoreRemoved {
		state.isStoreRemoved = true
		s.closingStoreCount++
	}
	s.CloseUnusedStore(g)
}

// HasOpenStore reports whether GetStore would return one.
func (s *Manager) HasOpenStore(g *group.Group) bool { return getState(g).store != nil }

// IsStoreInUse reports a job, or a close, in progress.
func (s *Manager) IsStoreInUse(g *group.Group) bool { return getState(g).storeUseCount > 0 }

// SwapStore lends a store that the caller opens and closes to a quarantined replica, and returns the previous one.
func (s *Manager) SwapStore(g *group.Group, store *segment.Store) (previous *segment.Store) {
	state := getState(g)
	previous, state.store = state.store, store
	return previous
}

// DeferStoreOpen makes OpenStore do nothing until ResumeStoreOpen.
func (s *Manager) DeferStoreOpen(g *group.Group) { getState(g).isStoreOpening = true }

func (s *Manager) ResumeStoreOpen(g *group.Group) {
	getState(g).isStoreOpening = false
	s.OpenStore(g)
}

// RefreshFromStore updates the replica's gaps from its store.
func (s *Manager) RefreshFromStore(g *group.Group) {
	state := getState(g)
	if state.store == nil {
		g.RefreshGaps(nil)
		return
	}
	coverage := state.store.GetCoverage()
	if coverage != g.GetCoverage() {
		g.Activate()
	}
	hadGap, hadSuspendedRanges := len(g.GetGaps()) > 0, g.GetCoverage().HasSuspendedRanges
	g.RefreshGaps(coverage)
	if coverage.HasSkippedFiles && g.IsInStep() {
		state.store.ReleaseSkippedFiles()
		state.hasObsoleteSegments = true
	}
	if coverage.HasReloadableFiles && state.store.SetUnsuppliedEnd(s.getUnsuppliedEnd(g)) {
		state.hasObsoleteSegments = true
	}
	state.hasObsoleteSegments = state.hasObsoleteSegments || hadSuspendedRanges && !coverage.HasSuspendedRanges
	if coverage.DamageCount != state.damageCount {
		s.Logger.Error("dropped a damaged range of segments; it will be fetched from another replica", "group", g.ID,
			"file", coverage.LastDamage.Path, "offsets", coverage.LastDamage.Range, "gaps", g.GetGaps())
		s.Counters.DamagedRangeCount += coverage.DamageCount - state.damageCount
		state.damageCount, state.deletedThrough = coverage.DamageCount, -1
	}
	// A gap can appear outside this function, or before the store is open.
	hasGap, wasReported := len(g.GetGaps()) > 0, hadGap && state.isGapReported
	state.isGapReported = hasGap
	if hasGap && !wasReported {
		s.Events.HandleFirstGap(g)
	} else if hadGap && !hasGap {
		s.Events.HandleGapsFilled(g)
	}
}

// getUnsuppliedEnd returns the end of the last gap, or 0 if there is none or another replica can fill it.
func (s *Manager) getUnsuppliedEnd(g *group.Group) int64 {
	if gaps := g.GetGaps(); len(gaps) > 0 && !s.HasOtherReplicaInStep(g) {
		return gaps[len(gaps)-1].End
	}
	return 0
}

// NoteStoreError ignores damage, which is no failure of the disk: it only opens a gap.
func (s *Manager) NoteStoreError(g *group.Group, operation string, err error) {
	if err != nil && !errors.Is(err, vfs.ErrDamaged) && !g.IsClosed {
		s.Disk.RecordStoreError(g.ID, operation, err)
		getState(g).hasObsoleteSegments = true // the operation may have failed to remove its new file too
		g.Activate()
	}
}

package recovery

import (
	"errors"
	"io/fs"
	"maps"
	"path"
	"slices"
	"time"

	"pacelog/internal/ids"
	"pacelog/internal/node/datadir"
	"pacelog/internal/node/group"
	"pacelog/internal/node/nodeerr"
	"pacelog/internal/node/walwriter"
	"pacelog/internal/raft"
	"pacelog/internal/storage/segment"
	"pacelog/internal/storage/wal"
)

// A majority of a recovered group does not replace a quarantined copy from before that recovery. Such a copy is compared
// with the recovered log before its deletion, and displaced if it has other records.

// A read error postpones the comparison. Only unreadable pages that have outlasted maxReadRetryCount retries on a working
// disk count as damage. All other pages are then compared, so that the quarantine does not stay for good.
const (
	readRetryInterval = 30 * time.Second
	maxReadRetryCount = 20
)

// recoveryPosition dates a copy relative to the recoveries of its group, those that only give up a gap included.
type recoveryPosition struct {
	generation uint64
	membership raft.Membership
}

func getCopyPosition(g *group.Group) recoveryPosition {
	return recoveryPosition{raft.GetGeneration(g.GetLastTerm()), *g.GetCommittedMembership()}
}

func (p recoveryPosition) isBefore(other recoveryPosition) bool {
	return p.generation < other.generation || other.membership.MayHaveAbandonedSince(&p.membership)
}

// scheduleReadRetry reports whether the result of a read must be ignored. The arguments are from classifyReadError.
func (s *Service) scheduleReadRetry(scope ReadErrorScope, err error) bool {
	isSkippable := scope == ScopeSectors && !errors.As(err, new(unopenedStoreError))
	if err == nil || isSkippable && s.readRetryCount >= maxReadRetryCount {
		return false
	}
	if s.Now() >= s.readRetryTime {
		s.Logger.Warn("could not read quarantined data before its deletion; will retry", "error", err)
		if s.readRetryTime = s.Now() + readRetryInterval; isSkippable {
			s.readRetryCount++
		}
	}
	return true
}

// excludeUncompared removes the recovered groups from isHeld whose quarantined copies have not been compared yet, and
// queues their comparison.
func (s *Service) excludeUncompared(groupIDs []ids.Group, isHeld map[ids.Group]bool) {
	for _, id := range groupIDs {
		if !isHeld[id] || !s.comparedGenerations[id].isBefore(s.getAnnouncedPosition(id)) {
			continue
		}
		if position, isInWAL := s.walGenerations[id]; s.walGenerations != nil && (!isInWAL || !position.isBefore(s.getAnnouncedPosition(id))) {
			continue
		}
		if isHeld[id] = false; s.Now() < s.readRetryTime {
			continue
		}
		if s.walGenerations == nil {
			s.loadWALGenerations()
		} else if !slices.Contains(s.comparisonQueue, id) {
			if s.comparisonQueue = append(s.comparisonQueue, id); len(s.comparisonQueue) == 1 {
				s.compareNextGroup()
			}
		}
	}
}

// loadWALGenerations reads each quarantined WAL once, so that only the copies from before a recovery need a replay.
func (s *Service) loadWALGenerations() {
	if s.isLoadingGenerations {
		return
	}
	s.isLoadingGenerations = true
	current, oldest := s.Directory.GetIdentity(), map[ids.Group]recoveryPosition{}
	var err, readErr error
	var scope ReadErrorScope
	s.Loop.Go(func() {
		var directories []string
		directories, err = s.Directory.ListQuarantined(current)
		for _, directory := range directories {
			generations, walErr := s.readWALGenerations(directory)
			readErr = errors.Join(readErr, walErr, s.addStoreGenerations(directory, generations))
			for _, id := range slices.Sorted(maps.Keys(generations)) {
				if other, isKnown := oldest[id]; !isKnown || generations[id].isBefore(other) {
					oldest[id] = generations[id]
				}
			}
		}
		scope, readErr = s.classifyReadError(readErr, current)
	}, func() {
		// TickQuarantine reports a failed listing, and repeats the call.
		if s.isLoadingGenerations = false; err == nil && !s.scheduleReadRetry(scope, readErr) {
			s.walGenerations = oldest
		}
	})
}

// readWALGenerations returns the position of each group's last base, or zero if the WAL has only its entries. It blocks.
func (s *Service) readWALGenerations(directory string) (map[ids.Group]recoveryPosition, error) {
	generations, replicaIDs := map[ids.Group]recoveryPosition{}, map[ids.Group]raft.ReplicaID{}
	var decoder walwriter.Decoder
	err := wal.SalvagePayloads(s.FS, path.Join(directory, datadir.WALDirectoryName), func(sequence uint64, payload []byte) error {
		return decoder.VisitRecords(sequence, payload, func(record walwriter.Record) error {
			switch id := ids.Group(record.ID); record.Kind {
			case walwriter.RecordTombstone:
				if replicaIDs[id] <= raft.ReplicaID(record.Body.GetUint()) {
					delete(generations, id)
				}
			case walwriter.RecordRaft:
				if _, isKnown := generations[id]; !isKnown {
					generations[id] = recoveryPosition{}
				}
			case walwriter.RecordBase, walwriter.RecordSyncBase:
				if g, err := s.Groups.DecodeGroup(record); err == nil {
					replicaIDs[id] = g.GetSelf().ID
					generations[id] = recoveryPosition{raft.GetGeneration(max(g.GetTerm(), g.GetLastTerm())), *g.GetCommittedMembership()}
				}
			}
			return nil
		})
	})
	if datadir.IsMissingOrDamaged(err) {
		err = nil
	}
	return generations, err
}

// addStoreGenerations dates each store of which the WAL has no record by its last batch. It blocks.
func (s *Service) addStoreGenerations(directory string, generations map[ids.Group]recoveryPosition) error {
	names, err := s.Directory.ListStores(directory)
	for _, name := range names {
		id, _, isStore := datadir.ParseStoreName(name)
		if _, isInWAL := generations[id]; isStore && !isInWAL {
			// After an error the term is too low, so the store is compared, which repeats the read.
			term, _ := s.readStoredTerm(path.Join(directory, datadir.StoresName, name))
			generations[id] = recoveryPosition{generation: raft.GetGeneration(term)}
		}
	}
	return err
}

// readStoredTerm returns the term of the last batch of the store in directory, or 0 if none is readable. It blocks.
func (s *Service) readStoredTerm(directory string) (uint64, error) {
	store, _, err := segment.Open(s.FS, directory, s.Limits.Segments)
	if err != nil {
		return 0, err
	}
	defer func() { _ = store.Close() }() // nothing was written
	return readLastTerm(store)
}

func (s *Service) getAnnouncedPosition(id ids.Group) recoveryPosition {
	position := recoveryPosition{generation: raft.GetGeneration(s.Routes.GetGroupView(id).Term)}
	if route := s.Routes.FindRoute(id); route != nil {
		position.membership = *route.Membership
	}
	return position
}

// loadComparedCopies is loadCopies, followed by classifyReadError.
func (s *Service) loadComparedCopies(id ids.Group, done func([]quarantinedReplica, ReadErrorScope, error)) {
	s.loadCopies(id, s.Directory.ListQuarantined, false, func(found []quarantinedReplica, err error) {
		var scope ReadErrorScope
		current := s.Directory.GetIdentity()
		s.Loop.Go(func() { scope, err = s.classifyReadError(err, current) }, func() { done(found, scope, err) })
	})
}

// compareNextGroup runs for one group at a time, because it replays the quarantined WAL.
func (s *Service) compareNextGroup() {
	id := s.comparisonQueue[0]
	announced := s.getAnnouncedPosition(id)
	finish := func() {
		if s.comparisonQueue = s.comparisonQueue[1:]; len(s.comparisonQueue) > 0 && !s.IsStopped() {
			s.compareNextGroup()
		}
	}
	s.loadComparedCopies(id, func(found []quarantinedReplica, scope ReadErrorScope, readErr error) {
		if s.scheduleReadRetry(scope, readErr) {
			if scope == ScopeNode {
				s.comparisonQueue = s.comparisonQueue[:1] // the other groups would fail too
			}
			finish()
			return
		}
		current, placement := s.Groups.FindGroup(id), s.Metadata.GetCatalog().Groups[id]
		if current != nil && raft.GetGeneration(current.GetTermAt(current.GetCommitIndex())) < announced.generation {
			current = nil
		}
		index := slices.IndexFunc(found, func(old quarantinedReplica) bool {
			return getCopyPosition(old.group).isBefore(announced) && !slices.Contains(s.movedStores, old.directory) &&
				len(listOtherRanges(old.group, current)) > 0
		})
		switch {
		case index < 0:
			s.exportUnproven(id, found, func(err error) {
				if err != nil {
					s.Logger.Error("could not export the unproven records of a quarantined replica; will retry", "group", id, "error", err)
				} else {
					s.comparedGenerations[id] = announced
				}
				finish()
			})
		case current == nil && placement != nil && slices.Contains(placement.Voters, s.Config.ID):
			finish() // its checkpoint will allow a comparison
		default:
			var copied quarantinedRanges
			if current != nil {
				copied = listOtherRanges(found[index].group, current)
			}
			s.displaceQuarantined(found[index], copied, func(err error) {
				if err != nil {
					s.Logger.Error("could not save a quarantined replica that a recovery has replaced; will retry", "group", id, "error", err)
				}
				finish()
			})
		}
	})
}

// quarantinedRanges are the offsets to copy from a quarantined store that stays, so that the new replica can reuse it.
type quarantinedRanges []segment.Range

func (q *quarantinedRanges) overlapsRange(part segment.Range) bool {
	return q != nil && slices.ContainsFunc(*q, func(r segment.Range) bool { return r.Start < part.End && part.Start < r.End })
}

// listOtherRanges returns the offsets of old that the recovered replica, which may be nil, does not replace.
func listOtherRanges(old, recovered *group.Group) []segment.Range {
	history := old.GetWholeHistory()
	held := segment.Range{Start: old.GetState().LogStart, End: history.EndOffset}.Subtract(old.GetGaps())
	// A gap that was given up before version.Cluster4 is not listed as lost.
	if recovered == nil || len(recovered.GetState().ListLostRanges()) == 0 &&
		recovered.GetCommittedMembership().MayHaveAbandonedSince(old.GetCommittedMembership()) {
		return held
	}
	recoveredHistory := recovered.GetWholeHistory()
	shared := []segment.Range{{End: min(recoveredHistory.FindSharedEnd(&history, history.EndOffset), recoveredHistory.EndOffset)}}
	for _, lost := range recovered.GetState().ListLostRanges() {
		shared = segment.SubtractRanges(shared, []segment.Range{lost})
	}
	return segment.SubtractRanges(held, shared)
}

// displaceQuarantined saves the copied ranges of old, or moves its whole store if there are none.
func (s *Service) displaceQuarantined(old quarantinedReplica, copied quarantinedRanges, done func(error)) {
	id, name := old.group.ID, path.Base(old.directory)
	if s.IsRecovering(id) || s.IsStopped() {
		done(nodeerr.ErrUnavailable)
		return
	}
	s.recoveringGroups = append(s.recoveringGroups, id)
	directory, batches := path.Join(s.getDisplacedDirectory(), name), listUnsyncedBatches(old.group)
	var err error
	s.Loop.Go(func() { err = s.saveQuarantinedStore(old.directory, copied, batches, directory) }, func() {
		s.recoveringGroups = slices.DeleteFunc(s.recoveringGroups, func(other ids.Group) bool { return other == id })
		if err == nil {
			s.Logger.Warn("keeping a replica that a recovery has replaced", "group", id, "directory", directory)
			s.movedStores = append(s.movedStores, old.directory)
			s.addDisplacedPath(directory)
		}
		done(err)
	})
}

// saveQuarantinedStore blocks. It creates destination last, which tells a repetition that the rest is durable.
func (s *Service) saveQuarantinedStore(source string, copied quarantinedRanges, batches []segment.Batch, directory string) error {
	destination := path.Join(directory, datadir.DisplacedSegmentsName)
	if _, err := s.FS.List(destination); errors.Is(err, fs.ErrNotExist) {
		store, _, err := segment.Open(s.FS, source, s.Limits.Segments)
		if err != nil {
			return err
		}
		_, err = s.saveRecentRecords(store, batches, directory, &copied)
		// A replica that never wrote a segment has no directory.
		if err = errors.Join(err, store.Close(), s.FS.MakeDirectory(source)); err != nil {
			return err
		}
		if len(copied) > 0 {
			err = s.FS.MakeDirectory(destination)
		} else {
			err = s.FS.Rename(source, destination)
		}
		if err != nil {
			return err
		}
	} else if err != nil {
		return err
	}
	return errors.Join(s.FS.SyncDirectory(directory), s.FS.SyncDirectory(path.Dir(source)))
}

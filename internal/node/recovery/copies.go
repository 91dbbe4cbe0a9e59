package recovery

import (
	"errors"
	"fmt"
	"maps"
	"path"
	"slices"

	"pacelog/internal/ids"
	"pacelog/internal/node/datadir"
	"pacelog/internal/node/group"
	"pacelog/internal/node/rollback"
	"pacelog/internal/node/status"
	"pacelog/internal/node/stores"
	"pacelog/internal/raft"
	"pacelog/internal/replica"
	"pacelog/internal/storage/segment"
)

// CopyReport describes a current or quarantined replica for the planning of a recovery.
type CopyReport struct {
	status.ReplicaReport
	StoreID uint64           `json:"store_id,string"`
	History *replica.History `json:"history"`
	// Membership has both sides of a joint membership, which Members merges.
	Membership *raft.Membership `json:"membership,omitempty"`
	// IsBlocked means that the replica has diverged, or belongs to a copied directory that is not confirmed.
	IsBlocked bool `json:"is_blocked"`
	// WALRanges is what the WAL files still hold of a quarantined replica, or of a current one that has gaps.
	WALRanges []segment.Range `json:"wal_ranges"`
	// HungRanges are gaps only until a read of them returns.
	HungRanges []segment.Range `json:"hung_ranges,omitempty"`
	// RecordedLogStart is the log start that the segments have stored. A quarantined copy may have lost it with its WAL.
	RecordedLogStart int64 `json:"recorded_log_start,omitempty"`
	// NamedSnapshotEnd is the offset below which the file of a quarantined replica has its named producers.
	NamedSnapshotEnd int64 `json:"named_snapshot_end,omitempty"`
	// IsUnordered marks a fenced copy from a history that the catalog has not ordered. It can only be read.
	IsUnordered bool `json:"is_unordered,omitempty"`
}

// CountHeldOffsets returns the number of offsets below the copy's end that are in none of its gaps.
func (r *CopyReport) CountHeldOffsets() int64 {
	offsetCount := r.History.EndOffset
	for _, gap := range r.Gaps {
		offsetCount -= gap.End - gap.Start
	}
	return offsetCount
}

// GroupCopies is what one node holds of a group.
type GroupCopies struct {
	Incarnation ids.Incarnation `json:"incarnation,string"`
	Current     []CopyReport    `json:"current"` // at most one
	Quarantined []CopyReport    `json:"quarantined"`
	Fenced      []CopyReport    `json:"fenced,omitempty"` // the most complete first
	KnownTerm   uint64          `json:"known_term"`       // the last that a leader announced
	// KnownLeader, unless nil, has announced that it leads, and answers this node's heartbeats.
	KnownLeader *ids.Node `json:"known_leader,omitempty"`
	// PlacedNodes are the group's voters according to this node's catalog.
	PlacedNodes []ids.Node `json:"placed_nodes,omitempty"`
	// HiddenMembers are disks of other nodes that may hold acknowledged appends, and probably still exist.
	HiddenMembers []rollback.HiddenMember `json:"hidden_members,omitempty"`
	// HasNewDisk means that the node was rebuilt recently, so its directory may be the bare mount point of its volume.
	HasNewDisk bool `json:"has_new_disk,omitempty"`
	// IsRecovering means that a recovery is running on the node. No copy is listed then.
	IsRecovering bool `json:"is_recovering"`
	// HasUnreadStore means that the segments of the current replica are not open yet, or failed to open.
	HasUnreadStore bool `json:"has_unread_store"`
	// ReadError, unless empty, is why the node may hold more than it lists.
	ReadError      string         `json:"read_error"`
	ReadErrorScope ReadErrorScope `json:"read_error_scope,omitempty"`
}

type quarantinedReplica struct {
	log              *replica.SalvagedLog
	group            *group.Group // nil until the salvage of log is finished
	namedSnapshotEnd int64
	directory        string // of its store
	walRanges        []segment.Range
	isUnordered      bool // see CopyReport
	// unreadableRanges are still in the store's files, but not in the coverage of group.
	unreadableRanges []segment.Range
}

func (r *quarantinedReplica) getUnreadableError() (err error) {
	for _, unreadable := range r.unreadableRanges {
		err = errors.Join(err, fmt.Errorf("offsets %d to %d are unreadable", unreadable.Start, unreadable.End-1))
	}
	return err
}

// unopenedStoreError means that a whole copy is omitted.
type unopenedStoreError struct{ error }

func (e unopenedStoreError) Unwrap() error { return e.error }

// directoryLister returns either the quarantined directories or the fenced ones. It blocks.
type directoryLister func(current datadir.Identity) ([]string, error)

// findCopies returns the replicas of a group in the listed directories by store ID, with their stores not yet read.
// After an error it returns what was readable. It blocks.
func (s *Service) findCopies(id ids.Group, list directoryLister, current datadir.Identity) (map[uint64]quarantinedReplica, error) {
	found := map[uint64]quarantinedReplica{}
	directories, err := list(current)
	for _, directory := range directories {
		logs, salvageErr := s.salvageLogs(directory, id)
		err = errors.Join(err, salvageErr)
		for _, log := range logs {
			// A recovery keeps the store, so the WALs of several incarnations can name it.
			if other := found[log.StoreID].log; other != nil && other.Replica.GetTerm() > log.Replica.GetTerm() {
				continue
			}
			found[log.StoreID] = quarantinedReplica{
				log: log, directory: path.Join(directory, datadir.StoresName, datadir.FormatStoreName(id, log.StoreID)),
			}
		}
	}
	if len(directories) > 0 {
		// An interrupted recovery has already moved its store.
		directories = append(directories, s.Directory.GetIncarnationDirectory(current.Incarnation))
	}
	isListed := map[uint64]bool{}
	for _, directory := range directories {
		names, listErr := s.Directory.ListStores(directory)
		err = errors.Join(err, listErr)
		for _, name := range names {
			if owner, storeID, isStore := datadir.ParseStoreName(name); isStore && owner == id {
				// A read by release 0.3.0 can leave an empty directory with the name of a quarantined store.
				if isListed[storeID] && s.isEmptyDirectory(path.Join(directory, datadir.StoresName, name)) {
					continue
				}
				isListed[storeID] = true
				log, storeDirectory := found[storeID].log, path.Join(directory, datadir.StoresName, name)
				if log == nil && path.Dir(found[0].directory) == path.Dir(storeDirectory) {
					term, termErr := s.readStoredTerm(storeDirectory)
					if err = errors.Join(err, termErr); found[0].log.MatchesStore(term) {
						log = found[0].log // the WAL has lost the store's ID
						delete(found, 0)
					}
				}
				if log == nil { // the segments are all that is left
					log = s.NewSalvage(id).StartLog()
				}
				log.StoreID = storeID
				found[storeID] = quarantinedReplica{log: log, directory: storeDirectory}
			}
		}
	}
	return found, err
}

// isEmptyDirectory returns false after an error. It blocks.
func (s *Service) isEmptyDirectory(directory string) bool {
	names, err := s.FS.List(directory)
	return err == nil && len(names) == 0
}

// loadCopies calls done with the listed replicas of a group, the most complete first, and the
// errors that may have hidden or shortened any. With excludesUnreadable, it reads the recorded unreadable ranges again:
// those that fail count as not held, and the others are forgotten.
func (s *Service) loadCopies(id ids.Group, list directoryLister, excludesUnreadable bool, done func([]quarantinedReplica, error)) {
	current := s.Directory.GetIdentity()
	var found map[uint64]quarantinedReplica
	var loaded []quarantinedReplica
	var readErr error
	s.Loop.Go(func() { found, readErr = s.findCopies(id, list, current) }, func() {
		if g := s.Groups.FindGroup(id); g != nil {
			delete(found, g.StoreID) // a store must not be opened twice
		}
		s.Loop.Go(func() {
			for _, storeID := range slices.Sorted(maps.Keys(found)) {
				candidate := found[storeID]
				store, _, err := segment.Open(s.FS, candidate.directory, s.Limits.Segments)
				if err != nil {
					readErr = errors.Join(readErr, unopenedStoreError{err})
					continue
				}
				lastTerm, err := readLastTerm(store) // first, so that the coverage ends with no damaged batch of a later term
				readErr = errors.Join(readErr, err)
				var storedEnd int64
				if written := store.GetCoverage().Written; len(written) > 0 {
					storedEnd = written[len(written)-1].End
				}
				if id == ids.MetadataGroup { // a catalog with a gap cannot be recovered
					candidate.log.TruncateAtGap(storedEnd)
				}
				candidate.group = finishSalvage(candidate.log, storedEnd, lastTerm)
				candidate.walRanges = slices.Clone(candidate.group.GetRecentRanges())
				// The recovered replica will drop these, because they may hold deleted keys. The plan must know the gap.
				candidate.group.DropSyncedBatches(max(candidate.group.GetState().PurgePoint, store.GetCoverage().MaxProgress.PurgedPoint))
				candidate.group.RefreshGaps(store.GetCoverage())
				candidate.group.AdoptQuarantinedStore(lastTerm)
				if id == ids.MetadataGroup { // the plan must see the gap, and choose another catalog
					candidate.group.ExtendToCompactionPoint()
				}
				snapshot, err := stores.ReadNamedSnapshot(s.FS, candidate.directory)
				candidate.namedSnapshotEnd, readErr = candidate.group.GetNamedSnapshotEnd(snapshot), errors.Join(readErr, err)
				// After the adoption, so that an unreadable last span is a gap, and its offsets are not assigned again.
				if recorded := s.unreadableRanges.getRanges(candidate.directory); excludesUnreadable && len(recorded) > 0 {
					store.SuspendIfUnreadable(recorded)
					candidate.unreadableRanges = store.ListSuspendedRanges()
					s.unreadableRanges.setRanges(candidate.directory, candidate.unreadableRanges)
				}
				candidate.group.RefreshGaps(store.GetCoverage())
				candidate.group.TrimRecent(candidate.group.GetState().NextOffset)
				_ = store.Close() // nothing was written
				loaded = append(loaded, candidate)
				if candidate.group.GetLogEnd().IsAfter(loaded[0].group.GetLogEnd()) {
					loaded[0], loaded[len(loaded)-1] = candidate, loaded[0]
				}
			}
		}, func() { done(loaded, readErr) })
	})
}

// listCatalogGapsAfterLogEnd returns the gaps that a recovery would add to the metadata group by extending its log to
// the compaction point. Compaction has removed the earlier values of their keys.
func listCatalogGapsAfterLogEnd(g *group.Group) []segment.Range {
	if g.ID != ids.MetadataGroup {
		return nil
	}
	extension := segment.Range{Start: g.GetWholeHistory().EndOffset, End: g.GetCoverage().GetCompactionPoint()}
	return extension.Subtract(g.GetCoverage().Written)
}

func (s *Service) buildCopyReport(g *group.Group) CopyReport {
	history, report := g.GetWholeHistory(), s.Status.BuildReplicaReport(g)
	report.Gaps = append(slices.Clip(report.Gaps), listCatalogGapsAfterLogEnd(g)...)
	return CopyReport{
		ReplicaReport: report, StoreID: g.StoreID, History: &history, Membership: g.GetMembership(),
		IsBlocked: s.Rollback.IsDiverged(g) || s.Rollback.IsUnconfirmedCopy(g), HungRanges: g.GetCoverage().HungRanges,
		RecordedLogStart: g.GetCoverage().RecordedLogStart,
	}
}

// GetGroupCopies describes this node's replicas of a group, reading the quarantined ones from disk.
func (s *Service) GetGroupCopies(id ids.Group, done func(*GroupCopies)) {
	s.Loop.Post(func() {
		copies := &GroupCopies{
			Incarnation: s.Directory.GetIncarnation(), KnownTerm: max(s.Routes.GetGroupView(id).Term, s.Replicas.GetMinTerm(id)),
			IsRecovering: slices.Contains(s.recoveringGroups, id), HiddenMembers: s.Rollback.ListHiddenMembers(id),
		}
		if leader := s.Routes.GetGroupView(id).Leader; leader != ids.NoNode {
			copies.KnownLeader = &leader
		}
		if placement := s.Metadata.GetCatalog().Groups[id]; placement != nil {
			copies.PlacedNodes = placement.Voters
			copies.KnownTerm = max(copies.KnownTerm, s.Metadata.GetCatalog().GetMinTerm(placement))
		}
		if registered := s.Metadata.GetCatalog().Nodes[s.Config.ID]; registered != nil {
			copies.HasNewDisk = registered.Incarnation != copies.Incarnation || registered.HasNewDisk(s.GetWallTime().UnixMilli())
		}
		if copies.IsRecovering {
			done(copies)
			return
		}
		s.loadCopies(id, s.Directory.ListQuarantined, true, func(found []quarantinedReplica, readErr error) {
			var gapsErr error
			buildReports := func(candidates []quarantinedReplica) (reports []CopyReport) {
				for _, candidate := range candidates {
					report := s.buildCopyReport(candidate.group)
					report.WALRanges, report.NamedSnapshotEnd, report.IsUnordered = candidate.walRanges, candidate.namedSnapshotEnd, candidate.isUnordered
					reports, gapsErr = append(reports, report), errors.Join(gapsErr, candidate.getUnreadableError())
				}
				return reports
			}
			copies.Quarantined = buildReports(found)
			finish := func() {
				s.loadFenced(id, func(fenced []quarantinedReplica, fencedErr error) {
					copies.Fenced = buildReports(fenced)
					current := s.Directory.GetIdentity()
					s.Loop.Go(func() {
						scope, err := s.classifyReadError(errors.Join(readErr, fencedErr), current)
						if err = errors.Join(err, gapsErr); err != nil {
							copies.ReadError, copies.ReadErrorScope = err.Error(), scope
						}
					}, func() { done(copies) })
				})
			}
			g := s.Groups.FindGroup(id)
			if g == nil {
				finish()
				return
			}
			copies.Current = []CopyReport{s.buildCopyReport(g)}
			copies.HasUnreadStore = !s.Stores.HasOpenStore(g)
			report, directory := &copies.Current[0], s.Directory.GetCurrentDirectory()
			s.Loop.Go(func() {
				if len(report.Gaps) == 0 {
					return
				}
				salvaged, err := s.salvageCurrentReplica(directory, id, report.StoreID)
				readErr = errors.Join(readErr, err)
				if salvaged != nil {
					report.WALRanges = salvaged.GetRecentRanges()
				}
			}, finish)
		})
	})
}

// GetUnplacedReplicas describes the replicas whose group the local catalog lacks. Of a quarantined or fenced one
// it gives only the group.
func (s *Service) GetUnplacedReplicas(done func([]CopyReport)) {
	s.Loop.Post(func() {
		var reports []CopyReport
		for _, g := range s.Groups.ListGroups() {
			if g.Placement == nil {
				reports = append(reports, s.buildCopyReport(g))
			}
		}
		var fenced []ids.Group
		for _, content := range s.listFencedContents() {
			fenced = append(fenced, content.groups...)
		}
		for _, id := range slices.Sorted(slices.Values(fenced)) {
			if s.Metadata.GetCatalog().Groups[id] == nil {
				reports = append(reports, CopyReport{ReplicaReport: status.ReplicaReport{Group: id}})
			}
		}
		current := s.Directory.GetIdentity()
		s.Loop.Go(func() {
			directories, err := s.Directory.ListQuarantined(current)
			for _, directory := range directories {
				names, listErr := s.Directory.ListStores(directory)
				err = errors.Join(err, listErr)
				for _, name := range names {
					if id, _, isStore := datadir.ParseStoreName(name); isStore &&
						s.Metadata.GetCatalog().Groups[id] == nil {
						reports = append(reports, CopyReport{ReplicaReport: status.ReplicaReport{Group: id}})
					}
				}
			}
			if err != nil {
				s.Logger.Error("could not list all quarantined replicas", "error", err)
			}
		}, func() { done(reports) })
	})
}

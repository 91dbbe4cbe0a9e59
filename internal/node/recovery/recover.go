package recovery

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"path"
	"slices"

	"pacelog/internal/ids"
	"pacelog/internal/node/group"
	"pacelog/internal/node/nodeerr"
	"pacelog/internal/node/producers"
	"pacelog/internal/raft"
	"pacelog/internal/replica"
	"pacelog/internal/storage/segment"
)

// Request asks a node to make its replica the group's only voter.
type Request struct {
	Group          ids.Group         `json:"group"`
	FromQuarantine bool              `json:"from_quarantine"` // use a quarantined replica
	StoreID        uint64            `json:"store_id,string"` // of that replica, or 0 for the most complete
	KnownTerm      uint64            `json:"known_term"`      // the group's highest term on any reachable node
	Fills          []Fill            `json:"fills"`           // for the replica's gaps
	Donors         []producers.Donor `json:"donors"`
	// Offers is what the other copies hold of the replica's log, in case its segments turn out to be damaged.
	Offers []Fill `json:"offers"`
	// MinOffsetCount is what the plan found in a quarantined replica. A read error must not reduce it.
	MinOffsetCount int64 `json:"min_offset_count"`
	// NamedSnapshotEnds has each CopyReport.NamedSnapshotEnd of the plan, by store ID. A read error must not reduce it either.
	NamedSnapshotEnds map[uint64]int64 `json:"named_snapshot_ends,omitempty"`
	// KeepsMembership limits the request to the current replica's gaps: it takes Fills, and gives up LostRanges.
	KeepsMembership bool            `json:"keeps_membership"`
	LostRanges      []segment.Range `json:"lost_ranges"`
	// AbandonsProducers, with KeepsMembership, gives up the evicted producers that no donor holds.
	AbandonsProducers bool `json:"abandons_producers"`
	// AbandonedNodes, with KeepsMembership, may hold LostRanges. Their replicas are replaced by empty ones.
	AbandonedNodes []ids.Node `json:"abandoned_nodes"`
	// FromFenced, with FromQuarantine, takes the replica from the fenced data instead.
	FromFenced bool `json:"from_fenced,omitempty"`
	// Participants are the nodes that the operator has confirmed for a recovery of the metadata group. It fences all
	// that are neither among them nor connected.
	Participants []ids.Node `json:"participants,omitempty"`
	// ResetCutoff, for the metadata group, becomes that of the datadir.Recovery.
	ResetCutoff string `json:"reset_cutoff,omitempty"`
	// CertificateStart does too, from version.Cluster6 on.
	CertificateStart int64 `json:"certificate_start,omitempty"`
	// StartsEmpty restarts a group of which no copy is left.
	StartsEmpty bool `json:"starts_empty,omitempty"`
	// KeptBatches are those of the replica's replica.History.UnprovenBatches that stay in the log.
	KeptBatches []segment.Range `json:"kept_batches,omitempty"`
	// Exporters save the batches that the recovered log lacks, before anything is given up.
	Exporters []Exporter `json:"exporters,omitempty"`
	// RequiresProducers refuses the recovery if no donor holds a missing producer file.
	RequiresProducers bool `json:"requires_producers,omitempty"`
	// RedundantCopies are deleted. Every other replica that the recovery displaces is kept for the operator.
	RedundantCopies []RedundantCopy `json:"redundant_copies,omitempty"`

	// fencedStores has the directory of a fenced source. No exporter reads fenced data.
	fencedStores []string
}

func (r *Request) hasOtherCopies() bool { return len(r.Donors)+len(r.Offers) > 0 }

// RecoverGroup carries out request. Whatever the chosen replica still lacks after the fills is lost. The other
// replicas are then discarded and rebuilt from it.
func (s *Service) RecoverGroup(request Request, done func(error)) {
	s.Loop.Post(func() {
		if slices.Contains(s.recoveringGroups, request.Group) {
			done(fmt.Errorf("node %d is already recovering group %d", s.Config.ID, request.Group))
			return
		}
		s.recoveringGroups = append(s.recoveringGroups, request.Group)
		finish := func(err error) {
			if err != nil { // the caller may have timed out
				s.Logger.Error("could not recover a group", "group", request.Group, "error", err)
			}
			s.recoveringGroups = slices.DeleteFunc(s.recoveringGroups, func(id ids.Group) bool {
				return id == request.Group
			})
			done(err)
		}
		switch g := s.Groups.FindGroup(request.Group); {
		case request.KnownTerm > maxKnownTerm && !request.KeepsMembership:
			finish(checkKnownTerm(request.Group, request.KnownTerm))
		case request.StartsEmpty:
			s.callExporters(request.Group, nil, nil, request.Exporters, func(err error) {
				if err != nil {
					finish(err)
				} else {
					s.recoverWithoutCopy(request, finish)
				}
			})
		case request.FromQuarantine:
			s.recoverQuarantined(request, finish)
		case g == nil || !s.Stores.HasOpenStore(g):
			finish(fmt.Errorf("node %d has no open replica of group %d", s.Config.ID, request.Group))
		case request.KeepsMembership:
			s.repairGaps(g, request, finish)
		default:
			s.prepareRecovery(g, &request, func(states []replica.SharedState, err error) {
				if err != nil {
					finish(err)
				} else {
					s.recoverGroup(g, states, request, finish)
				}
			})
		}
	})
}

// prepareRecovery completes the replica's records, which can take minutes, fetches the state that it lacks,
// checks that the recovery is still safe, and commits it.
func (s *Service) prepareRecovery(g *group.Group, request *Request, done func([]replica.SharedState, error)) {
	startTerm := s.Routes.GetGroupView(g.ID).Term
	checkSafety := func() (err error) {
		view, gaps := s.Routes.GetGroupView(g.ID), slices.Concat(g.GetGaps(), listCatalogGapsAfterLogEnd(g))
		switch {
		case g.IsClosed:
			err = nodeerr.ErrUnavailable
		// The plan has ruled out a leader up to KnownTerm, whose announcement may outlast it.
		case view.Leader != ids.NoNode && view.Term > request.KnownTerm && !s.isSoleVoter(view.Leader, g.ID):
			err = fmt.Errorf("node %d has become the leader of group %d, which needs no recovery", view.Leader, g.ID)
		case view.Term > startTerm:
			err = fmt.Errorf("group %d has elected a leader meanwhile, and may need no recovery", g.ID)
		case g.ID == ids.MetadataGroup && len(gaps) > 0:
			err = fmt.Errorf("the catalog on node %d lacks offsets %v, and recovering from it would delete the topics created there",
				s.Config.ID, gaps)
		}
		return err
	}
	finish := func(states []replica.SharedState, err error) {
		if err != nil {
			done(nil, err)
		} else {
			s.commitRecovery(request, g.GetHighestTerm(states), g.GetState().NextOffset, checkSafety, func(err error) { done(states, err) })
		}
	}
	checkGaps := func(states []replica.SharedState, err error) {
		if err = cmp.Or(err, s.checkProducerFiles(g, *request), s.checkHungRanges(g, g.GetGaps())); err != nil {
			finish(nil, err)
		} else {
			s.exportOmitted(g, request, func(err error) { finish(states, err) })
		}
	}
	s.completeRecords(g, *request, func(err error) {
		if err != nil {
			finish(nil, err)
		} else {
			s.collectLostState(g, request, func(states []replica.SharedState, err error) {
				if err != nil {
					finish(nil, err)
					return
				}
				s.collectProducers(g, request.Donors, states, checkGaps)
			})
		}
	})
}

// isSoleVoter reports whether leader is this node, and commits without any other.
func (s *Service) isSoleVoter(leader ids.Node, id ids.Group) bool {
	g := s.Groups.FindGroup(id)
	return leader == s.Config.ID && g != nil &&
		g.GetMembership().HasQuorum(func(member raft.Member) bool { return member.ID == g.GetSelf().ID })
}

func (s *Service) recoverWithoutCopy(request Request, done func(error)) {
	checkSafety := func() error {
		old := s.Groups.FindGroup(request.Group)
		if old != nil && old.GetLastIndex() > 0 || s.Routes.GetGroupView(request.Group).Term > request.KnownTerm {
			return fmt.Errorf("group %d has elected a leader meanwhile, and may need no recovery", request.Group)
		}
		return nil
	}
	s.commitRecovery(&request, 0, 0, checkSafety, func(err error) {
		if err != nil {
			done(err)
			return
		}
		source := s.newGroupWithoutBase(request.Group)
		source.AssignStore(s.Random.Uint64())
		source.RefreshGaps(&segment.Coverage{})
		s.recoverGroup(source, nil, request, done)
	})
}

func (s *Service) recoverQuarantined(request Request, done func(error)) {
	load := s.loadFenced
	if !request.FromFenced {
		load = func(id ids.Group, done func([]quarantinedReplica, error)) {
			s.loadCopies(id, s.Directory.ListQuarantined, true, done)
		}
	}
	load(request.Group, func(found []quarantinedReplica, readErr error) {
		index := slices.IndexFunc(found, func(candidate quarantinedReplica) bool {
			return !candidate.isUnordered && (request.StoreID == 0 || candidate.group.StoreID == request.StoreID)
		})
		if index < 0 {
			done(errors.Join(fmt.Errorf("node %d has no quarantined replica of group %d", s.Config.ID, request.Group),
				readErr))
			return
		}
		source := found[index]
		if report := s.buildCopyReport(source.group); report.CountHeldOffsets() < request.MinOffsetCount {
			done(errors.Join(fmt.Errorf("node %d can read %d of the %d offsets that the plan found in its copy; repeat the command",
				s.Config.ID, report.CountHeldOffsets(), request.MinOffsetCount), readErr, source.getUnreadableError()))
			return
		}
		if source.group.KeepUnproven(request.KeptBatches); request.FromFenced {
			request.fencedStores = []string{source.directory}
		}
		var store *segment.Store
		var err error
		s.Loop.Go(func() {
			if store, _, err = segment.Open(s.FS, source.directory, s.Limits.Segments); err == nil {
				store.SuspendIfUnreadable(source.unreadableRanges)
			}
		}, func() {
			if err != nil {
				done(err)
				return
			}
			s.Stores.SwapStore(source.group, store)
			s.Producers.StartProducerStore(source.group, source.directory)
			s.prepareRecovery(source.group, &request, func(states []replica.SharedState, err error) {
				s.locateReadError(source.group, request, err, func(err error) {
					s.adoptQuarantined(source, states, err, request, done)
				})
			})
		})
	})
}

// adoptQuarantined closes the store of source. Unless err is set, it moves the store out of the quarantine and
// recovers the group from it.
func (s *Service) adoptQuarantined(
	source quarantinedReplica, states []replica.SharedState, err error, request Request, done func(error),
) {
	store, destination := s.Stores.SwapStore(source.group, nil), s.Stores.GetStoreDirectory(source.group)
	var renamedPath string
	s.unreadableRanges.setRanges(source.directory, nil)
	if err != nil {
		s.unreadableRanges.setRanges(source.directory, store.ListSuspendedRanges())
	}
	s.Loop.Go(func() {
		if err == nil { // each suspended range is a confirmed loss, or in the quarantined WAL
			err = store.DropSuspendedRanges()
		}
		if err == nil { // their generation can be from a recovery that is lost with the WAL, and equal the next one
			err = store.RemoveLogEndAges()
		}
		if err = errors.Join(err, store.Close()); err != nil {
			return
		}
		if renamedPath, err = s.releaseDisplacedName(path.Base(destination)); err != nil {
			return
		}
		if source.directory != destination {
			_ = s.FS.Remove(destination) // only an empty directory, which findQuarantined skips and Rename would refuse
			err = s.FS.Rename(source.directory, destination)
		}
		// A replica that never wrote a segment has no directory.
		if errors.Is(err, fs.ErrNotExist) && len(store.GetCoverage().Written) == 0 {
			err = nil
		}
		err = errors.Join(err, s.FS.SyncDirectory(path.Dir(destination)),
			s.FS.SyncDirectory(path.Dir(source.directory)))
	}, func() {
		if renamedPath != "" {
			s.Logger.Warn("renamed the displaced copy of a recovery's source", "group", source.group.ID, "directory", renamedPath)
			s.addDisplacedPath(renamedPath)
			s.movedStores = slices.DeleteFunc(s.movedStores, func(moved string) bool { return moved == source.directory })
		}
		if err != nil {
			done(err)
		} else {
			s.recoverGroup(source.group, states, request, done)
		}
	})
}

// recoverGroup replaces the local replica by a new one that starts from source's log and segments.
func (s *Service) recoverGroup(source *group.Group, states []replica.SharedState, request Request, done func(error)) {
	if s.IsStopped() {
		done(nodeerr.ErrUnavailable)
		return
	}
	if old := s.Groups.FindGroup(source.ID); old != nil {
		if old != source && hasRecords(old) && !slices.Contains(request.RedundantCopies, s.identifyCopy(old)) {
			s.quarantineDisplaced(old, func(err error) {
				if err != nil {
					done(err)
				} else {
					s.recoverGroup(source, states, request, done)
				}
			})
			return
		}
		s.Replicas.RemoveGroup(old, old != source)
	}
	s.releaseCopies(request.RedundantCopies)
	self := raft.Member{Node: s.Config.ID, Incarnation: s.Directory.GetIncarnation()}
	needsScan := slices.ContainsFunc(states, replica.SharedState.IsTruncated)
	g, err := s.Groups.NewGroup(source.ID, source.StoreID, func(host replica.Host) (*replica.Replica, error) {
		recovered, err := source.PlanRecovery(host, self, request.KnownTerm, states...)
		if err == nil && needsScan {
			recovered.AddProducerGap()
		}
		return recovered, err
	})
	if err != nil {
		done(err)
		return
	}
	s.Logger.Warn("recovering a group from this node's replica", "group", g.ID, "next_offset", g.GetState().NextOffset)
	s.Rollback.ObserveMembership(g.ID, g.GetCommittedMembership())
	// The new replica takes over the segments once the old one has closed them.
	s.Stores.DeferStoreOpen(g)
	s.Replicas.AddGroup(g)
	s.WaitUntil(func() bool { return !s.Stores.HasOpenStore(source) && !s.Stores.IsStoreInUse(source) }, func() {
		s.Stores.ResumeStoreOpen(g)
		s.WaitUntil(func() bool { return s.Stores.HasOpenStore(g) || g.IsClosed }, func() {
			s.abandonRanges(g, []segment.Range{{End: math.MaxInt64}}, func(err error) {
				if err == nil && needsScan {
					s.closeProducerGap(g, done)
				} else {
					done(err)
				}
			})
		})
	})
}

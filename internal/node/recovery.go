package node

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"math"
	"path"
	"slices"

	"pacelog/internal/ids"
	"pacelog/internal/raft"
	"pacelog/internal/replica"
	"pacelog/internal/storage/segment"
)

// RecoveryRequest asks a node to make its replica the group's only voter.
type RecoveryRequest struct {
	Group          ids.Group `json:"group"`
	FromQuarantine bool      `json:"from_quarantine"` // use a quarantined replica
	StoreID        uint64    `json:"store_id,string"` // of that replica, or 0 for the most complete
	KnownTerm      uint64    `json:"known_term"`      // the group's highest term on any reachable node
	Fills          []Fill    `json:"fills"`           // for the replica's gaps
	Donors         []Donor   `json:"donors"`
	// MinOffsetCount is what the plan found in a quarantined replica. A read error must not reduce it.
	MinOffsetCount int64 `json:"min_offset_count"`
	// KeepsMembership limits the request to the current replica's gaps: it takes Fills, and gives up LostRanges.
	KeepsMembership bool            `json:"keeps_membership"`
	LostRanges      []segment.Range `json:"lost_ranges"`
	// AbandonsProducers, with KeepsMembership, gives up the evicted producers that no donor holds.
	AbandonsProducers bool `json:"abandons_producers"`
}

// CopyReport describes a current or quarantined replica for the planning of a recovery.
type CopyReport struct {
	ReplicaReport
	StoreID uint64           `json:"store_id,string"`
	History *replica.History `json:"history"` // nil from version 0.1.0
	// IsBlocked means that the replica has diverged, or belongs to a copied directory that is not confirmed.
	IsBlocked bool `json:"is_blocked"`
	// WALRanges is what the WAL files still hold of a current replica that has gaps.
	WALRanges []segment.Range `json:"wal_ranges"`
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
	KnownTerm   uint64          `json:"known_term"` // the last that a leader announced
	// IsRecovering means that a recovery is running on the node. No copy is listed then.
	IsRecovering bool `json:"is_recovering"`
	// HasUnreadStore means that the segments of the current replica are not open yet, or failed to open.
	HasUnreadStore bool `json:"has_unread_store"`
	// CanShareState means that the node knows Donor and RecoveryRequest.KeepsMembership. Older releases omit it.
	CanShareState bool `json:"can_share_state"`
	// ReadError, unless empty, is why the node may hold more than it lists.
	ReadError string `json:"read_error"`
}

type quarantinedReplica struct {
	group     *group
	directory string // of its store
}

// findQuarantined returns the quarantined replicas of a group by store ID, with their stores not yet read.
// After an error it returns what was readable. It blocks.
func (n *Node) findQuarantined(id ids.Group, current identity) (map[uint64]quarantinedReplica, error) {
	found := map[uint64]quarantinedReplica{}
	directories, err := n.listQuarantined(current)
	for _, directory := range directories {
		g, salvageErr := n.salvageReplica(directory, id)
		if err = errors.Join(err, salvageErr); g != nil {
			found[g.storeID] = quarantinedReplica{g, path.Join(directory, storesName, formatStoreName(id, g.storeID))}
		}
	}
	if len(directories) > 0 {
		// An interrupted recovery has already moved its store.
		directories = append(directories, n.getIncarnationDirectory(current.Incarnation))
	}
	for _, directory := range directories {
		names, listErr := n.listStores(directory)
		err = errors.Join(err, listErr)
		for _, name := range names {
			if owner, storeID, isStore := parseStoreName(name); isStore && owner == id {
				g := found[storeID].group
				if g == nil && path.Dir(found[0].directory) == path.Join(directory, storesName) { // the WAL has lost the store's ID
					g = found[0].group
					delete(found, 0)
				} else if g == nil { // the segments are all that is left
					g = n.newGroupWithoutBase(id)
				}
				g.storeID = storeID
				found[storeID] = quarantinedReplica{g, path.Join(directory, storesName, name)}
			}
		}
	}
	return found, err
}

// loadQuarantined calls done with the quarantined replicas of a group, the most complete first, and the
// errors that may have hidden or shortened any.
func (n *Node) loadQuarantined(id ids.Group, done func([]quarantinedReplica, error)) {
	current := n.identity
	var found map[uint64]quarantinedReplica
	var loaded []quarantinedReplica
	var readErr error
	n.loop.Go(func() { found, readErr = n.findQuarantined(id, current) }, func() {
		if g := n.groups[id]; g != nil {
			delete(found, g.storeID) // a store must not be opened twice
		}
		n.loop.Go(func() {
			for _, storeID := range slices.Sorted(maps.Keys(found)) {
				candidate := found[storeID]
				store, _, err := segment.Open(n.fs, candidate.directory, n.limits.segments)
				if err != nil {
					readErr = errors.Join(readErr, err)
					continue
				}
				candidate.group.RefreshGaps(store.GetCoverage())
				candidate.group.AdoptStoredRecords()
				candidate.group.TrimRecent(candidate.group.GetState().NextOffset)
				_ = store.Close() // nothing was written
				if loaded = append(loaded, candidate); candidate.group.GetLogEnd().IsAfter(loaded[0].group.GetLogEnd()) {
					loaded[0], loaded[len(loaded)-1] = candidate, loaded[0]
				}
			}
		}, func() { done(loaded, readErr) })
	})
}

func (g *group) buildCopyReport() CopyReport {
	history := g.GetWholeHistory()
	return CopyReport{g.buildReport(), g.storeID, &history, g.isDiverged || g.isUnconfirmedCopy(), nil}
}

// GetGroupCopies describes this node's replicas of a group, reading the quarantined ones from disk.
func (n *Node) GetGroupCopies(id ids.Group, done func(*GroupCopies)) {
	n.loop.Post(func() {
		copies := &GroupCopies{Incarnation: n.identity.Incarnation, KnownTerm: n.GetGroupView(id).Term, IsRecovering: slices.Contains(n.recoveringGroups, id)}
		copies.CanShareState = true
		if copies.IsRecovering {
			done(copies)
			return
		}
		n.loadQuarantined(id, func(found []quarantinedReplica, readErr error) {
			for _, candidate := range found {
				copies.Quarantined = append(copies.Quarantined, candidate.group.buildCopyReport())
			}
			finish := func() {
				if readErr != nil {
					copies.ReadError = readErr.Error()
				}
				done(copies)
			}
			g := n.groups[id]
			if g == nil {
				finish()
				return
			}
			copies.Current = []CopyReport{g.buildCopyReport()}
			copies.HasUnreadStore = g.store == nil
			report, directory := &copies.Current[0], n.getIncarnationDirectory(n.identity.Incarnation)
			n.loop.Go(func() {
				if len(report.Gaps) == 0 {
					return
				}
				salvaged, err := n.salvageReplica(directory, id)
				if readErr = errors.Join(readErr, err); salvaged != nil && salvaged.storeID == report.StoreID {
					report.WALRanges = salvaged.GetRecentRanges()
				}
			}, finish)
		})
	})
}

// GetUnplacedReplicas describes the replicas whose group the local catalog lacks. Of a quarantined one it gives
// only the group.
func (n *Node) GetUnplacedReplicas(done func([]CopyReport)) {
	n.loop.Post(func() {
		var reports []CopyReport
		for _, g := range n.groupList {
			if g.placement == nil {
				reports = append(reports, g.buildCopyReport())
			}
		}
		current := n.identity
		n.loop.Go(func() {
			directories, err := n.listQuarantined(current)
			for _, directory := range directories {
				names, listErr := n.listStores(directory)
				err = errors.Join(err, listErr)
				for _, name := range names {
					if id, _, isStore := parseStoreName(name); isStore && n.GetCatalog().Groups[id] == nil {
						reports = append(reports, CopyReport{ReplicaReport: ReplicaReport{Group: id}})
					}
				}
			}
			if err != nil {
				n.logger.Error("could not list all quarantined replicas", "error", err)
			}
		}, func() { done(reports) })
	})
}

// RecoverGroup carries out request. Whatever the chosen replica still lacks after the fills is lost. The other
// replicas are then discarded and rebuilt from it.
func (n *Node) RecoverGroup(request RecoveryRequest, done func(error)) {
	n.loop.Post(func() {
		if slices.Contains(n.recoveringGroups, request.Group) {
			done(fmt.Errorf("node %d is already recovering group %d", n.config.ID, request.Group))
			return
		}
		n.recoveringGroups = append(n.recoveringGroups, request.Group)
		finish := func(err error) {
			n.recoveringGroups = slices.DeleteFunc(n.recoveringGroups, func(id ids.Group) bool { return id == request.Group })
			done(err)
		}
		switch g := n.groups[request.Group]; {
		case request.FromQuarantine:
			n.recoverQuarantined(request, finish)
		case g == nil || g.store == nil:
			finish(fmt.Errorf("node %d has no open replica of group %d", n.config.ID, request.Group))
		case request.KeepsMembership:
			g.repairGaps(request, finish)
		default:
			g.prepareRecovery(request, func(states []replica.SharedState, err error) {
				if err != nil {
					finish(err)
				} else {
					n.recoverGroup(g, states, request.KnownTerm, finish)
				}
			})
		}
	})
}

// prepareRecovery fills the replica's gaps, which can take minutes, fetches the state that it lacks, and checks
// that the recovery is still safe.
func (g *group) prepareRecovery(request RecoveryRequest, done func([]replica.SharedState, error)) {
	n := g.node
	finish := func(states []replica.SharedState, err error) {
		switch leader := n.GetGroupView(g.id).Leader; {
		case err != nil:
		case g.isClosed:
			err = ErrUnavailable
		case len(request.Fills)+len(states) > 0 && leader != ids.NoNode && leader != n.config.ID:
			err = fmt.Errorf("node %d has become the leader of group %d, which needs no recovery", leader, g.id)
		case g.id == ids.MetadataGroup && len(g.GetGaps()) > 0:
			err = fmt.Errorf("the catalog on node %d lacks offsets %v, and recovering from it would delete the topics created there", n.config.ID, g.GetGaps())
		}
		done(states, err)
	}
	g.fillGaps(request.Fills, func(err error) {
		if err != nil {
			finish(nil, err)
		} else {
			g.collectLostState(request.Donors, func(states []replica.SharedState, err error) {
				if err != nil {
					finish(nil, err)
					return
				}
				g.collectProducers(request.Donors, states, func(err error) { finish(states, err) })
			})
		}
	})
}

func (n *Node) recoverQuarantined(request RecoveryRequest, done func(error)) {
	n.loadQuarantined(request.Group, func(found []quarantinedReplica, readErr error) {
		index := slices.IndexFunc(found, func(candidate quarantinedReplica) bool {
			return request.StoreID == 0 || candidate.group.storeID == request.StoreID
		})
		if index < 0 {
			done(errors.Join(fmt.Errorf("node %d has no quarantined replica of group %d", n.config.ID, request.Group), readErr))
			return
		}
		source := found[index]
		if report := source.group.buildCopyReport(); readErr != nil && report.CountHeldOffsets() < request.MinOffsetCount {
			done(fmt.Errorf("node %d can read %d of the %d offsets that the plan found in its copy: %w",
				n.config.ID, report.CountHeldOffsets(), request.MinOffsetCount, readErr))
			return
		}
		var store *segment.Store
		var err error
		n.loop.Go(func() { store, _, err = segment.Open(n.fs, source.directory, n.limits.segments) }, func() {
			if err != nil {
				done(err)
				return
			}
			source.group.store = store
			source.group.startProducerStore(source.directory)
			source.group.prepareRecovery(request, func(states []replica.SharedState, err error) {
				n.adoptQuarantined(source, states, err, request.KnownTerm, done)
			})
		})
	})
}

// adoptQuarantined closes the store of source. Unless err is set, it moves the store out of the quarantine and
// recovers the group from it.
func (n *Node) adoptQuarantined(source quarantinedReplica, states []replica.SharedState, err error, knownTerm uint64, done func(error)) {
	store, destination := source.group.store, source.group.getStoreDirectory()
	source.group.store = nil
	n.loop.Go(func() {
		if err = errors.Join(err, store.Close()); err != nil {
			return
		}
		if source.directory != destination {
			err = n.fs.Rename(source.directory, destination)
		}
		// A replica that never wrote a segment has no directory.
		if errors.Is(err, fs.ErrNotExist) && len(store.GetCoverage().Written) == 0 {
			err = nil
		}
		err = errors.Join(err, n.fs.SyncDirectory(path.Dir(destination)), n.fs.SyncDirectory(path.Dir(source.directory)))
	}, func() {
		if err != nil {
			done(err)
		} else {
			n.recoverGroup(source.group, states, knownTerm, done)
		}
	})
}

// recoverGroup replaces the local replica by a new one that starts from source's log and segments.
func (n *Node) recoverGroup(source *group, states []replica.SharedState, knownTerm uint64, done func(error)) {
	if n.isStopped {
		done(ErrUnavailable)
		return
	}
	g := &group{node: n, id: source.id, storeID: source.storeID}
	if old := n.groups[g.id]; old != nil {
		n.removeGroup(old, old != source)
	}
	var err error
	if g.Replica, err = source.PlanRecovery(g, raft.Member{Node: n.config.ID, Incarnation: n.identity.Incarnation}, knownTerm, states...); err != nil {
		done(err)
		return
	}
	n.logger.Warn("recovering a group from this node's replica", "group", g.id, "next_offset", g.GetState().NextOffset)
	// The new replica takes over the segments once the old one has closed them.
	g.isStoreOpening = true
	n.addGroup(g)
	n.waitUntil(func() bool { return source.store == nil && source.storeUseCount == 0 }, func() {
		g.isStoreOpening = false
		g.openStore()
		n.waitUntil(func() bool { return g.store != nil || g.isClosed }, func() {
			g.abandonRanges([]segment.Range{{End: math.MaxInt64}}, done)
		})
	})
}

func (n *Node) waitUntil(condition func() bool, action func()) {
	if condition() {
		action()
	} else {
		n.loop.After(tickInterval, func() { n.waitUntil(condition, action) })
	}
}

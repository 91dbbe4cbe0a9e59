package node

import (
	"errors"
	"fmt"
	"maps"
	"path"
	"slices"

	"pacelog/internal/ids"
	"pacelog/internal/raft"
	"pacelog/internal/replica"
	"pacelog/internal/storage/iosched"
	"pacelog/internal/storage/segment"
	"pacelog/internal/storage/vfs"
	"pacelog/internal/storage/wal"
)

// RecoveryRequest asks a node to make its replica the group's only voter.
type RecoveryRequest struct {
	Group          ids.Group `json:"group"`
	FromQuarantine bool      `json:"from_quarantine"` // use the most complete quarantined replica
	KnownTerm      uint64    `json:"known_term"`      // the group's highest term on any reachable node
}

type quarantinedReplica struct {
	group     *group
	directory string // of its store
}

// findQuarantined returns the quarantined replicas of a group by store ID, with their stores not yet read.
// It blocks.
func (n *Node) findQuarantined(id ids.Group, current identity) map[uint64]quarantinedReplica {
	found := map[uint64]quarantinedReplica{}
	directories, _ := n.listQuarantined(current) // what is readable can still be recovered
	for _, directory := range directories {
		r := n.newReplay(id)
		// A damaged WAL still yields what precedes the damage.
		_ = wal.Read(n.fs, path.Join(directory, walDirectoryName), r.applyPayload)
		if g := r.groups[id]; g != nil {
			found[g.storeID] = quarantinedReplica{g, path.Join(directory, storesName, formatStoreName(id, g.storeID))}
		}
	}
	if len(directories) > 0 {
		// An interrupted recovery has already moved its store.
		directories = append(directories, n.getIncarnationDirectory(current.Incarnation))
	}
	for _, directory := range directories {
		names, _ := n.fs.List(path.Join(directory, storesName)) // missing once deletion has begun
		for _, name := range names {
			if owner, storeID, isStore := parseStoreName(name); isStore && owner == id {
				g := found[storeID].group
				if g == nil { // the WAL has lost the base, so the segments are all that is left
					g = &group{node: n, id: id, storeID: storeID}
					g.Replica, _ = replica.New(g, raft.Member{}, replica.NewFirstCheckpoint(&raft.Membership{})) // always well formed
				}
				found[storeID] = quarantinedReplica{g, path.Join(directory, storesName, name)}
			}
		}
	}
	return found
}

// loadQuarantined calls done with the quarantined replicas of a group, the most complete first.
func (n *Node) loadQuarantined(id ids.Group, done func([]quarantinedReplica)) {
	current := n.identity
	var found map[uint64]quarantinedReplica
	var loaded []quarantinedReplica
	n.loop.Go(func() { found = n.findQuarantined(id, current) }, func() {
		if g := n.groups[id]; g != nil {
			delete(found, g.storeID) // a store must not be opened twice
		}
		n.loop.Go(func() {
			for _, storeID := range slices.Sorted(maps.Keys(found)) {
				candidate := found[storeID]
				store, _, err := segment.Open(n.fs, candidate.directory, n.limits.segments)
				if err != nil {
					n.logger.Error("skipped a quarantined replica", "group", id, "error", err)
					continue
				}
				candidate.group.Refresh(store.GetCoverage())
				candidate.group.AdoptStoredRecords()
				_ = store.Close() // nothing was written
				if loaded = append(loaded, candidate); isLogLonger(candidate.group.Raft, loaded[0].group.Raft) {
					loaded[0], loaded[len(loaded)-1] = candidate, loaded[0]
				}
			}
		}, func() { done(loaded) })
	})
}

func isLogLonger(a, b *raft.Group) bool {
	return a.GetLastTerm() > b.GetLastTerm() || a.GetLastTerm() == b.GetLastTerm() && a.GetLastIndex() > b.GetLastIndex()
}

// GetQuarantinedReplicas describes the replicas in this node's quarantined data, reading it from disk.
func (n *Node) GetQuarantinedReplicas(id ids.Group, done func([]ReplicaReport)) {
	n.loop.Post(func() {
		n.loadQuarantined(id, func(found []quarantinedReplica) {
			var reports []ReplicaReport
			for _, candidate := range found {
				reports = append(reports, candidate.group.buildReport())
			}
			done(reports)
		})
	})
}

// RecoverGroup carries out request. Whatever the chosen replica lacks is lost. The other replicas are
// discarded and rebuilt from it.
func (n *Node) RecoverGroup(request RecoveryRequest, done func(error)) {
	n.loop.Post(func() {
		switch g := n.groups[request.Group]; {
		case request.FromQuarantine:
			n.recoverQuarantined(request, done)
		case g == nil || g.store == nil:
			done(fmt.Errorf("node %d has no open replica of group %d", n.config.ID, request.Group))
		default:
			n.recoverGroup(g, request.KnownTerm, done)
		}
	})
}

func (n *Node) recoverQuarantined(request RecoveryRequest, done func(error)) {
	n.loadQuarantined(request.Group, func(found []quarantinedReplica) {
		if len(found) == 0 {
			done(fmt.Errorf("node %d has no quarantined replica of group %d", n.config.ID, request.Group))
			return
		}
		source := found[0]
		destination := source.group.getStoreDirectory()
		var err error
		n.loop.Go(func() {
			if source.directory != destination {
				err = n.fs.Rename(source.directory, destination)
			}
			err = errors.Join(err, n.fs.SyncDirectory(path.Dir(destination)), n.fs.SyncDirectory(path.Dir(source.directory)))
		}, func() {
			if err != nil {
				done(err)
				return
			}
			n.recoverGroup(source.group, request.KnownTerm, done)
		})
	})
}

// recoverGroup replaces the local replica by a new one that starts from source's log and segments.
func (n *Node) recoverGroup(source *group, knownTerm uint64, done func(error)) {
	if n.isStopped {
		done(ErrUnavailable)
		return
	}
	g := &group{node: n, id: source.id, storeID: source.storeID}
	if old := n.groups[g.id]; old != nil {
		n.removeGroup(old, old != source)
	}
	var err error
	if g.Replica, err = source.PlanRecovery(g, raft.Member{Node: n.config.ID, Incarnation: n.identity.Incarnation}, knownTerm); err != nil {
		done(err)
		return
	}
	n.logger.Warn("recovering a group from this node's replica alone", "group", g.id, "next_offset", g.GetState().NextOffset)
	// The new replica takes over the segments once the old one has closed them.
	g.isStoreOpening = true
	n.addGroup(g)
	n.waitUntil(func() bool { return source.store == nil && source.storeUseCount == 0 }, func() {
		g.isStoreOpening = false
		g.openStore()
		n.waitUntil(func() bool { return g.store != nil || g.isClosed }, func() { g.abandonGaps(done) })
	})
}

func (n *Node) waitUntil(condition func() bool, action func()) {
	if condition() {
		action()
	} else {
		n.loop.After(tickInterval, func() { n.waitUntil(condition, action) })
	}
}

// abandonGaps declares the records that no replica holds any more as lost, so that reads can pass them.
func (g *group) abandonGaps(done func(error)) {
	if g.isClosed {
		done(ErrUnavailable)
		return
	}
	g.refresh()
	var blocks []segment.Block
	for _, gap := range g.GetGaps() {
		blocks = append(blocks, segment.EncodeEmptyBlock(gap, g.GetWallTime().UnixMilli()))
	}
	g.runStoreJob(iosched.Flush, vfs.Alignment, func(store *segment.Store) (vfs.Usage, error) {
		if usage, err := store.Write(blocks); err != nil {
			return usage, err
		}
		return store.Sync()
	}, func(err error) { g.node.afterSync(func() { done(err) }) })
}

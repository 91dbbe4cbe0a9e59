package node

import (
	"errors"
	"fmt"
	"path"
	"strconv"
	"strings"
	"time"

	"pacelog/internal/ids"
	"pacelog/internal/raft"
	"pacelog/internal/storage/iosched"
	"pacelog/internal/storage/segment"
	"pacelog/internal/storage/vfs"
	"pacelog/internal/storage/wal"
)

const quarantineInterval = 5 * time.Second

// listQuarantined returns the directories of this cluster's earlier incarnations. It blocks. A directory
// without a valid identity counts: an interrupted creation or deletion leaves one.
func (n *Node) listQuarantined(current identity) (quarantined []string, err error) {
	directories, err := n.listIncarnationDirectories()
	for _, directory := range directories {
		stored, readErr := n.readIdentity(directory)
		if readErr != nil && !isMissingOrDamaged(readErr) {
			err = readErr
		} else if directory != n.getIncarnationDirectory(current.Incarnation) && (stored.Cluster == current.Cluster || stored.Cluster == 0) {
			quarantined = append(quarantined, directory)
		}
	}
	return quarantined, err
}

// tickQuarantine deletes quarantined data group by group, once a majority holds the group without it.
func (n *Node) tickQuarantine() {
	m := &n.maintenance
	if m.isQuarantineEmpty || m.isQuarantineListed || len(m.deletedTrees) > 0 || !n.isDue(quarantineInterval, 0) || !n.isCatalogFresh() {
		return
	}
	m.isQuarantineListed = true
	current := n.identity
	var directories []string
	stores := map[string][]string{}
	var err error
	n.loop.Go(func() {
		directories, err = n.listQuarantined(current)
		for _, directory := range directories {
			stores[directory], _ = n.fs.List(path.Join(directory, storesName)) // missing once deletion has begun
		}
	}, func() {
		m.isQuarantineListed, m.isQuarantineEmpty = false, len(directories) == 0 && err == nil
		for _, directory := range directories {
			if len(stores[directory]) == 0 && n.areAllGroupsHeld() {
				n.deleteTree(path.Join(directory, walDirectoryName))
				n.deleteTree(directory)
			}
			for _, name := range stores[directory] {
				prefix, _, _ := strings.Cut(name, "-")
				if id, err := strconv.ParseUint(prefix, 10, 64); err == nil && n.isHeldByMajority(ids.Group(id)) {
					n.deleteTree(path.Join(directory, storesName, name))
				}
			}
		}
	})
}

func (n *Node) isHeldByMajority(id ids.Group) bool {
	view := n.GetGroupView(id)
	return isDeleted(n.catalog.Load(), id) || view.Leader != ids.NoNode && len(view.InStep) > len(view.Voters)/2
}

// areAllGroupsHeld reports that no group can need a quarantined WAL, which holds the newest entries of all.
func (n *Node) areAllGroupsHeld() bool {
	for id := range n.catalog.Load().Groups {
		if !n.isHeldByMajority(id) {
			return false
		}
	}
	return true
}

type quarantinedReplica struct {
	group     *group
	directory string
}

// loadQuarantined calls done with the quarantined replicas of a group, the most complete first.
func (n *Node) loadQuarantined(id ids.Group, done func([]quarantinedReplica)) {
	current := n.identity
	var found []quarantinedReplica
	n.loop.Go(func() {
		directories, _ := n.listQuarantined(current) // what is readable can still be recovered
		for _, directory := range directories {
			r := n.newReplay(id)
			// A damaged WAL still yields what precedes the damage.
			_ = wal.Read(n.fs, path.Join(directory, walDirectoryName), r.applyPayload)
			g := r.groups[id]
			if g == nil {
				continue
			}
			candidate := quarantinedReplica{g, path.Join(directory, storesName, formatStoreName(id, g.storeID))}
			if store, _, err := segment.OpenWithOptions(n.fs, candidate.directory, n.limits.segments); err == nil {
				g.Refresh(store.GetCoverage())
				_ = store.Close() // nothing was written
			}
			if found = append(found, candidate); isLogLonger(g.Raft, found[0].group.Raft) {
				found[0], found[len(found)-1] = candidate, found[0]
			}
		}
	}, func() { done(found) })
}

func isLogLonger(a, b *raft.Group) bool {
	return a.LastTerm() > b.LastTerm() || a.LastTerm() == b.LastTerm() && a.LastIndex() > b.LastIndex()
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

// RecoverGroup makes this node's replica, or its newest quarantined one, the group's only voter. Whatever
// that replica lacks is lost. The other replicas are discarded and rebuilt from it.
func (n *Node) RecoverGroup(id ids.Group, fromQuarantine bool, done func(error)) {
	n.loop.Post(func() {
		if fromQuarantine {
			n.recoverQuarantined(id, done)
			return
		}
		if g := n.groups[id]; g == nil || g.store == nil {
			done(fmt.Errorf("node %d has no open replica of group %d", n.config.ID, id))
		} else {
			n.recoverGroup(g, done)
		}
	})
}

func (n *Node) recoverQuarantined(id ids.Group, done func(error)) {
	n.loadQuarantined(id, func(found []quarantinedReplica) {
		if len(found) == 0 {
			done(fmt.Errorf("node %d has no quarantined replica of group %d", n.config.ID, id))
			return
		}
		source := found[0]
		destination := source.group.getStoreDirectory()
		var err error
		n.loop.Go(func() {
			err = errors.Join(n.fs.Rename(source.directory, destination), n.fs.SyncDirectory(path.Dir(destination)), n.fs.SyncDirectory(path.Dir(source.directory)))
		}, func() {
			if err != nil {
				done(err)
				return
			}
			n.recoverGroup(source.group, done)
		})
	})
}

// recoverGroup replaces the local replica by a new one that starts from source's log and segments.
func (n *Node) recoverGroup(source *group, done func(error)) {
	if n.isStopped {
		done(ErrUnavailable)
		return
	}
	g := &group{node: n, id: source.id, storeID: source.storeID}
	if old := n.groups[g.id]; old != nil {
		n.removeGroup(old, old != source)
	}
	var err error
	if g.Replica, err = source.PlanRecovery(g, raft.Member{Node: n.config.ID, Incarnation: n.identity.Incarnation}); err != nil {
		done(err)
		return
	}
	n.logger.Warn("recovering a group from this node's replica alone", "group", g.id, "next_offset", g.State().NextOffset)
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
		blocks = append(blocks, segment.EncodeEmptyBlock(gap))
	}
	g.runStoreJob(iosched.Flush, vfs.Alignment, func(store *segment.Store) (vfs.Usage, error) {
		if usage, err := store.Write(blocks); err != nil {
			return usage, err
		}
		return store.Sync()
	}, func(err error) { g.node.afterSync(func() { done(err) }) })
}

package node

import (
	"errors"
	"fmt"
	"path"
	"slices"
	"syscall"
	"time"

	"pacelog/internal/catchup"
	"pacelog/internal/ids"
	"pacelog/internal/raft"
	"pacelog/internal/storage/iosched"
	"pacelog/internal/storage/segment"
	"pacelog/internal/storage/vfs"
	"pacelog/internal/transport"
)

const (
	// A disk is full when less than a twentieth of it, at most maxReserveBytes, is free. The reserve takes
	// the appends in flight and the compactions and deletions that free space.
	maxReserveBytes   = 1 << 30
	spacePollInterval = 250 * time.Millisecond
	// storeErrorMemory is how long a failed segment write keeps the disk marked as failed.
	storeErrorMemory = 2 * time.Second
	storeRetryDelay  = 500 * time.Millisecond
)

// diskState is what the node knows of its disk, apart from the WAL.
type diskState struct {
	freeBytes, totalBytes int64
	growth                rateMeter
	isPolling             bool
	isWALFull             bool
	storeErr              error
	storeErrTime          time.Duration
	openStoreCount        int
}

func (d *diskState) isFull() bool {
	return d.totalBytes > 0 && d.freeBytes < min(d.totalBytes/20, maxReserveBytes) || errors.Is(d.storeErr, syscall.ENOSPC)
}

func (n *Node) pollDisk() {
	d := &n.disk
	if d.storeErr != nil && n.now()-d.storeErrTime > storeErrorMemory {
		d.storeErr = nil
	}
	if d.isPolling || !n.isDue(spacePollInterval, 0) && d.totalBytes != 0 {
		return
	}
	d.isPolling = true
	var freeBytes, totalBytes int64
	var err error
	n.loop.Go(func() { freeBytes, totalBytes, err = n.fs.GetSpace(n.config.DataDirectory) }, func() {
		if d.isPolling = false; err == nil {
			d.freeBytes, d.totalBytes = freeBytes, totalBytes
			if n.now()-d.growth.lastTime >= 10*time.Second || d.growth.lastTime == 0 {
				d.growth.update(n.now(), totalBytes-freeBytes)
			}
		}
	})
}

// noteStoreError marks the disk as failed. Damage is not a failure of the disk: it only opens a gap.
func (g *group) noteStoreError(operation string, err error) {
	n := g.node
	if err == nil || errors.Is(err, vfs.ErrDamaged) || g.isClosed {
		return
	}
	if n.disk.storeErr == nil {
		n.logger.Error("segment operation failed; retrying", "operation", operation, "group", g.id, "error", err)
	}
	n.disk.storeErr, n.disk.storeErrTime = err, n.now()
}

func formatStoreName(id ids.Group, storeID uint64) string {
	return fmt.Sprintf("%d-%016x", id, storeID)
}

func parseStoreName(name string) (id ids.Group, storeID uint64, isStore bool) {
	_, err := fmt.Sscanf(name, "%d-%x", &id, &storeID)
	return id, storeID, err == nil
}

func (n *Node) getStoresDirectory() string {
	return path.Join(n.getIncarnationDirectory(n.identity.Incarnation), storesName)
}

func (g *group) getStoreDirectory() string {
	return path.Join(g.node.getStoresDirectory(), formatStoreName(g.id, g.storeID))
}

// openStore opens the segments in the background: a replica counts for quorum without them.
func (g *group) openStore() {
	n := g.node
	if g.isClosed || g.store != nil || g.isStoreOpening {
		return
	}
	g.isStoreOpening = true
	n.disk.openStoreCount++
	directory := g.getStoreDirectory()
	var store *segment.Store
	var err error
	n.scheduler.Submit(iosched.Job{Class: iosched.Flush, EstimatedBytes: 4 * vfs.Alignment, Run: func() (usage vfs.Usage) {
		store, usage, err = segment.Open(n.fs, directory, n.limits.segments)
		return usage
	}, Done: func() {
		g.isStoreOpening = false
		if err != nil {
			n.disk.openStoreCount--
			g.noteStoreError("open", err)
			n.loop.After(storeRetryDelay, g.openStore)
			n.finishStop()
		} else if g.store = store; !g.isClosed {
			g.refresh()
			n.backfill.AddGroup(g.id)
			n.scheduleFlush(g)
			g.wakeReaders()
		}
		g.closeUnusedStore()
	}})
}

// AcquireStore implements catchup.Replica.
func (g *group) AcquireStore() *segment.Store {
	g.storeUseCount++
	return g.store
}

// ReleaseStore implements catchup.Replica.
func (g *group) ReleaseStore() {
	if g.storeUseCount--; g.isClosed {
		g.closeUnusedStore()
	} else {
		g.refresh()
	}
}

func (g *group) closeUnusedStore() {
	n := g.node
	if !g.isClosed || g.storeUseCount > 0 || g.isStoreOpening {
		return
	}
	if store := g.store; store != nil {
		g.store = nil
		g.storeUseCount++
		// Whatever was not synced is still in the WAL or is a gap, so a failed close loses nothing.
		n.loop.Go(func() { _ = store.Close() }, func() {
			n.disk.openStoreCount--
			g.ReleaseStore()
			n.finishStop()
		})
	} else if g.isStoreRemoved {
		g.isStoreRemoved = false
		n.deleteTree(g.getStoreDirectory())
	}
}

// runStoreJob runs one paced operation on the open store, and then done, also if the replica was closed.
func (g *group) runStoreJob(class iosched.Class, estimatedBytes int, run func(*segment.Store) (vfs.Usage, error), done func(error)) {
	store := g.AcquireStore()
	var err error
	g.node.scheduler.Submit(iosched.Job{Class: class, EstimatedBytes: estimatedBytes, Run: func() (usage vfs.Usage) {
		usage, err = run(store)
		return usage
	}, Done: func() {
		if !g.isClosed {
			g.refresh()
		}
		done(err)
		g.ReleaseStore()
	}})
}

// backfillHost is the node as the catch-up engine's host.
type backfillHost Node

func (h *backfillHost) GetReplica(id ids.Group) catchup.Replica {
	if g := h.groups[id]; g != nil && g.store != nil && g.isConfirmed {
		return (*backfillReplica)(g)
	}
	return nil
}

func (h *backfillHost) SendCatchUp(peer ids.Node, lane transport.Lane, parts ...[]byte) bool {
	return (*Node)(h).sendFrame(peer, lane, append([][]byte{{messageCatchUp}}, parts...)...)
}

func (h *backfillHost) HasDiskSpace() bool { return !h.disk.isFull() }

// backfillReplica is a group as the catch-up engine sees it.
type backfillReplica group

func (b *backfillReplica) AcquireStore() *segment.Store { return (*group)(b).AcquireStore() }

func (b *backfillReplica) ReleaseStore() { (*group)(b).ReleaseStore() }

func (b *backfillReplica) RequestFlush() { (*group)(b).flushEverything() }

func (b *backfillReplica) IsUrgent() bool { return b.ledTerm != 0 || b.node.now() < b.urgentUntil }

func (b *backfillReplica) GetSources() []catchup.Source {
	var sources []catchup.Source
	for _, member := range b.Raft.Membership().Members {
		link := &b.node.getPeer(member.Node).link
		// The metadata group has a learner on every node; its voters are enough.
		if link.CanReach(member) && (member.CanVote() || b.id != ids.MetadataGroup) {
			sources = append(sources, catchup.Source{Node: member.Node, IsLeader: member.Node == b.Raft.GetLeader()})
		}
	}
	return sources
}

func (b *backfillReplica) GetRedundancy() int {
	count := 0
	if b.Raft.Role() == raft.Leader {
		b.Raft.VisitProgress(func(progress raft.Progress) {
			if progress.IsInStep {
				count++
			}
		})
	} else if entry := b.node.directory.entries[b.id]; entry != nil {
		for _, id := range entry.view.InStep {
			if id != b.node.config.ID && b.node.getPeer(id).link.IsAlive {
				count++
			}
		}
	}
	return count
}

func (n *Node) tickBackfill() {
	n.backfill.Tick()
	if n.isDue(2*tickInterval, 0) {
		// An append makes two round trips: the client's and the leader's.
		target := n.catalog.Load().Settings.LatencyTarget
		networkTime := 2 * n.backfill.GetBaseRoundTrip()
		n.scheduler.SetLatencyTarget(max(target-networkTime, target/2))
		// A prompt third replica hides the slowest writes of the other two, which a slow network has no room for.
		n.scheduler.SetRedundant(n.backfill.IsReceiving() && networkTime < target/4 && !slices.ContainsFunc(n.groupList, (*group).isNeededForQuorum))
	}
}

// isNeededForQuorum reports whether commits may have to wait for this replica's WAL.
func (g *group) isNeededForQuorum() bool {
	if g.id == ids.MetadataGroup {
		return false // off the data path
	}
	return g.Raft.Role() == raft.Leader || g.placement == nil || (*backfillReplica)(g).GetRedundancy() <= len(g.placement.Voters)/2
}

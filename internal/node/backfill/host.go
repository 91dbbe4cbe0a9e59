package backfill

import (
	"pacelog/internal/catchup"
	"pacelog/internal/ids"
	"pacelog/internal/node/group"
	"pacelog/internal/node/peers"
	"pacelog/internal/node/process"
	"pacelog/internal/raft"
	"pacelog/internal/storage/iosched"
	"pacelog/internal/storage/segment"
	"pacelog/internal/transport"
)

// GetReplica implements catchup.Host.
func (c *Coordinator) GetReplica(id ids.Group) catchup.Replica {
	if g := c.Groups.FindGroup(id); g != nil && c.Stores.HasOpenStore(g) && c.Rollback.IsVerified(g) {
		getState(g).engineView = backfillReplica{Group: g, coordinator: c}
		return &getState(g).engineView
	}
	return nil
}

// SendCatchUp implements catchup.Host.
func (c *Coordinator) SendCatchUp(peer ids.Node, lane transport.Lane, parts ...[]byte) bool {
	return c.Peers.SendFrame(peer, lane, append([][]byte{{peers.MessageCatchUp}}, parts...)...)
}

// HasDiskSpace implements catchup.Host. The catalog may use the whole reserve, because it tells the node what to delete.
func (c *Coordinator) HasDiskSpace(id ids.Group, isSnapshot bool) bool {
	if id == ids.MetadataGroup || c.Disk.HasBackfillSpace(isSnapshot) {
		return true
	}
	g := c.Groups.FindGroup(id)
	return g != nil && (leadsWithoutSuccessor(g) && c.Disk.HasBackfillSpace(true) ||
		c.Compactor.IsReplacingFile(g, isSnapshot) && c.Disk.HasReplacementSpace(0))
}

// leadsWithoutSuccessor reports that no other live voter is complete or has the space to become so. The leader's
// gaps then stay unreadable unless it fills them.
func leadsWithoutSuccessor(g *group.Group) bool {
	if !g.IsEstablishedLeader() {
		return false
	}
	hasSuccessor := false
	g.VisitProgress(func(progress raft.Progress) {
		hasSuccessor = hasSuccessor || progress.IsAlive && progress.Member.IsVoter &&
			(progress.WasInStep || !g.GetLink(progress.Member.Node).IsFailed)
	})
	return !hasSuccessor
}

// backfillReplica is a group as the catch-up engine sees it.
type backfillReplica struct {
	*group.Group
	coordinator *Coordinator
}

func (b *backfillReplica) AcquireStore() *segment.Store {
	return b.coordinator.Stores.AcquireStore(b.Group)
}

func (b *backfillReplica) ReleaseStore() { b.coordinator.Stores.ReleaseStore(b.Group) }

func (b *backfillReplica) GetScheduler(class iosched.Class) *iosched.Scheduler {
	return b.coordinator.Stores.GetScheduler(b.Group, class)
}

func (b *backfillReplica) GetGaps() []segment.Range {
	return b.coordinator.Reuse.ListGapsToFetch(b.Group)
}

func (b *backfillReplica) FlushBatches() { b.coordinator.Flusher.RequestFlush(b.Group) }

func (b *backfillReplica) SyncStore(done func(error)) { b.coordinator.Flusher.SyncStore(b.Group, done) }

func (b *backfillReplica) IsUrgent() bool {
	return b.LedTerm != 0 || b.coordinator.Now() < getState(b.Group).urgentUntil
}

func (b *backfillReplica) CanServeAs(replicaID uint64) bool {
	return replicaID == uint64(b.GetSelf().ID)
}

func (b *backfillReplica) GetSources() []catchup.Source {
	if b.coordinator.Compactor.MustPauseBackfill(b.Group) {
		return nil
	}
	var sources []catchup.Source
	for _, member := range b.GetMembership().Members {
		link := &b.coordinator.Peers.EnsurePeer(member.Node).Link
		// The metadata group has a learner on every node; its voters are enough. After a recovery, a learner's
		// node may still answer from an old replica, with other records at the same offsets.
		if link.CanReach(member) && (member.CanVote() ||
			(b.ID != ids.MetadataGroup && raft.GetGeneration(b.GetTerm()) == 0)) {
			sources = append(sources, catchup.Source{
				Node: member.Node, ReplicaID: uint64(member.ID), IsLeader: member.Node == b.GetLeader(),
			})
		}
	}
	return sources
}

func (b *backfillReplica) GetRedundancy() int { return b.coordinator.countOthersInStep(b.Group) }

func (c *Coordinator) TickBackfill() {
	c.CatchUp.HandleTick(c.Load)
	c.Flusher.StartRequestedFlushes()
	if c.IsDue(2*process.TickInterval, 0) {
		c.tickBypass()
	}
}

// countOthersInStep returns how many other live members are known to be complete.
func (c *Coordinator) countOthersInStep(g *group.Group) int {
	count := 0
	if g.GetRole() == raft.Leader {
		g.VisitProgress(func(progress raft.Progress) {
			if progress.IsInStep {
				count++
			}
		})
	} else if entry := c.Routes.FindRoute(g.ID); entry != nil {
		for _, id := range entry.View.InStep {
			if id != c.Config.ID && c.Peers.EnsurePeer(id).Link.IsAlive {
				count++
			}
		}
	}
	return count
}

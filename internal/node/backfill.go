package node

import (
	"pacelog/internal/catchup"
	"pacelog/internal/ids"
	"pacelog/internal/raft"
	"pacelog/internal/storage/segment"
	"pacelog/internal/transport"
)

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

// HasDiskSpace gives snapshots half of the reserve: a gap below the compaction point blocks compaction.
func (h *backfillHost) HasDiskSpace(isSnapshot bool) bool {
	return !h.disk.isFull() || isSnapshot && !h.disk.isBelow(h.disk.getReserveBytes()/2)
}

// backfillReplica is a group as the catch-up engine sees it.
type backfillReplica group

func (b *backfillReplica) AcquireStore() *segment.Store { return (*group)(b).AcquireStore() }

func (b *backfillReplica) ReleaseStore() { (*group)(b).ReleaseStore() }

func (b *backfillReplica) FlushBatches() { (*group)(b).flushEverything() }

func (b *backfillReplica) IsUrgent() bool { return b.ledTerm != 0 || b.node.now() < b.urgentUntil }

// CanServeAs takes a live leader as the proof of membership if the receiver names no replica.
func (b *backfillReplica) CanServeAs(replicaID uint64) bool {
	if replicaID == 0 {
		return b.GetLeader() != ids.NoNode
	}
	return replicaID == uint64(b.GetSelf().ID)
}

func (b *backfillReplica) GetSources() []catchup.Source {
	if (*group)(b).mustPauseBackfill() {
		return nil
	}
	var sources []catchup.Source
	for _, member := range b.GetMembership().Members {
		link := &b.node.getPeer(member.Node).link
		// The metadata group has a learner on every node; its voters are enough. After a recovery, a learner's
		// node may still answer from an old replica, with other records at the same offsets.
		if link.CanReach(member) && (member.CanVote() || b.id != ids.MetadataGroup && raft.GetGeneration(b.GetTerm()) == 0) {
			sources = append(sources, catchup.Source{
				Node: member.Node, ReplicaID: uint64(member.ID), IsVoter: member.CanVote(), IsLeader: member.Node == b.GetLeader(),
			})
		}
	}
	return sources
}

func (b *backfillReplica) GetRedundancy() int {
	count := 0
	if b.GetRole() == raft.Leader {
		b.VisitProgress(func(progress raft.Progress) {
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
	n.backfill.HandleTick()
	if n.isDue(2*tickInterval, 0) {
		// An append makes two round trips: the client's and the leader's.
		target := n.catalog.Load().Settings.LatencyTarget
		networkTime := 2 * n.backfill.GetBaseRoundTrip()
		n.scheduler.SetLatencyTarget(max(target-networkTime, target/2))
		// A prompt third replica hides the slowest writes of the other two, which a slow network has no room for.
		n.isNetworkSlow = networkTime >= target/4 && (n.isNetworkSlow || networkTime >= target*3/10)
		n.tickBypass()
	}
}

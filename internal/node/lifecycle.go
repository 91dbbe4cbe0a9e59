package node

import (
	"math"
	"slices"

	"pacelog/internal/controller"
	"pacelog/internal/ids"
	"pacelog/internal/raft"
	"pacelog/internal/replica"
)

func (n *Node) registerGroup(g *group) {
	n.groups[g.id] = g
	n.groupList = append(n.groupList, g)
	g.applyCatalog(n.catalog.Load())
	g.HandleSynced(n.wal.syncedSequence)
}

// addGroup registers a new replica. It sends no vote or acknowledgement before its base is durable.
func (n *Node) addGroup(g *group) {
	if n.registerGroup(g); n.marker.isCopy {
		g.SuspendVoting() // the original may have created this replica too
	}
	g.saveBase()
	g.WaitForRecord(g.waitForSync())
	// Backfill must first drop the blocks that it has received for an earlier replica of the group.
	n.waitUntil(func() bool { return g.isClosed || n.backfill.GetProgress(g.id) == nil }, g.openStore)
	if g.id == ids.MetadataGroup {
		n.restartCatalog()
	}
}

func (n *Node) createGroup(id ids.Group, self raft.Member, checkpoint *raft.Checkpoint) *group {
	g := &group{node: n, id: id, storeID: n.random.Uint64()}
	var err error
	if g.Replica, err = replica.New(g, self, checkpoint); err != nil {
		n.logger.Error("dropped a malformed checkpoint", "group", id, "error", err)
		return nil
	}
	n.addGroup(g)
	return g
}

// foundGroup creates this node's replica of a new group, if this incarnation is one of its founders.
func (n *Node) foundGroup(id ids.Group, founders []controller.Founder) {
	index := slices.Index(founders, controller.Founder{Node: n.config.ID, Incarnation: n.identity.Incarnation})
	if index < 0 || n.groups[id] != nil || n.tombstones[id] != 0 {
		return
	}
	membership := &raft.Membership{NextID: raft.ReplicaID(len(founders) + 1)}
	for i, founder := range founders {
		membership.Members = append(membership.Members, raft.Member{
			ID: raft.ReplicaID(i + 1), Node: founder.Node, Incarnation: founder.Incarnation, IsVoter: true,
		})
	}
	n.createGroup(id, membership.Members[index], replica.NewFirstCheckpoint(membership))
}

// handleMessageForMissingReplica asks for a checkpoint, and creates the replica from it.
func (n *Node) handleMessageForMissingReplica(p *peer, id ids.Group, message *raft.Message) *group {
	if message.To <= n.tombstones[id] || n.catalog.Load().IsDeleted(id) || p.cluster != n.identity.Cluster {
		return nil
	}
	if message.Kind == raft.MessageAppend {
		n.sendRaftMessage(id, p.id, message.NewMissingReply())
	}
	if message.Kind != raft.MessageCheckpoint || !n.canSaveEntries() {
		return nil
	}
	membership := message.Checkpoint.Membership
	self, isMember := membership.FindMember(message.To)
	if !isMember || self.Node != n.config.ID || self.Incarnation != n.identity.Incarnation || !n.isConfirmedBy(membership) {
		return nil
	}
	if old := n.groups[id]; old != nil {
		if !membership.HasRemoved(old.GetSelf().ID) {
			return nil
		}
		n.removeGroup(old, true)
	}
	return n.createGroup(id, self, message.Checkpoint)
}

// removeGroup ends a replica for good. Its files go once its tombstone is durable, so that it never
// answers again without them.
func (n *Node) removeGroup(g *group, deletesStore bool) {
	// Stepping down can save entries. After the tombstone, a replay would take them for damage.
	if g.GetRole() == raft.Leader {
		g.StepDown(raft.Cause{Reason: raft.ReasonLeaderLost})
	}
	n.tombstones[g.id] = g.GetSelf().ID
	n.saveTombstone(g.id)
	delete(n.groups, g.id)
	n.groupList = slices.DeleteFunc(slices.Clone(n.groupList), func(other *group) bool { return other == g })
	g.setBaseBytes(0)
	g.close()
	if deletesStore {
		n.afterSync(func() {
			g.isStoreRemoved = true
			g.closeUnusedStore()
		})
	}
}

// close fails the replica's requests and releases its store.
func (g *group) close() {
	g.ResolveWaiters()
	g.isClosed, g.ledTerm = true, 0
	g.node.newerConfigs.Delete(g.id)
	g.AdvanceEpoch()
	g.countUncommittedBytes()
	g.ExpireWaiters(math.MaxInt64)
	g.releaseHeldAppends()
	g.resolveConfirmations()
	g.wakeReaders()
	g.endSync()
	g.GetProducerStore().Close()
	g.closeUnusedStore()
}

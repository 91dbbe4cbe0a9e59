package replicas

import (
	"maps"
	"math"
	"slices"

	"pacelog/internal/controller"
	"pacelog/internal/ids"
	"pacelog/internal/node/group"
	"pacelog/internal/raft"
	"pacelog/internal/replica"
)

// AddGroup registers a new replica. It sends no vote or acknowledgement before its base is durable.
func (d *Driver) AddGroup(g *group.Group) {
	d.Groups.RegisterGroup(g)
	d.Rollback.RestrictNewReplica(g)
	g.SaveBase()
	g.WaitForRecord(g.WaitForSync())
	// Backfill must first drop the blocks that it has received for an earlier replica of the group.
	d.WaitUntil(func() bool {
		return g.IsClosed || d.CatchUp.GetProgress(g.ID) == nil
	}, func() { d.Stores.OpenStore(g) })
	if g.ID == ids.MetadataGroup {
		d.Metadata.RestartCatalog()
	}
}

func (d *Driver) CreateGroup(id ids.Group, self raft.Member, checkpoint *raft.Checkpoint) *group.Group {
	g, err := d.Groups.NewGroup(id, d.Random.Uint64(), func(host replica.Host) (*replica.Replica, error) {
		return replica.New(host, self, checkpoint)
	})
	if err != nil {
		d.Logger.Error("dropped a malformed checkpoint", "group", id, "error", err)
		return nil
	}
	d.AddGroup(g)
	return g
}

// BootstrapGroup creates this node's replica of a new group, if this incarnation is one of initialVoters.
func (d *Driver) BootstrapGroup(id ids.Group, initialVoters []controller.InitialVoter) {
	if membership, self := d.PlanInitialMembership(id, initialVoters); membership != nil {
		d.CreateGroup(id, self, replica.NewFirstCheckpoint(membership))
	}
}

// PlanInitialMembership returns nil unless this incarnation is one of initialVoters, and has never had the replica.
func (d *Driver) PlanInitialMembership(id ids.Group, initialVoters []controller.InitialVoter) (*raft.Membership, raft.Member) {
	index := slices.Index(initialVoters, controller.InitialVoter{
		Node: d.Config.ID, Incarnation: d.Directory.GetIncarnation(),
	})
	if index < 0 || d.Groups.FindGroup(id) != nil || d.tombstones[id] != 0 {
		return nil, raft.Member{}
	}
	membership := &raft.Membership{NextID: raft.ReplicaID(len(initialVoters) + 1)}
	for i, voter := range initialVoters {
		membership.Members = append(membership.Members, raft.Member{
			ID: raft.ReplicaID(i + 1), Node: voter.Node, Incarnation: voter.Incarnation, IsVoter: true,
		})
	}
	return membership, membership.Members[index]
}

// RemoveGroup ends a replica for good. Its files go once its tombstone is durable, so that it never
// answers again without them.
func (d *Driver) RemoveGroup(g *group.Group, deletesStore bool) {
	// Stepping down can save entries. After the tombstone, a replay would take them for damage.
	if g.GetRole() == raft.Leader {
		g.StepDown(raft.Cause{Reason: raft.ReasonLeaderLost})
	}
	d.tombstones[g.ID] = g.GetSelf().ID
	d.SaveTombstone(g.ID)
	d.removalSequence = d.WAL.GetOpenSequence()
	d.Groups.UnregisterGroup(g)
	d.closeGroup(g)
	if deletesStore {
		d.WAL.AfterSync(func() { d.Stores.DeleteStore(g) })
	}
}

// HasUnsyncedRemoval reports whether a restart could still find a replica that has been removed.
func (d *Driver) HasUnsyncedRemoval() bool { return d.removalSequence > d.WAL.GetSyncedSequence() }

// closeGroup fails the replica's requests and releases its store.
func (d *Driver) closeGroup(g *group.Group) {
	g.ResolveWaiters()
	g.MarkClosed()
	d.hasClosedGroup = true
	d.Admission.CountUncommittedBytes(g)
	g.ExpireWaiters(math.MaxInt64)
	d.Appends.ReleaseHeldAppends(g)
	d.Access.ResolveConfirmations(g)
	d.Reads.WakeReaders(g)
	d.Flusher.EndSync(g)
	g.GetProducerStore().Close()
	d.Stores.CloseUnusedStore(g)
}

// CloseGroups closes every replica, without a tombstone, when the node stops.
func (d *Driver) CloseGroups() {
	for _, g := range d.Groups.ListGroups() {
		d.closeGroup(g)
	}
	d.Groups.UnregisterAllGroups()
}

// RemoveIfExcluded removes the local replica if the committed membership has left it out.
func (d *Driver) RemoveIfExcluded(id ids.Group, membership *raft.Membership) {
	if g := d.Groups.FindGroup(id); g != nil && membership.HasRemoved(g.GetSelf().ID) {
		d.LogSummary.AddEvent("replicas removed from this node", "", id)
		d.Recovery.RemoveExcluded(g, membership)
	}
}

// GetMinTerm returns a term that group id has reached or reserved, by its tombstone and the lineage. A recovery advances
// replica IDs and terms alike.
func (d *Driver) GetMinTerm(id ids.Group) uint64 {
	generation := raft.GetGeneration(uint64(d.tombstones[id]) + 1)
	if id == ids.MetadataGroup {
		generation = max(generation, d.Directory.GetIdentity().Lineage.GetGeneration())
	}
	return raft.GetFirstTerm(generation)
}

// ReconcileGroups removes the replicas of deleted groups, and creates those of which this node is an initial voter.
// It visits only the groups that change affects. If those are all, localGroups is the result of catalog.ListNodeGroups
// for this node.
func (d *Driver) ReconcileGroups(previous, catalog *controller.Catalog, change controller.Change, localGroups []ids.Group) {
	if !d.Metadata.IsCatalogFromPeer() { // otherwise the stored catalog would create the replicas again after a restart
		maps.DeleteFunc(d.tombstones, func(id ids.Group, _ raft.ReplicaID) bool { return catalog.IsDeleted(id) })
	}
	for _, g := range group.SelectAffected(d.Groups.ListGroups(), d.Groups.FindGroup, change) {
		g.ApplyCatalog(catalog)
		if catalog.IsDeleted(g.ID) {
			d.RemoveGroup(g, true)
		}
	}
	groupIDs := change.Groups
	if change.AffectsAllGroups {
		d.placedCount, groupIDs = 0, localGroups
	}
	for _, id := range groupIDs {
		if !change.AffectsAllGroups && d.isPlaced(previous, id) {
			d.placedCount--
		}
		if d.isPlaced(catalog, id) {
			d.placedCount++
		}
		if placement := catalog.Groups[id]; placement != nil && !catalog.IsRestoredGroup(id) {
			d.BootstrapGroup(id, placement.InitialVoters)
		}
	}
	// A replica from before a recorded recovery would acknowledge appends that the recovered one replaces.
	for _, g := range group.SelectAffected(d.Groups.ListGroups(), d.Groups.FindGroup, change) {
		if g.PrecedesRecovery() && !d.Rollback.IsDiverged(g) {
			d.Rollback.StopReplica(g)
		}
	}
}

func (d *Driver) isPlaced(catalog *controller.Catalog, id ids.Group) bool {
	placement := catalog.Groups[id]
	return placement != nil && slices.Contains(placement.Voters, d.Config.ID) && !catalog.IsGroupOfRestoringTopic(id)
}

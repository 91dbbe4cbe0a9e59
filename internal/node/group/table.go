package group

import (
	"slices"
	"time"

	"pacelog/internal/batch"
	"pacelog/internal/ids"
	"pacelog/internal/node/nodeerr"
	"pacelog/internal/node/walwriter"
	"pacelog/internal/replica"
)

// NewGroup returns the host of the replica that build creates. It is not in the table, so any goroutine may call this.
func (t *Table) NewGroup(
	id ids.Group, storeID uint64, build func(replica.Host) (*replica.Replica, error),
) (*Group, error) {
	g := &Group{table: t, ID: id, StoreID: storeID, Attachments: Registry.NewSet()}
	var err error
	g.Replica, err = build(g)
	return g, err
}

// DecodeGroup is NewGroup from a replayed base.
func (t *Table) DecodeGroup(base walwriter.Record) (*Group, error) {
	g, err := t.NewGroup(ids.Group(base.ID), base.Body.GetUint(), func(host replica.Host) (*replica.Replica, error) {
		return replica.DecodeBase(host, base.Body)
	})
	g.Pin, g.rebaseShare = base.Pin, 1
	return g, err
}

// FindGroup returns nil if this node has no replica of the group.
func (t *Table) FindGroup(id ids.Group) *Group { return t.groups[id] }

// PrepareDraft is that of the group's replica, if there is one. Any goroutine may call it.
func (t *Table) PrepareDraft(id ids.Group, data batch.Batch) replica.Draft {
	if found, isFound := t.published.Load(id); isFound {
		return found.(*replica.Replica).PrepareDraft(data)
	}
	return replica.Draft{}
}

// UnregisterGroup leaves earlier results of ListGroups intact, so it may be called while iterating over one.
func (t *Table) UnregisterGroup(g *Group) {
	delete(t.groups, g.ID)
	t.published.Delete(g.ID)
	g.Activate()
	shard := g.getShard()
	g.isRegistered, t.hasRemovedGroups, t.isSharingStale, shard.hasRemovedGroups, shard.activity.isChanged = false, true, true, true, true
	g.setBaseBytes(0)
}

func (t *Table) UnregisterAllGroups() {
	clear(t.groups)
	t.published.Clear()
	for _, g := range t.groupList {
		g.Activate()
	}
	t.groupList, t.active = nil, activeSet{}
	for _, shard := range t.shards {
		shard.activity = shardActivity{}
	}
}

func (t *Table) RegisterGroup(g *Group) {
	t.groups[g.ID] = g
	t.published.Store(g.ID, g.Replica)
	activity := &g.getShard().activity
	t.groupList, activity.groups = append(t.groupList, g), append(activity.groups, g)
	g.isRegistered, activity.isChanged = true, true
	g.Activate()
	g.ApplyCatalog(t.Metadata.GetCatalog())
	g.HandleSynced(t.WAL.GetSyncedSequence())
}

func (t *Table) GetMissingGroupError(id ids.Group) error {
	if t.Metadata.GetCatalog().IsDeleted(id) {
		return nodeerr.ErrUnknownGroup
	}
	return nodeerr.ErrNotLeader
}

// HasNewMembership reports that TickSharedGroups has yet to see the membership.
func (g *Group) HasNewMembership() bool {
	membership := g.GetMembership()
	return g.sharedMembership == nil || g.sharedMembership != membership && !slices.Equal(g.sharedMembership.Members, membership.Members)
}

// TickSharedGroups tells the peer table which nodes vote in a group together with this one.
func (t *Table) TickSharedGroups() {
	if !t.IsDue(250*time.Millisecond, 0) {
		return
	}
	for _, g := range t.ListActiveGroups() {
		t.isSharingStale, g.sharedMembership = t.isSharingStale || g.HasNewMembership(), g.GetMembership()
	}
	if !t.isSharingStale {
		return
	}
	t.isSharingStale = false
	t.Peers.ClearSharedGroups()
	for _, g := range t.ListGroups() {
		if g.IsVoter() {
			for _, member := range g.GetMembership().Members {
				if member.CanVote() {
					t.Peers.MarkSharedGroup(member.Node)
				}
			}
		}
	}
}

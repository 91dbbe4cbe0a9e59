// Package group holds a node's replicas, and connects each to the WAL, the peers and its settings.
package group

import (
	"slices"
	"sync"

	"pacelog/internal/ids"
	"pacelog/internal/node/process"
)

// Table holds the replicas that are open.
type Table struct {
	*process.Context
	Dependencies

	newerConfigs sync.Map // by ids.Group, the *controller.TopicConfig of a log that is ahead of the catalog
	published    sync.Map // by ids.Group, the *replica.Replica of each of groups; for PrepareDraft only

	groups           map[ids.Group]*Group
	groupList        []*Group // in a deterministic order
	hasRemovedGroups bool     // in groupList
	active           activeSet
	isSharingStale   bool // see TickSharedGroups

	shards                       []*Shard
	scheduledShards, spareShards []*Shard
	workCount                    int // of scheduledShards
}

// Init must precede any other call.
func (t *Table) Init(context *process.Context, dependencies Dependencies) {
	t.Context, t.Dependencies = context, dependencies
	t.groups = map[ids.Group]*Group{}
	t.createShards()
}

// ListGroups returns the replicas in a deterministic order. The caller does not modify the slice.
// Periodic work uses ListActiveGroups.
func (t *Table) ListGroups() []*Group {
	if t.hasRemovedGroups {
		t.groupList, t.hasRemovedGroups = slices.DeleteFunc(slices.Clone(t.groupList), (*Group).isUnregistered), false
	}
	return t.groupList
}

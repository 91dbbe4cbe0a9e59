// Package replicas creates, replays and removes a node's replicas, and gives them their messages and ticks.
package replicas

import (
	"pacelog/internal/ids"
	"pacelog/internal/node/attachment"
	"pacelog/internal/node/group"
	"pacelog/internal/node/leaders"
	"pacelog/internal/node/process"
	"pacelog/internal/raft"
)

// Driver fixes the order in which the other components act on one replica.
type Driver struct {
	*process.Context
	Dependencies

	membershipChanges leaders.ChangeWindow

	removalSequence   uint64 // the WAL write with the latest removal
	placedCount       int    // groups whose voters should include this node
	decoded           raft.Message
	workers           []*shardWorker // by the index of their shard
	inboxBytes        int            // of all workers
	hasClosedGroup    bool           // since the last RunShards; its dispatched appends still hold tickets
	tombstones        map[ids.Group]raft.ReplicaID
	tailBytes         int
	isGroupTickPosted bool

	storeScan, compactionScan process.Scan
	storeScanPosition         int64 // of the WAL, at the last run
	hasCompactionCandidate    bool
}

// Init must precede any other call, and follow that of Groups.
func (d *Driver) Init(context *process.Context, dependencies Dependencies) {
	d.Context, d.Dependencies, d.compactionScan.Phase = context, dependencies, 1
	for _, shard := range d.Groups.ListShards() {
		d.workers = append(d.workers, &shardWorker{
			ShardDependencies: d.getShardDependencies(), shard: shard, deferredGroups: map[ids.Group]bool{},
		})
	}
}

// groupState is this package's state for one replica.
type groupState struct {
	settledOffset int64
}

var groupKey = attachment.Register[groupState](&group.Registry)

func getState(g *group.Group) *groupState { return groupKey.Get(g.Attachments) }

func (d *Driver) GetPlacedCount() int { return d.placedCount }

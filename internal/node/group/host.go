package group

import (
	"time"

	"pacelog/internal/controller"
	"pacelog/internal/ids"
	"pacelog/internal/node/walwriter"
	"pacelog/internal/raft"
	"pacelog/internal/replica"
	"pacelog/internal/version"
	"pacelog/internal/wire"
)

// leaderContactTimeout is how long after the start a replica waits for the first message of a leader that has announced itself.
// Each replica of the node adds leaderContactInterval, because the leaders are activated in turn.
const (
	leaderContactTimeout  = 5 * time.Second
	leaderContactInterval = time.Millisecond
)

// The methods of replica.Host may run on the thread of the replica's shard. They change the node only through the Shard.

func (g *Group) Now() time.Duration { return g.table.Now() }

func (g *Group) GetWallTime() time.Time { return g.table.Peers.GetTimeBounds().Latest }

func (g *Group) GetAppendTime() time.Time { return g.table.Peers.GetAppendTime() }

func (g *Group) GetJitter(limit time.Duration) time.Duration {
	return time.Duration(g.getShard().output.random.Int64N(int64(limit)))
}

func (g *Group) GetLink(node ids.Node) *raft.Link {
	return &g.getShard().output.peers.EnsurePeer(node).Link
}

func (g *Group) GetElectionPriority() raft.ElectionPriority {
	// After a restart, the pre-votes of all replicas would activate every idle replica of the peers at once.
	timeout := leaderContactTimeout + time.Duration(len(g.table.groups))*leaderContactInterval
	if !g.HasHadLeader() && g.Now()-g.table.GetStartTime() < timeout && g.table.Routes.HasLiveRemoteLeader(g.ID) {
		return raft.Ineligible
	}
	return g.table.Health.GetElectionPriority()
}

func (g *Group) Send(to ids.Node, message *raft.Message) {
	g.getShard().output.peers.SendRaftMessage(g.ID, to, message)
}

func (g *Group) BeginRecord() *wire.Writer {
	return g.getShard().output.wal.BeginRecord(walwriter.RecordRaft, uint64(g.ID))
}

func (g *Group) EndRecord(isLazy bool) uint64 {
	s := g.getShard()
	s.output.wal.EndRecord(isLazy)
	s.noteActivity()
	return g.WaitForSync()
}

func (g *Group) GetOpenSequence() uint64 { return g.table.WAL.GetOpenSequence() }

func (g *Group) AddOmittedBytes(byteCount int) { g.getShard().output.wal.AddOmittedBytes(byteCount) }

func (g *Group) MarkDirty() {
	if !g.isDirty || g.activity.isIdle {
		g.Activate()
		g.RequestSettling()
	}
}

// RequestSettling is MarkDirty for an event that gives periodic work nothing to do.
func (g *Group) RequestSettling() {
	if !g.isDirty {
		s := g.getShard()
		g.isDirty, s.dirtyGroups = true, append(s.dirtyGroups, g)
		s.AddWork(1)
	}
}

func (g *Group) GetEpoch() uint64 { return g.table.Rounds.GetEpoch() }

func (g *Group) AdvanceEpoch() { g.getShard().advanceEpoch() }

// GetQuiescenceKey implements replica.Host. Every node has a replica of the metadata group, and judges its catalog by that replica's heartbeats.
func (g *Group) GetQuiescenceKey() uint64 {
	if g.ID == ids.MetadataGroup || g.GetState().GetClusterVersion() < version.Cluster5 {
		return 0
	}
	return uint64(g.ID)
}

func (g *Group) CanFillDisk() bool { return g.ID != ids.MetadataGroup }

func (g *Group) GetCatalogGeneration() uint64 { return g.table.Metadata.GetCatalogVersion().Generation }

// MayPrecedeRecovery implements replica.Host.
func (g *Group) MayPrecedeRecovery() bool { return g.table.Metadata.MayPrecedeRecovery() }

// GetTopicGroupCount implements replica.Host.
func (g *Group) GetTopicGroupCount() int {
	if g.Placement != nil {
		if topic := g.table.Metadata.GetCatalog().Topics[g.Placement.Topic]; topic != nil {
			return len(topic.Groups)
		}
	}
	return 0
}

// HasRetainedGroups implements replica.Host.
func (g *Group) HasRetainedGroups(count replica.Version) bool {
	if count.Number < 1 || count.Number > int64(g.GetTopicGroupCount()) {
		return false
	}
	catalog := g.table.Metadata.GetCatalog()
	return catalog.IsCreatedBefore(catalog.Topics[g.Placement.Topic].Groups[count.Number-1], count.Generation+1)
}

// GetPredecessorEndTime implements replica.Host. An earlier group of the same name ended when its topic was
// deleted, or when a recovery of the metadata group forgot it.
func (g *Group) GetPredecessorEndTime() (endTime int64) {
	if g.Placement != nil {
		endTime = g.table.Metadata.GetCatalog().GetNameReleaseTime(g.Placement.Topic)
	}
	if metadata := g.table.FindGroup(ids.MetadataGroup); metadata != nil && controller.IsCreatedAfterRecovery(g.ID) {
		endTime = max(endTime, metadata.GetState().LastRecovery.Time)
	}
	return endTime
}

func (g *Group) ReserveProducerMemory(byteCount int) error {
	return g.table.Producers.ReserveTableMemory(g, byteCount)
}

func (g *Group) IsOwnerRevoked(owner uint64) bool {
	return g.table.Metadata.GetCatalog().IsOwnerRevoked(owner)
}

// GetCurrentOwner implements replica.Host.
func (g *Group) GetCurrentOwner(stored uint64, offset int64) uint64 {
	return g.table.Metadata.GetCatalog().GetCurrentOwner(g.ID, stored, offset)
}

func (g *Group) IsSameUser(revokedOwner uint64, name string) bool {
	return g.table.Metadata.GetCatalog().IsSameUser(revokedOwner, name)
}

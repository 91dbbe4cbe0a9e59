package replicas

import (
	"pacelog/internal/ids"
	"pacelog/internal/node/group"
	"pacelog/internal/node/peers"
	"pacelog/internal/raft"
	"pacelog/internal/replica"
	"pacelog/internal/wire"
)

// maxInboxBytes is the size of the queued messages from which they do not wait for the end of a cycle.
const maxInboxBytes = 1 << 20

// columnarBytesPerWork are decoded in about the time of one message; see group.Shard.AddWork.
const columnarBytesPerWork = 1 << 10

// ReceiveRaftMessage consumes one consensus message of a frame, which a busy node queues for its shard.
func (d *Driver) ReceiveRaftMessage(p *peers.Peer, r *wire.Reader) {
	id := ids.Group(r.GetUint())
	body := r.Buffer
	if d.decoded.Decode(r); r.Err != nil {
		return
	}
	d.Batching.CountMessage(d.decoded.Kind)
	columnarBytes := d.decoded.CountColumnarBytes()
	if !d.shouldQueueMessage(id, columnarBytes) {
		d.handleMessage(p, id, &d.decoded)
		return
	}
	w, body := d.workers[d.Groups.GetShard(id).Index], body[:len(body)-len(r.Buffer)]
	w.inbox = append(w.inbox, queuedMessage{p, p.BootID, id, body})
	w.shard.AddWork(max(1, len(d.decoded.Entries)) + columnarBytes/columnarBytesPerWork)
	d.inboxBytes += len(body)
}

// shouldQueueMessage is false for the metadata group, because all shards read that replica.
func (d *Driver) shouldQueueMessage(id ids.Group, columnarBytes int) bool {
	return id != ids.MetadataGroup && (d.inboxBytes > 0 || d.UsesShards || columnarBytes > 0)
}

// IsShardRunDue reports that RunShards must not wait for the end of a cycle.
func (d *Driver) IsShardRunDue() bool { return d.inboxBytes >= maxInboxBytes || d.hasClosedGroup }

// handleMessage runs on the loop.
func (d *Driver) handleMessage(p *peers.Peer, id ids.Group, message *raft.Message) {
	g := d.Groups.FindGroup(id)
	if g == nil || g.GetSelf().ID < message.To {
		g = d.handleMessageForMissingReplica(p, id, message)
		if g == nil {
			return
		}
	}
	if message.Kind.IsElection() {
		d.NoteActivity()
	}
	if g.GetSelf().ID != message.To || !d.Rollback.AdvanceVerification(g) {
		return
	}
	if g.ContradictsCommitted(message) {
		d.Rollback.StopDiverged(g)
		return
	}
	// A follower that cannot keep up drops what it has no room for. The leader sends it again, or a checkpoint.
	if (len(message.Entries) > 0 || message.Checkpoint != nil) && !d.Health.CanSaveAsFollower() &&
		!d.isExempt(g, message) {
		return
	}
	if d.Compactor.MustDropRecords(g) && replica.HasRecords(message.Entries) {
		return
	}
	commit := g.GetCommitIndex()
	stepMessage(g, p, message, d.Health)
	if message.Checkpoint != nil && g.GetCommitIndex() != commit {
		d.Counters.CheckpointInstallCount++
	}
}

func stepMessage(g *group.Group, from *peers.Peer, message *raft.Message, health ShardHealth) {
	message.Entries = health.LimitFollowerEntries(message.Entries)
	g.Step(from.ID, message)
	// Such heartbeats only confirm a read. Consensus calls MarkDirty if one ends the quiescence.
	if g.IsIdle() && (message.Kind == raft.MessageQuiesce || message.Kind == raft.MessageHeartbeatReply) {
		g.RequestSettling()
	} else {
		g.MarkDirty()
	}
}

// isExempt lets small control entries through a full WAL, because they are what frees a full disk.
func (d *Driver) isExempt(g *group.Group, message *raft.Message) bool {
	if d.WAL.GetWriteError() != nil || d.WAL.GetQueuedBytes() >= d.Limits.WALQueueBytes || message.Checkpoint != nil {
		return false
	}
	return g.ID == ids.MetadataGroup || !replica.HasRecords(message.Entries)
}

// handleMessageForMissingReplica asks for a checkpoint, and creates the replica from it.
func (d *Driver) handleMessageForMissingReplica(p *peers.Peer, id ids.Group, message *raft.Message) *group.Group {
	if message.To <= d.tombstones[id] || d.Metadata.GetCatalog().IsDeleted(id) ||
		p.Cluster != d.Directory.GetCluster() {
		return nil
	}
	if message.Kind == raft.MessageAppend {
		d.Peers.SendRaftMessage(id, p.ID, message.NewMissingReply())
	}
	if message.Kind != raft.MessageCheckpoint || !d.WAL.CanSaveEntries() {
		return nil
	}
	membership := message.Checkpoint.Membership
	self, isMember := membership.FindMember(message.To)
	if !isMember || self.Node != d.Config.ID || self.Incarnation != d.Directory.GetIncarnation() ||
		!d.Rollback.IsConfirmedBy(membership) {
		return nil
	}
	if old := d.Groups.FindGroup(id); old != nil {
		if !membership.HasRemoved(old.GetSelf().ID) || !d.Recovery.RemoveExcluded(old, membership) {
			return nil
		}
	}
	return d.CreateGroup(id, self, message.Checkpoint)
}

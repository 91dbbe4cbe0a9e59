package peers

import (
	"pacelog/internal/ids"
	"pacelog/internal/raft"
	"pacelog/internal/transport"
	"pacelog/internal/wire"
)

// ShardOutbox collects consensus messages on one thread, while the table does not change. Its methods are those of
// Table.
type ShardOutbox struct {
	table    *Table
	bodies   wire.Writer
	messages []outgoingMessage
	newPeers []ids.Node
}

// outgoingMessage is the content of ShardOutbox.bodies from the end of its predecessor to end.
type outgoingMessage struct {
	peer *Peer
	lane transport.Lane
	end  wire.Mark
}

// OpenShardOutbox prepares o, which is new or merged.
func (t *Table) OpenShardOutbox(o *ShardOutbox) { o.table, o.bodies.SharesValues = t, true }

// MergeShardOutbox adds the messages of o to the next frames.
func (t *Table) MergeShardOutbox(o *ShardOutbox) {
	for _, id := range o.newPeers {
		t.EnsurePeer(id)
	}
	var start wire.Mark
	for _, message := range o.messages {
		t.openRaftOutbox(message.peer, message.lane).PutRange(&o.bodies, start, message.end)
		start = message.end
	}
	o.bodies.Reset()
	if cap(o.bodies.Buffer) > min(2*maxOutboxBytes, t.Limits.WALQueueBytes/32) {
		o.bodies.Buffer = nil
	}
	o.messages, o.newPeers = o.messages[:0], nil
}

func (o *ShardOutbox) SendRaftMessage(id ids.Group, to ids.Node, message *raft.Message) {
	if p := o.EnsurePeer(to); p.HasAcceptedBoot {
		encodeRaftMessage(&o.bodies, id, message)
		o.messages = append(o.messages, outgoingMessage{p, selectLane(message), o.bodies.GetMark()})
	}
}

// EnsurePeer returns the peer that is in the table, or that the merge will add.
func (o *ShardOutbox) EnsurePeer(id ids.Node) *Peer {
	if p := o.table.FindPeer(id); p != nil {
		return p
	}
	o.newPeers = append(o.newPeers, id)
	reserved, _ := o.table.reservedPeers.LoadOrStore(id, o.table.newPeer(id))
	return reserved.(*Peer)
}

package node

import (
	"encoding/binary"
	"time"

	"pacelog/internal/ids"
	"pacelog/internal/raft"
	"pacelog/internal/transport"
	"pacelog/internal/version"
	"pacelog/internal/wire"
)

// A frame starts with the sender's boot ID and durable WAL sequence, followed by messages of these kinds.
// The values are part of the peer protocol.
const (
	messageHeartbeat byte = iota + 1 // alone in its frame
	messageRaft
	messageAnnouncement
	messagePing
	messagePong
	messageRound
	messageRoundReply
	messageCatchUp // takes the rest of the frame
	messageCall
	messageReply
	messageVersion   // the sender's cluster version; first in every frame from version.Cluster3 on
	messageLinkProbe // from version.Cluster3 on
)

const (
	// maxOutboxBytes is the size at which a frame is sent without waiting for the end of the batch.
	maxOutboxBytes = 256 << 10
	pingInterval   = 25 * time.Millisecond
)

// getOutbox returns the writer of the next frame to p on lane.
func (n *Node) getOutbox(p *peer, lane transport.Lane) *wire.Writer {
	if !p.isQueuedForSend {
		p.isQueuedForSend = true
		n.sendQueue = append(n.sendQueue, p)
	}
	if len(p.outboxes[lane].Buffer) >= maxOutboxBytes {
		n.sendOutbox(p, lane)
	}
	return &p.outboxes[lane]
}

// sendFrames keeps small frames of the live lane unless isDue.
func (n *Node) sendFrames(isDue bool) {
	delayed := n.sendQueue[:0]
	for _, p := range n.sendQueue {
		if len(p.outboxes[transport.Control].Buffer) > 0 {
			n.sendOutbox(p, transport.Control)
		}
		size := len(p.outboxes[transport.Live].Buffer)
		if p.isQueuedForSend = size > 0 && size < maxDelayedBytes && !isDue; p.isQueuedForSend {
			delayed = append(delayed, p)
		} else if size > 0 {
			n.sendOutbox(p, transport.Live)
		}
	}
	n.sendQueue = delayed
}

func (n *Node) sendOutbox(p *peer, lane transport.Lane) {
	outbox := &p.outboxes[lane]
	// A frame with only a pong carries no ping, or idle peers would never stop.
	if lane == transport.Live && n.now()-p.lastPing >= pingInterval && (outbox.Buffer[0] != messagePong || len(outbox.Buffer) > 1+binary.MaxVarintLen64) {
		p.lastPing = n.now()
		outbox.PutByte(messagePing)
		outbox.PutInt(int64(n.loop.Now()))
	}
	if isSent := n.sendFrame(p.id, lane, outbox.Buffer); lane == transport.Live {
		n.settleOutboxCalls(p, isSent)
	}
	if outbox.Buffer = outbox.Buffer[:0]; cap(outbox.Buffer) > 4*maxOutboxBytes {
		outbox.Buffer = nil
	}
}

func (n *Node) sendFrame(to ids.Node, lane transport.Lane, parts ...[]byte) bool {
	if n.isStopped || n.networkStartTime == 0 {
		return false
	}
	header := &n.frameHeader
	header.Buffer = header.Buffer[:0]
	header.PutUint(n.getBoot().id)
	header.PutUint(n.wal.syncedSequence)
	if n.identity.Format >= version.Cluster3 {
		header.PutByte(messageVersion)
		header.PutByte(byte(n.identity.Format))
	}
	n.frameParts = append(append(n.frameParts[:0], header.Buffer), parts...)
	isSent := n.network.Send(to, lane, n.frameParts...)
	clear(n.frameParts)
	return isSent
}

func (n *Node) sendRaftMessage(id ids.Group, to ids.Node, message *raft.Message) {
	lane := transport.Live
	if message.Kind.IsElection() {
		lane = transport.Control
	}
	if p := n.getPeer(to); p.acceptsUs {
		w := n.getOutbox(p, lane)
		w.PutByte(messageRaft)
		w.PutUint(uint64(id))
		message.Encode(w)
	}
}

// frameHandler is the node as its network's handler.
type frameHandler Node

func (h *frameHandler) HandleConnect(id ids.Node, lane transport.Lane) {
	n := (*Node)(h)
	p := n.getPeer(id)
	switch lane {
	case transport.Control:
		p.needsDirectory = true
		n.sendHeartbeat(p)
	case transport.Live:
		p.link.Connection++
	}
}

func (h *frameHandler) HandleRefusal(id ids.Node) {
	n := (*Node)(h)
	if p := n.getPeer(id); !n.isStopped {
		p.lastHeard = 0
		n.updateLiveness(p)
	}
}

func (h *frameHandler) HandleFrame(id ids.Node, lane transport.Lane, payload []byte) {
	n := (*Node)(h)
	if n.isStopped || id == n.config.ID {
		return
	}
	p := n.getPeer(id)
	r := wire.Reader{Buffer: payload}
	bootID, sequence := r.GetUint(), r.GetUint()
	peerVersion := version.OldestCluster
	if len(r.Buffer) > 1 && r.Buffer[0] == messageVersion {
		peerVersion, r.Buffer = version.Cluster(r.Buffer[1]), r.Buffer[2:]
	}
	if peerVersion > n.getMaxClusterVersion() {
		return
	}
	if len(r.Buffer) > 0 && r.Buffer[0] == messageHeartbeat {
		n.handleHeartbeat(p, bootID, peerVersion, &wire.Reader{Buffer: r.Buffer[1:]})
		r.Buffer = nil
	}
	if bootID != p.bootID || bootID == 0 {
		return
	}
	p.witness.sequence = max(p.witness.sequence, sequence)
	if p.lastHeard != 0 && n.now() < p.healthExpiry {
		p.lastHeard = n.now()
	}
	if peerVersion > n.identity.Format {
		if len(r.Buffer) > 0 {
			n.version.deferFrame(deferredFrame{id, lane, payload})
		}
		n.raiseClusterVersion(peerVersion)
		return
	}
	for len(r.Buffer) > 0 && !n.isStopped {
		n.handleMessage(p, lane, &r)
	}
	if r.Err != nil {
		n.logger.Error("dropped the rest of a malformed frame", "peer", id)
	}
}

func (n *Node) handleMessage(p *peer, lane transport.Lane, r *wire.Reader) {
	switch kind := r.GetByte(); kind {
	case messageRaft:
		id := ids.Group(r.GetUint())
		if n.decoded.Decode(r); r.Err == nil {
			n.batching.countMessage(n.decoded.Kind)
			n.handleRaftMessage(p, id, &n.decoded)
		}
	case messageAnnouncement:
		n.handleAnnouncement(p, r)
	case messagePing:
		sentTime := r.GetInt()
		w := n.getOutbox(p, transport.Live)
		w.PutByte(messagePong)
		w.PutInt(sentTime)
	case messagePong:
		if roundTrip := n.loop.Now() - time.Duration(r.GetInt()); roundTrip >= 0 && roundTrip < time.Minute {
			n.backfill.ObserveRoundTrip(p.id, roundTrip)
		}
	case messageLinkProbe:
		n.leading.links.HandleMessage(n.loop.Now(), p.id, r)
	case messageRound:
		n.handleRound(p, r)
	case messageRoundReply:
		n.handleRoundReply(p, r)
	case messageCatchUp:
		n.backfill.HandleMessage(p.id, r.Buffer)
		r.Buffer = nil
	case messageCall:
		n.handleCall(p, lane, r)
	case messageReply:
		n.handleReply(p, r)
	default:
		r.Fail()
	}
}

package peers

import (
	"cmp"
	"encoding/binary"
	"time"

	"pacelog/internal/ids"
	"pacelog/internal/leadership"
	"pacelog/internal/raft"
	"pacelog/internal/transport"
	"pacelog/internal/version"
	"pacelog/internal/wire"
)

// maxDelayedBytes is the frame size from which waiting gains nothing.
const maxDelayedBytes = 32 << 10

// A frame starts with the sender's boot ID and durable WAL sequence, followed by messages of these kinds.
// The values are part of the peer protocol.
const (
	messageHeartbeat byte = iota + 1 // alone in its frame
	MessageRaft
	MessageAnnouncement
	messagePing
	messagePong
	MessageRound
	MessageRoundReply
	MessageCatchUp // takes the rest of the frame
	MessageCall
	MessageReply
	messageVersion // the sender's cluster version; first in every frame, except from a node of release 0.4.0 without a cluster
	MessageLinkProbe
	MessageAnnouncementRequest
	messageProbe
	messageMissShare        // only to a peer that supports version.Cluster5
	MessageQuiescenceDigest // from version.Cluster5 on
	MessageQuiescenceReply
)

const (
	// maxOutboxBytes is the size at which a frame is sent without waiting for the end of the batch.
	maxOutboxBytes = 256 << 10
	pingInterval   = 25 * time.Millisecond
)

// OpenOutbox returns the writer of the next frame to p on lane.
func (t *Table) OpenOutbox(p *Peer, lane transport.Lane) *wire.Writer {
	if !p.isQueuedForSend {
		p.isQueuedForSend = true
		t.sendQueue = append(t.sendQueue, p)
	}
	if p.outboxes[lane].GetSize() >= maxOutboxBytes {
		t.sendOutbox(p, lane)
	}
	p.outboxes[lane].SharesValues = true
	return &p.outboxes[lane]
}

// SendFrames keeps small frames of the live lane unless isDue.
func (t *Table) SendFrames(isDue bool) {
	delayed := t.sendQueue[:0]
	for _, p := range t.sendQueue {
		if len(p.outboxes[transport.Control].Buffer) > 0 {
			t.sendOutbox(p, transport.Control)
		}
		size := p.outboxes[transport.Live].GetSize()
		p.isQueuedForSend = size > 0 && size < maxDelayedBytes && !isDue
		if p.isQueuedForSend {
			delayed = append(delayed, p)
		} else if size > 0 {
			t.sendOutbox(p, transport.Live)
		}
	}
	t.sendQueue = delayed
}

func (t *Table) sendOutbox(p *Peer, lane transport.Lane) {
	outbox := &p.outboxes[lane]
	// A frame with only a pong carries no ping, or idle peers would never stop.
	if lane == transport.Live && t.Now()-p.lastPing >= pingInterval &&
		(outbox.Buffer[0] != messagePong || len(outbox.Buffer) > 1+binary.MaxVarintLen64) {
		p.lastPing, p.pingWaitStart = t.Now(), cmp.Or(p.pingWaitStart, t.Now())
		outbox.PutByte(messagePing)
		outbox.PutInt(int64(t.Loop.Now()))
	}
	if isSent := t.sendFrame(p.ID, lane, outbox, nil); lane == transport.Live {
		p.isLiveLaneRefusing = !isSent
		t.Events.HandleLiveFrameEnd(p, isSent)
	}
	outbox.Reset()
	if cap(outbox.Buffer) > 4*maxOutboxBytes {
		outbox.Buffer = nil
	}
}

// SendFrame copies parts.
func (t *Table) SendFrame(to ids.Node, lane transport.Lane, parts ...[]byte) bool {
	return t.sendFrame(to, lane, nil, parts)
}

// sendFrame sends outbox, or parts if that is nil. It also makes sure that a broken link is noticed as soon as with slow
// heartbeats.
func (t *Table) sendFrame(to ids.Node, lane transport.Lane, outbox *wire.Writer, parts [][]byte) bool {
	p := t.FindPeer(to)
	if p != nil && p.isExcluded {
		return false
	}
	if p != nil {
		t.scheduleProbe(p, max(p.lastReceipt, p.probe.sendTime)+SlowHeartbeatInterval)
	}
	var isSent bool
	if outbox == nil {
		isSent = t.transmitFrame(to, lane, parts...)
	} else {
		isSent = t.canTransmit() && t.Network.SendShared(to, lane, t.encodeFrameHeader(), outbox)
	}
	if !isSent && p != nil && lane != transport.Control {
		t.requestDial(p, lane)
	}
	return isSent
}

// requestDial makes p dial a data lane too, because a firewall may pass only its connections. A node dials a lane
// once it has a frame for it, which the reply to a probe is.
func (t *Table) requestDial(p *Peer, lane transport.Lane) {
	if p.Link.IsAlive && t.Now() >= p.nextDialRequest[lane] {
		p.nextDialRequest[lane] = t.Now() + SlowHeartbeatInterval
		t.transmitFrame(p.ID, transport.Control, []byte{MessageLinkProbe}, leadership.EncodeReplyRequest(lane))
	}
}

func (t *Table) canTransmit() bool { return !t.IsStopped() && t.networkStartTime != 0 }

// encodeFrameHeader returns a buffer that is valid until its next call.
func (t *Table) encodeFrameHeader() []byte {
	header := &t.frameHeader
	header.Buffer = header.Buffer[:0]
	header.PutUint(t.Directory.GetBoot().ID)
	header.PutUint(t.WAL.GetSyncedSequence())
	header.PutByte(messageVersion)
	header.PutByte(byte(t.Directory.GetClusterVersion()))
	return header.Buffer
}

func (t *Table) transmitFrame(to ids.Node, lane transport.Lane, parts ...[]byte) bool {
	if !t.canTransmit() {
		return false
	}
	t.frameParts = append(append(t.frameParts[:0], t.encodeFrameHeader()), parts...)
	isSent := t.Network.Send(to, lane, t.frameParts...)
	clear(t.frameParts)
	return isSent
}

func (t *Table) SendRaftMessage(id ids.Group, to ids.Node, message *raft.Message) {
	if p := t.EnsurePeer(to); p.HasAcceptedBoot {
		encodeRaftMessage(t.openRaftOutbox(p, selectLane(message)), id, message)
	}
}

func (t *Table) openRaftOutbox(p *Peer, lane transport.Lane) *wire.Writer {
	p.raftExpiry = t.Now() + inactivityTimeout
	t.activatePeer(p)
	return t.OpenOutbox(p, lane)
}

// OpenReplicationOutbox is OpenOutbox for a message that stands for those of several groups.
func (t *Table) OpenReplicationOutbox(p *Peer) *wire.Writer {
	return t.openRaftOutbox(p, transport.Live)
}

func selectLane(message *raft.Message) transport.Lane {
	if message.Kind.IsElection() || message.IsUrgent {
		return transport.Control
	}
	return transport.Live
}

func encodeRaftMessage(w *wire.Writer, id ids.Group, message *raft.Message) {
	w.PutByte(MessageRaft)
	w.PutUint(uint64(id))
	message.Encode(w)
}

// HandleConnect implements transport.Handler.
func (t *Table) HandleConnect(id ids.Node, lane transport.Lane) {
	p := t.EnsurePeer(id)
	switch lane {
	case transport.Control:
		t.Events.HandleControlConnect(p)
		t.SendHeartbeat(p)
	case transport.Live:
		p.Link.Connection++
		p.resetQueueDelay()
	}
}

// HandleRefusal implements transport.Handler.
func (t *Table) HandleRefusal(id ids.Node) {
	if p := t.EnsurePeer(id); !t.IsStopped() {
		p.LastHeard = 0
		t.updateLiveness(p)
	}
}

// HandleFrame implements transport.Handler.
func (t *Table) HandleFrame(id ids.Node, lane transport.Lane, payload []byte) {
	if t.IsStopped() || id == t.Config.ID {
		return
	}
	p := t.EnsurePeer(id)
	r := wire.Reader{Buffer: payload}
	bootID, sequence := r.GetUint(), r.GetUint()
	peerVersion := version.Cluster2
	if len(r.Buffer) > 1 && r.Buffer[0] == messageVersion {
		peerVersion, r.Buffer = version.Cluster(r.Buffer[1]), r.Buffer[2:]
	}
	if peerVersion > t.GetMaxClusterVersion() {
		return
	}
	provesLiveness := peerVersion <= t.Directory.GetClusterVersion() || !t.IsVersionStoreOverdue()
	if len(r.Buffer) > 0 && r.Buffer[0] == messageHeartbeat {
		if provesLiveness {
			t.handleHeartbeat(p, bootID, peerVersion, &wire.Reader{Buffer: r.Buffer[1:]})
		}
		r.Buffer = nil
	}
	if bootID != p.BootID || bootID == 0 {
		return
	}
	t.Rollback.ObserveSequence(p, sequence)
	if provesLiveness && p.LastHeard != 0 && t.Now() < p.healthExpiry {
		p.LastHeard = t.Now()
	}
	if peerVersion > t.Directory.GetClusterVersion() {
		if len(r.Buffer) > 0 {
			t.deferFrame(deferredFrame{id, lane, payload})
		}
		t.RaiseClusterVersion(peerVersion)
		return
	}
	for len(r.Buffer) > 0 && !t.IsStopped() {
		t.handleMessage(p, lane, &r)
	}
	if lane == transport.Live {
		p.recordLiveFrame(t.Now())
	}
	if r.Err != nil {
		t.Logger.Error("dropped the rest of a malformed frame", "peer", id)
	}
}

func (t *Table) handleMessage(p *Peer, lane transport.Lane, r *wire.Reader) {
	switch kind := r.GetByte(); kind {
	case messageProbe:
		t.handleProbe(p, r)
	case messageMissShare:
		t.handleMissShare(p, r)
	case messagePing:
		sentTime := r.GetInt()
		w := t.OpenOutbox(p, transport.Live)
		w.PutByte(messagePong)
		w.PutInt(sentTime)
	case messagePong:
		sendTime := time.Duration(r.GetInt())
		if roundTrip := t.Loop.Now() - sendTime; roundTrip >= 0 && roundTrip < maxQueueDelay {
			p.recordPong(sendTime, roundTrip)
			p.misses.link.ObserveRoundTrip(t.Now(), roundTrip, t.Metadata.GetCatalog().Settings.LatencyTarget)
			t.CatchUp.ObserveRoundTrip(p.ID, roundTrip)
			t.minRoundTrip = min(cmp.Or(t.minRoundTrip, roundTrip), roundTrip)
		}
	default:
		t.Events.HandlePeerMessage(p, lane, kind, r)
	}
}

// TakeMinRoundTrip returns the shortest round trip to any peer since its last call, or 0.
func (t *Table) TakeMinRoundTrip() (roundTrip time.Duration) {
	roundTrip, t.minRoundTrip = t.minRoundTrip, 0
	return roundTrip
}

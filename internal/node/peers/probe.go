package peers

import (
	"slices"
	"time"

	"pacelog/internal/ids"
	"pacelog/internal/transport"
	"pacelog/internal/wire"
)

// A probe asks for a heartbeat at once. A peer with sparse heartbeats is probed:
//   - when another node reports it as a suspect, or when it has reported this node;
//   - when this node reports a suspect, because more nodes may have failed, or this one may be cut off;
//   - once per SlowHeartbeatInterval while this node sends it anything else.
//
// A report never takes a node for down. Only the receiver's own unanswered probe does.

// suspicionDelay is how late a heartbeat must be for a report. It is also the least time between two reports, and
// between two scheduled probes of one peer.
const suspicionDelay = 250 * time.Millisecond

type probeState struct {
	dueTime  time.Duration // 0 unless a probe is scheduled
	sendTime time.Duration
	isOpen   bool // no heartbeat has arrived since sendTime
	// isReported means that some node has reported the peer since its last heartbeat, so this one need not.
	isReported bool
	reporter   *Peer // named in the next probe, so that the peer checks its link to that node
}

// scheduleProbe does nothing unless p is sparse.
func (t *Table) scheduleProbe(p *Peer, dueTime time.Duration) {
	if !p.isSparse() {
		return
	}
	dueTime = max(dueTime, p.probe.sendTime+suspicionDelay)
	if p.probe.dueTime == 0 || dueTime < p.probe.dueTime {
		p.probe.dueTime = dueTime
		t.activatePeer(p)
	}
}

func (t *Table) sendProbeIfDue(p *Peer) {
	if p.probe.dueTime != 0 && t.Now() >= p.probe.dueTime && !p.probe.isOpen {
		t.sendProbe(p, nil)
	}
}

func (t *Table) sendProbe(p *Peer, suspects []*Peer) {
	reporter := ids.NoNode
	if p.probe.reporter != nil {
		reporter = p.probe.reporter.ID
	}
	var w wire.Writer
	w.PutByte(messageProbe)
	w.PutInt(int64(reporter))
	w.PutCount(len(suspects))
	for _, suspect := range suspects {
		w.PutInt(int64(suspect.ID))
	}
	t.transmitFrame(p.ID, transport.Control, w.Buffer)
	p.probe.dueTime, p.probe.reporter = 0, nil
	if p.isSparse() && !p.probe.isOpen {
		p.probe.isOpen, p.probe.sendTime = true, t.Now()
		t.activatePeer(p)
	}
}

func (t *Table) handleProbe(p *Peer, r *wire.Reader) {
	t.SendHeartbeat(p)
	t.checkSuspect(ids.Node(r.GetInt()), nil)
	for count := r.GetCount(); count > 0 && r.Err == nil; count-- {
		t.checkSuspect(ids.Node(r.GetInt()), p)
	}
}

func (t *Table) checkSuspect(id ids.Node, reporter *Peer) {
	suspect := t.FindPeer(id)
	if suspect == nil {
		return
	}
	suspect.probe.isReported = true
	if suspect.isSparse() {
		suspect.probe.reporter = reporter
		t.scheduleProbe(suspect, t.Now())
		t.sendProbeIfDue(suspect)
	}
}

func (t *Table) addSuspect(p *Peer) {
	if !p.probe.isReported && t.Now() < t.sparseExpiry && !slices.Contains(t.suspects, p) {
		p.probe.isReported = true
		t.suspects = append(t.suspects, p)
	}
}

func (t *Table) reportSuspects() {
	if len(t.suspects) == 0 || t.Now()-t.lastReport < suspicionDelay {
		return
	}
	t.lastReport = t.Now()
	for _, p := range t.peerList {
		if p.Link.IsAlive {
			t.sendProbe(p, t.suspects)
		}
	}
	t.suspects = nil
}

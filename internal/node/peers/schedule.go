package peers

import (
	"slices"
	"time"

	"pacelog/internal/controller"
	"pacelog/internal/ids"
	"pacelog/internal/node/process"
	"pacelog/internal/transport"
)

// The interval between the heartbeats to a peer is one of three:
//   - fast, if the two nodes vote in one group, or one is the other's successor; see selectSuccessor;
//   - slow, if the peer is down, or the two exchange Raft messages, as a leader and its learners do;
//   - sparse otherwise. It equals slow in a small cluster. In a large one, probe.go keeps failure detection as fast.
const (
	fastHeartbeatInterval = process.IdleTickInterval
	// SlowHeartbeatInterval is also the interval between two visits of all peers.
	SlowHeartbeatInterval = time.Second
	// maxSparseHeartbeatCount bounds the sparse heartbeats per SlowHeartbeatInterval. The peers take turns, so a WAL
	// position gains as many witnesses per second as in a cluster of this size.
	maxSparseHeartbeatCount = 64
	// inactivityTimeout is how long a Raft message keeps the slow interval, and how long a decommissioned node gets
	// heartbeats after its own last one.
	inactivityTimeout = 5 * time.Second
)

// getSizeFactor is 1 up to maxSparseHeartbeatCount peers. Work over all peers runs that many times less often.
func (t *Table) getSizeFactor() time.Duration {
	return time.Duration(max(1, (t.livePeerCount+maxSparseHeartbeatCount-1)/maxSparseHeartbeatCount))
}

func (t *Table) getSparseInterval() time.Duration {
	return max(t.getSizeFactor()*SlowHeartbeatInterval, t.Config.Experiments.MinSparseHeartbeatInterval)
}

// extendSparseExpiry takes a heartbeat interval of this node or of a peer.
func (t *Table) extendSparseExpiry(interval time.Duration) {
	if interval > SlowHeartbeatInterval {
		t.sparseExpiry = max(t.sparseExpiry, t.Now()+interval+inactivityTimeout)
	}
}

func (t *Table) needsFastHeartbeats(p *Peer) bool { return p.SharesGroup || p == t.successor }

func (t *Table) getSendInterval(p *Peer) time.Duration {
	switch {
	case t.needsFastHeartbeats(p) || p.requestsFast || !p.HasAcceptedBoot:
		return fastHeartbeatInterval
	case !p.Link.IsAlive || t.Now() < p.raftExpiry:
		return SlowHeartbeatInterval
	}
	return t.getSparseInterval()
}

// isSparse reports whether the heartbeats of p are too rare to show its failure in time.
func (p *Peer) isSparse() bool { return p.Link.IsAlive && p.interval > SlowHeartbeatInterval }

// TickPeers sends the heartbeats and probes that are due, and takes silent peers for down.
func (t *Table) TickPeers(lateness time.Duration) {
	if t.networkStartTime == 0 {
		return
	}
	t.EnsurePeer(t.Config.ID).Link.WriteDelay = t.Health.GetHealth().Delay
	if lateness > process.PauseThreshold {
		t.discountPause(lateness)
	}
	if t.Now()/SlowHeartbeatInterval == t.lastFullVisit/SlowHeartbeatInterval {
		for _, p := range t.activePeers {
			t.tickPeer(p)
		}
	} else {
		t.tickAllPeers()
	}
	t.reportSuspects()
}

// discountPause moves all timeouts: a peer was not silent while this process was not listening.
func (t *Table) discountPause(duration time.Duration) {
	for _, p := range t.peerList {
		if p.LastHeard != 0 {
			p.LastHeard = min(p.LastHeard+duration, t.Now())
		}
		if p.probe.isOpen {
			p.probe.sendTime = min(p.probe.sendTime+duration, t.Now())
		}
	}
}

func (t *Table) tickAllPeers() {
	t.lastFullVisit = t.Now()
	t.extendSparseExpiry(t.getSparseInterval())
	t.selectSuccessor()
	for _, p := range t.peerList {
		if !t.isRetired(p) {
			t.tickPeer(p)
		}
	}
	t.activePeers = slices.DeleteFunc(t.activePeers, func(p *Peer) bool {
		p.isActive = t.needsEveryTick(p)
		return !p.isActive
	})
}

func (t *Table) tickPeer(p *Peer) {
	// The queue of an overloaded node empties whenever its clients back off, so the extension lasts for the overload.
	if p.overloadExtension = max(p.overloadExtension, p.Health.GetTimeoutExtension()); !p.Health.IsOverloaded {
		p.overloadExtension = 0
	}
	p.Link.TimeoutExtension = max(t.Health.GetTimeoutExtension(), p.overloadExtension)
	p.Link.WriteDelay = p.Health.Delay
	p.updateQueueDelay(t.Now())
	if p.LastHeard != 0 {
		switch delay := t.Now() - p.getExpectedTime() - p.Link.TimeoutExtension; {
		case delay > SilenceTimeout:
			p.LastHeard, p.isHeartbeatDue, p.IsSilent = 0, true, p.Link.IsAlive
			t.updateLiveness(p)
		case delay > suspicionDelay && p.Link.IsAlive:
			t.addSuspect(p)
		}
	}
	if p.isHeartbeatDue || t.hasIntervalEnded(p) {
		t.SendHeartbeat(p)
	}
	t.sendProbeIfDue(p)
	if !p.Link.IsAlive {
		p.electionBackoff.Extend(t.Now())
	}
}

// getExpectedTime returns when the next heartbeat of p should have been sent.
func (p *Peer) getExpectedTime() time.Duration {
	if p.probe.isOpen {
		return max(p.LastHeard, p.probe.sendTime)
	}
	return p.LastHeard + p.interval
}

// hasIntervalEnded aligns the intervals, which puts the heartbeats to many peers on the same tick. A longer interval
// applies only after a heartbeat has announced it.
func (t *Table) hasIntervalEnded(p *Peer) bool {
	interval := min(t.getSendInterval(p), p.sentInterval)
	phase := time.Duration(p.ID+t.Config.ID) * SlowHeartbeatInterval
	return (t.Now()+phase)/interval != (p.lastHeartbeat+phase)/interval
}

// isRetired reports a decommissioned node that has stopped. It stays in the table for its WAL position.
func (t *Table) isRetired(p *Peer) bool {
	return p.LastHeard == 0 && t.Now()-p.lastReceipt > inactivityTimeout && t.isDecommissioned(p)
}

func (t *Table) isDecommissioned(p *Peer) bool {
	registered := t.Metadata.GetCatalog().Nodes[p.ID]
	return registered != nil && registered.State == controller.NodeDecommissioned
}

func (t *Table) needsEveryTick(p *Peer) bool {
	if !p.isSparse() {
		return !t.isRetired(p)
	}
	return p.probe.isOpen || p.probe.dueTime != 0 || min(t.getSendInterval(p), p.sentInterval) <= SlowHeartbeatInterval
}

// activatePeer must follow every change that can make needsEveryTick true.
func (t *Table) activatePeer(p *Peer) {
	if !p.isActive && p.ID != t.Config.ID && t.needsEveryTick(p) {
		p.isActive = true
		t.activePeers = append(t.activePeers, p)
	}
}

// selectSuccessor picks the live peer with the next ID. These pairs form a ring, so whichever nodes fail or are cut
// off, one of the others misses fast heartbeats.
func (t *Table) selectSuccessor() {
	t.successor = nil
	if t.Now() >= t.sparseExpiry {
		return
	}
	getDistance := func(p *Peer) uint64 { return uint64(p.ID - t.Config.ID) } // lower IDs wrap around
	for _, p := range t.peerList {
		if p.Link.IsAlive && (t.successor == nil || getDistance(p) < getDistance(t.successor)) {
			t.successor = p
		}
	}
	if t.successor != nil {
		t.scheduleProbe(t.successor, t.Now())
	}
}

// ClearSharedGroups precedes the calls of MarkSharedGroup for all groups.
func (t *Table) ClearSharedGroups() {
	for _, p := range t.sharingPeers {
		p.SharesGroup = false
	}
	t.sharingPeers = t.sharingPeers[:0]
}

func (t *Table) MarkSharedGroup(id ids.Node) {
	if p := t.EnsurePeer(id); !p.SharesGroup && id != t.Config.ID {
		p.SharesGroup = true
		t.sharingPeers = append(t.sharingPeers, p)
		t.scheduleProbe(p, t.Now())
	}
}

// ListSharingPeers returns the peers with SharesGroup. The caller does not modify the slice.
func (t *Table) ListSharingPeers() []*Peer { return t.sharingPeers }

// updateKeepalives keeps the network from filling the gaps between sparse heartbeats with its own keepalives.
func (t *Table) updateKeepalives(p *Peer) {
	mode := transport.KeepaliveMode{
		IsSendingSuspended: p.Link.IsAlive && p.sentInterval > SlowHeartbeatInterval, IsTimeoutSuspended: p.isSparse(),
		IsTimeoutExtended: p.Link.TimeoutExtension > SilenceTimeout,
	}
	if mode != p.keepaliveMode {
		p.keepaliveMode = mode
		t.Network.SetKeepaliveMode(p.ID, mode)
	}
}

// ListActivePeers returns at least the peers that share a group, get Raft messages or are down, unless they are
// decommissioned. The caller does not modify the slice.
func (t *Table) ListActivePeers() []*Peer { return t.activePeers }

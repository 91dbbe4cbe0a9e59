package peers

import (
	"time"

	"pacelog/internal/controller"
	"pacelog/internal/ids"
	"pacelog/internal/leadership"
	"pacelog/internal/node/attachment"
	"pacelog/internal/node/datadir"
	"pacelog/internal/raft"
	"pacelog/internal/transport"
	"pacelog/internal/version"
	"pacelog/internal/wire"
)

const maxHeadroomReportAge = 3 * fastHeartbeatInterval

const (
	// SilenceTimeout is how long after an expected heartbeat a peer counts as down.
	SilenceTimeout = 600 * time.Millisecond
	// maxHealthAge is how long other frames keep a peer alive without a heartbeat. Otherwise its last
	// reported health, such as a full disk, would hold forever.
	maxHealthAge = 5 * time.Second
)

// PeerConnectTimeout is how long a node that has never been heard may still be running.
const PeerConnectTimeout = 3 * time.Second

// Registry lists the types in Peer.Attachments.
var Registry attachment.Registry

// Peer is another node. Liveness is tracked here, once per pair of nodes, so an idle group costs nothing.
// Other packages only read its fields, except for those of Link that consensus and the read rounds own.
type Peer struct {
	// refusedBootID is a boot on the bare mount point of its volume, or 0.
	refusedBootID uint64
	ID            ids.Node
	Link          raft.Link
	// BootID is the peer's current boot, once its history has passed Rollback.CheckBoot. Frames of any other boot
	// are dropped.
	BootID          uint64
	HasAcceptedBoot bool // the peer takes our frames

	Cluster     ids.Cluster
	Description controller.Node
	Health      leadership.Health

	IsProducerMemoryFull bool

	SharesGroup bool          // shares a group, as far as this node knows
	IsSilent    bool          // down by a timeout, so its connections to clients may still be open
	LastHeard   time.Duration // 0 once the peer is taken for down
	DownSince   time.Duration
	Attachments attachment.Set
	Mismatch    error // why the peer's lineage is refused

	lineage            datadir.Lineage // from the peer's last handshake
	isExcluded         bool            // see excludePeer
	receivesHeartbeats bool
	clock              peerClock
	electionBackoff    leadership.ElectionBackoff
	misses             peerMisses
	maxClusterVersion  version.Cluster // that the process of BootID supports
	requestsFast       bool
	interval           time.Duration // between the peer's heartbeats
	healthExpiry       time.Duration
	lastReceipt        time.Duration // of a heartbeat, from any boot
	lastHeartbeat      time.Duration
	sentInterval       time.Duration // that the last heartbeat announced
	lastDigest         time.Duration
	raftExpiry         time.Duration // inactivityTimeout after the last Raft message to the peer
	probe              probeState
	keepaliveMode      transport.KeepaliveMode
	isActive           bool // is in Table.activePeers
	isHeartbeatDue     bool
	lastPing           time.Duration
	pingWaitStart      time.Duration // no ping sent since has been answered; 0 if none is outstanding
	provenQueueDelay   time.Duration // the part of Link.QueueDelay that received frames confirm
	isLiveLaneRefusing bool          // the transport did not accept the latest frame
	nextDialRequest    [transport.LaneCount]time.Duration
	overloadExtension  time.Duration
	outboxes           [transport.LaneCount]wire.Writer
	isQueuedForSend    bool
}

// EnsurePeer adds id to the table, for good, if it is missing.
func (t *Table) EnsurePeer(id ids.Node) *Peer {
	p := t.peers[id]
	if p == nil {
		if reserved, isReserved := t.reservedPeers.LoadAndDelete(id); isReserved {
			p = reserved.(*Peer)
		} else {
			p = t.newPeer(id)
		}
		t.peers[id] = p
		if id != t.Config.ID {
			t.peerList = append(t.peerList, p)
			p.isActive = true
			t.activePeers = append(t.activePeers, p)
		}
	}
	return p
}

func (t *Table) newPeer(id ids.Node) *Peer {
	return &Peer{
		ID: id, DownSince: t.Now(), interval: SlowHeartbeatInterval, sentInterval: fastHeartbeatInterval,
		Attachments: Registry.NewSet(),
	}
}

func (t *Table) updateLiveness(p *Peer) {
	isAlive := p.BootID != 0 && p.LastHeard != 0 && p.HasAcceptedBoot && p.receivesHeartbeats
	if isAlive == p.Link.IsAlive {
		return
	}
	t.NoteActivity()
	p.Link.IsAlive = isAlive
	t.clusterClock.earliest.asOf = 0 // the cached median may be this node's clock alone
	p.Link.Connection++
	p.resetQueueDelay()
	if isAlive {
		t.livePeerCount++
		p.IsSilent = false
		t.Logger.Info("peer is up", "peer", p.ID)
	} else {
		t.livePeerCount--
		// A reset may have answered a frame, so nodes that send none would not get it.
		if p.interval == fastHeartbeatInterval || p.probe.isOpen {
			t.addSuspect(p)
		}
		p.probe = probeState{}
		p.DownSince = t.Now()
		p.electionBackoff.RecordFailure(t.Now())
		t.Logger.Warn("peer is down", "peer", p.ID, "is_silent", p.IsSilent, "timeout_extension", p.Link.TimeoutExtension)
		if t.isDecommissioned(p) {
			t.Network.SetPeerAddress(p.ID, "")
		}
	}
	if p == t.successor {
		t.selectSuccessor()
	}
	t.activatePeer(p)
	t.updateKeepalives(p)
	t.Events.HandleLivenessChange(p)
}

// RejectBoot drops the accepted boot of p, and with it all further frames of that boot.
func (t *Table) RejectBoot(p *Peer) {
	p.BootID, p.LastHeard = 0, 0
	t.updateLiveness(p)
}

// FindPeer returns nil if id is not in the table.
func (t *Table) FindPeer(id ids.Node) *Peer { return t.peers[id] }

func (t *Table) HasLivePeer() bool { return t.livePeerCount > 0 }

// GetPeerHealth returns what a peer reports, and what this node has seen of its link.
func (t *Table) GetPeerHealth(id ids.Node) leadership.Health {
	p := t.EnsurePeer(id)
	health := p.Health
	total, ongoing := p.getReportedMissShare(t.Now())
	health.MissShare, health.OngoingMissShare = max(p.misses.judgedShare.Total, total), max(p.misses.judgedShare.Ongoing, ongoing)
	health.IsInElectionBackoff = health.IsInElectionBackoff || p.electionBackoff.IsActive(t.Now())
	// A peer whose heartbeats are late may have become as slow as this node since its last one.
	if t.Now()-(p.healthExpiry-maxHealthAge) > maxHeadroomReportAge {
		health.HeadroomAge = 0
	}
	return health
}

// RecordFailedTransfer starts the election backoff of a peer that did not take over a group in time.
func (t *Table) RecordFailedTransfer(id ids.Node) {
	t.EnsurePeer(id).electionBackoff.RecordFailure(t.Now())
}

// HasStopped reports that the host of a peer refuses connections, which a partition does not cause.
func (t *Table) HasStopped(id ids.Node) bool { return t.Network.IsRefusingDials(id) }

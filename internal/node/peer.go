package node

import (
	"time"

	"pacelog/internal/controller"
	"pacelog/internal/ids"
	"pacelog/internal/leadership"
	"pacelog/internal/raft"
	"pacelog/internal/transport"
	"pacelog/internal/version"
	"pacelog/internal/wire"
)

const (
	// Nodes that share a group exchange heartbeats often. The others only pass on who leads what.
	closeHeartbeatInterval   = 100 * time.Millisecond
	distantHeartbeatInterval = time.Second
	// silenceTimeout is how long after an expected heartbeat a peer counts as down.
	silenceTimeout = 600 * time.Millisecond
	// maxHealthAge is how long other frames keep a peer alive without a heartbeat. Otherwise its last
	// reported health, such as a full disk, would hold forever.
	maxHealthAge = 5 * time.Second
)

// peer is another node. Liveness is tracked here, once per pair of nodes, so an idle group costs nothing.
type peer struct {
	id   ids.Node
	link raft.Link

	witness         witness
	previousWitness witness // before bootID was accepted
	savedSequence   uint64
	// bootID is the peer's current boot, once its history has passed the witness. Frames of any other boot
	// are dropped.
	bootID             uint64
	contradictedBootID uint64
	// openCheckCount is the number of steps until this node confirms bootID; see verifyBoot.
	openCheckCount int
	copyBoots      []boot // the history of bootID, if that boot started from a copy
	// confirmingIncarnation is the peer's incarnation that has confirmed this node's boot, or 0. It stays set
	// when the peer restarts.
	confirmingIncarnation ids.Incarnation
	acceptsUs             bool // the peer takes our frames
	hearsUs               bool

	cluster     ids.Cluster
	description controller.Node
	health      leadership.Health
	clock       peerClock
	quarantine  leadership.Quarantine

	isProducerMemoryFull bool
	maxClusterVersion    version.Cluster // that the process of bootID supports

	isClose         bool // shares a group, as far as this node knows
	requestsFast    bool
	interval        time.Duration // between the peer's heartbeats
	lastHeard       time.Duration // 0 once the peer is taken for down
	healthExpiry    time.Duration
	downSince       time.Duration
	lastHeartbeat   time.Duration
	isHeartbeatDue  bool
	lastPing        time.Duration
	needsDirectory  bool
	outboxes        [transport.LaneCount]wire.Writer
	outboxCallIDs   []uint64 // of the calls in the live outbox
	isQueuedForSend bool
}

func (n *Node) getPeer(id ids.Node) *peer {
	p := n.peers[id]
	if p == nil {
		p = &peer{id: id, downSince: n.now(), interval: distantHeartbeatInterval}
		p.link.CountsOnlyIfComplete = n.config.Experiments.InOrderCatchUp
		n.peers[id] = p
		if id != n.config.ID {
			n.peerList = append(n.peerList, p)
		}
	}
	return p
}

func (n *Node) startNetwork() {
	n.networkStartTime = n.now()
	n.configureNetwork()
	n.network.Start((*frameHandler)(n), n.config.Seeds)
	for _, p := range n.peerList {
		if p.witness.address != "" {
			n.network.SetPeerAddress(p.id, p.witness.address)
		}
	}
	n.connectCatalogNodes()
}

func (n *Node) tickPeers(lateness time.Duration) {
	if n.networkStartTime == 0 {
		return
	}
	hasLivePeer := false
	for _, p := range n.peerList {
		p.link.TimeoutExtension = n.leading.monitor.GetTimeoutExtension()
		// A peer was not silent while this process was not listening.
		if lateness > pauseThreshold && p.lastHeard != 0 {
			p.lastHeard = min(p.lastHeard+lateness, n.now())
		}
		if p.lastHeard != 0 && n.now()-p.lastHeard > p.interval+silenceTimeout+p.link.TimeoutExtension {
			p.lastHeard, p.isHeartbeatDue = 0, true
			n.updateLiveness(p)
		}
		// Aligned intervals put the heartbeats to all peers on the same tick.
		if interval := p.getSendInterval(); p.isHeartbeatDue || n.now()/interval != p.lastHeartbeat/interval {
			n.sendHeartbeat(p)
		}
		if !p.link.IsAlive {
			p.quarantine.Extend(n.now())
		}
		hasLivePeer = hasLivePeer || p.link.IsAlive
	}
	hasPeers := len(n.catalog.Load().Groups) > 0 && len(n.catalog.Load().Groups[ids.MetadataGroup].Voters) > 1
	// After a recovery this node is the metadata group's only voter, whatever the placement says.
	if g := n.groups[ids.MetadataGroup]; g != nil && g.GetMembership().HasQuorum(func(member raft.Member) bool { return member.ID == g.GetSelf().ID }) {
		hasPeers = false
	}
	n.topology.setIsolated(hasPeers && !hasLivePeer && n.now()-n.networkStartTime > 2*silenceTimeout)
}

func (n *Node) findClosePeers() {
	for _, p := range n.peerList {
		p.isClose = false
	}
	for _, g := range n.groupList {
		if g.IsVoter() {
			for _, member := range g.GetMembership().Members {
				if member.CanVote() {
					n.getPeer(member.Node).isClose = true
				}
			}
		}
	}
}

func (p *peer) getSendInterval() time.Duration {
	if p.isClose || p.requestsFast || !p.acceptsUs {
		return closeHeartbeatInterval
	}
	return distantHeartbeatInterval
}

func (n *Node) updateLiveness(p *peer) {
	isAlive := p.bootID != 0 && p.lastHeard != 0 && p.acceptsUs && p.hearsUs
	if isAlive == p.link.IsAlive {
		return
	}
	n.noteActivity()
	p.link.IsAlive = isAlive
	n.clusterClock.earliest.asOf = 0 // the cached median may be this node's clock alone
	p.link.Connection++
	n.topology.setAlive(p.id, isAlive)
	if isAlive {
		// Not left to the next tick: the front ends refuse clients while the flag is set.
		n.topology.setIsolated(false)
		p.needsDirectory = true
		n.logger.Info("peer is up", "peer", p.id)
		n.relayCopyBoots(p)
		n.sendHistories(p)
	} else {
		p.downSince = n.now()
		p.quarantine.RecordFailure(n.now())
		n.logger.Warn("peer is down", "peer", p.id)
		n.backfill.HandlePeerDown(p.id)
		if registered := n.catalog.Load().Nodes[p.id]; registered != nil && registered.State == controller.NodeDecommissioned {
			n.network.SetPeerAddress(p.id, "")
		}
		n.failCalls(func(target ids.Node) bool { return target == p.id })
	}
	// Elections and probes start now, not at the next tick.
	if p.isClose && !n.isGroupTickPosted {
		n.isGroupTickPosted = true
		n.loop.Post(n.tickGroups)
	}
}

package transport

import (
	"fmt"
	"net"
	"sync/atomic"
	"time"

	"pacelog/internal/ids"
)

// Tests extend these windows.
var (
	// duplicateWindow is how long after its last Control frame a process keeps its node ID.
	duplicateWindow = time.Second
	// simultaneousDialWindow is the age below which a connection wins against a new one from the same
	// process. After it, a new connection means that the peer has given up the old one.
	simultaneousDialWindow = time.Second
)

// peer is guarded by TCP.mutex. Its Live and Bulk lanes are dialed only while Control is connected,
// and are closed with it.
type peer struct {
	node ids.Node
	// configuredAddress comes from SetPeerAddress, and learnedAddress from the latest connection.
	configuredAddress, learnedAddress string
	process                           uint64
	// mismatch is the error of the latest dial, if it wraps errForeignCluster or errIncompatibleProtocol.
	mismatch      error
	hasDialFailed bool
	// isRefusingDials holds from a refused dial until the next dial's result or connection.
	isRefusingDials bool
	claim           idClaim
	// lostSerial identifies a lost Control connection until HandleRefusal or the next connection. It is 0 otherwise.
	lostSerial uint64
	lanes      [LaneCount]laneSlot

	// See KeepaliveMode.
	isKeepaliveSuspended atomic.Bool
	isTimeoutSuspended   bool
	timeoutExtension     time.Duration
}

type laneSlot struct {
	connection *connection
	// queue is nil while the lane is down. Without a connection, it holds frames for the first dial.
	queue        *sendQueue
	isUsed       bool
	isDialing    bool
	failureCount int
	// announcedSerial identifies the connection of the latest HandleConnect. It belongs to the loop.
	announcedSerial uint64
}

func (p *peer) isConnected() bool { return p.lanes[Control].connection != nil }

func (p *peer) closeLane(lane Lane) {
	slot := &p.lanes[lane]
	if slot.connection != nil {
		slot.connection.cancel()
	}
	slot.connection, slot.queue = nil, nil
}

func (p *peer) closeLanes() {
	for lane := range LaneCount {
		p.closeLane(lane)
	}
}

// ensurePeer requires the mutex. Peers are never deleted; ids.MaxNode bounds their number.
func (t *TCP) ensurePeer(node ids.Node) *peer {
	p := t.peers[node]
	if p == nil {
		p = &peer{node: node}
		p.lanes[Control].isUsed = true
		t.peers[node] = p
	}
	return p
}

func (t *TCP) checkConnection(c *connection) error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.checkConnectionLocked(c)
}

// checkConnectionLocked returns the reason to refuse c, if any. It also records which node a seed is.
func (t *TCP) checkConnectionLocked(c *connection) error {
	remote := c.remote
	if t.isClosed() {
		return net.ErrClosed
	}
	if err := c.checkCluster(t.getCluster()); err != nil {
		return err
	}
	if remote.node == t.config.NodeID && remote.process != t.process {
		return fmt.Errorf("the processes at %s and %s both have node ID %d", t.config.AdvertisedAddress, remote.address, remote.node)
	}
	p := t.ensurePeer(remote.node)
	if err := t.checkIDClaim(p, remote); err != nil {
		return err
	}
	if control := p.lanes[Control].connection; control != nil && remote.process != p.process &&
		(p.isTimeoutSuspended || t.getTime()-time.Duration(control.lastFrameTime.Load()) < duplicateWindow) {
		return fmt.Errorf("the process at %s claims node ID %d, which the running process at %s has",
			remote.address, remote.node, control.remote.address)
	}
	if _, isSeed := t.seedNodes[c.dialedAddress]; isSeed {
		t.seedNodes[c.dialedAddress] = remote.node
	}
	if c.expectedNode != ids.NoNode && c.expectedNode != remote.node {
		return fmt.Errorf("node %d answered at %s, expected node %d", remote.node, c.dialedAddress, c.expectedNode)
	}
	if remote.node == t.config.NodeID {
		return errRedundant
	}
	if existing := p.lanes[c.lane].connection; existing != nil && remote.process == p.process {
		isArbiter := t.config.NodeID < remote.node
		if c.isDialed() || isArbiter && t.getTime()-existing.installTime < simultaneousDialWindow {
			return errRedundant
		}
	}
	return nil
}

// installConnection makes c its lane's connection unless it must be refused.
func (t *TCP) installConnection(c *connection) error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if err := t.checkConnectionLocked(c); err != nil {
		return err
	}
	p := t.ensurePeer(c.remote.node)
	slot := &p.lanes[c.lane]
	if p.process != c.remote.process || c.lane == Control && p.isConnected() {
		p.closeLanes()
	} else if slot.connection != nil {
		p.closeLane(c.lane)
	}
	p.process, p.learnedAddress = c.remote.process, c.remote.address
	if c.isDialed() {
		p.learnedAddress = c.dialedAddress
	}
	if slot.queue == nil {
		slot.queue = newSendQueue(c.lane)
	}
	t.connectionCount++
	c.peer, c.queue, c.serial, c.installTime = p, slot.queue, t.connectionCount, t.getTime()
	c.lastFrameTime.Store(int64(c.installTime))
	slot.connection, slot.isUsed = c, true
	for lane := range p.lanes {
		p.lanes[lane].failureCount = 0
	}
	if c.lane == Control {
		p.lostSerial, p.mismatch, p.isRefusingDials = 0, nil, false
	}
	if c.sentCluster != t.getCluster() {
		t.announceCluster(c)
	}
	t.startDialers(p)
	return nil
}

// removeConnection redials the lane of c, unless c was never installed or has been replaced.
func (t *TCP) removeConnection(c *connection) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	p := c.peer
	if p == nil || p.lanes[c.lane].connection != c {
		return
	}
	if c.lane == Control {
		p.closeLanes()
		t.expectRefusal(c)
	} else {
		p.closeLane(c.lane)
	}
	t.startDialers(p)
}

// getConnections returns the installed connections.
func (t *TCP) getConnections() []*connection {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	var connections []*connection
	for _, p := range t.peers {
		for lane := range p.lanes {
			if c := p.lanes[lane].connection; c != nil {
				connections = append(connections, c)
			}
		}
	}
	return connections
}

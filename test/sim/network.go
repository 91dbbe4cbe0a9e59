package sim

import (
	"bytes"
	"slices"
	"time"

	"pacelog/internal/ids"
	"pacelog/internal/transport"
	"pacelog/internal/wire"
)

const (
	maxQueuedBytesPerLane = 16 << 20
	dialTimeout           = 2 * time.Second
	redialInterval        = 100 * time.Millisecond
)

// network is the state that all links share. Without faults, each lane delivers in order, as TCP does.
type network struct {
	// blockCounts holds the number of faults that drop all frames in one direction.
	blockCounts                          map[route]int
	lossRate, duplicateRate, reorderRate float64
	// shouldDrop, if set, selects further frames to lose.
	shouldDrop func(route, transport.Lane) bool
	// getExtraDelay, if set, lets later frames overtake the one that it is given.
	getExtraDelay func(route, transport.Lane, []byte) time.Duration

	frameCount, byteCount int64
}

type route struct{ from, to ids.Node }

// connection is one direction of the lanes between two processes.
type connection struct {
	peer        *endpoint
	isClosed    bool
	isLaneStuck [transport.LaneCount]bool
	lanes       [transport.LaneCount]struct{ idleTime, arrivalTime time.Duration }
}

// endpoint implements transport.Network for one process.
type endpoint struct {
	process     *process
	handler     transport.Handler // nil before Start
	startTime   time.Duration
	clusterID   ids.Cluster
	dialed      []ids.Node
	seedNodes   map[string]ids.Node
	connections map[ids.Node]*connection
	// lastPeers holds the latest process of each node that has connected.
	lastPeers map[ids.Node]*endpoint
	// isPortClosed is set if the process has ended on a host that stays up.
	isPortClosed bool
}

func (e *endpoint) Start(handler transport.Handler, seeds []string) {
	e.handler, e.startTime = handler, e.process.cluster.getTime()
	for _, s := range e.process.cluster.servers {
		if !slices.Contains(seeds, s.config.PeerAddress) {
			continue
		}
		if s.config.ID == e.process.config.ID {
			e.seedNodes[s.config.PeerAddress] = s.config.ID
		}
		e.SetPeerAddress(s.config.ID, s.config.PeerAddress)
	}
	e.dialPeers()
}

func (e *endpoint) CheckPeerVersions([]string) error { return nil }

func (e *endpoint) SetCluster(cluster transport.Cluster) { e.clusterID = cluster.ID }

// SetKeepaliveMode does nothing, because these connections have no keepalives.
func (e *endpoint) SetKeepaliveMode(ids.Node, transport.KeepaliveMode) {}

// GetMismatch finds none, because dialPeers fails the run at a second cluster.
func (e *endpoint) GetMismatch(ids.Node) error { return nil }

// MayBeReachable also holds during the first dial, which is assumed to end in a timeout.
func (e *endpoint) MayBeReachable(peer ids.Node) bool {
	return e.connections[peer] != nil || e.lastPeers[peer] == nil && slices.Contains(e.dialed, peer) &&
		e.process.cluster.getTime()-e.startTime < dialTimeout
}

func (e *endpoint) IsRefusingDials(peer ids.Node) bool {
	last := e.lastPeers[peer]
	return last != nil && last.isPortClosed && last.process.process == nil && e.process.cluster.network.isOpen(e.process.config.ID, peer)
}

func (e *endpoint) SetPeerAddress(peer ids.Node, address string) {
	if index := slices.Index(e.dialed, peer); address == "" && index >= 0 {
		e.dialed = slices.Delete(e.dialed, index, index+1)
	} else if address != "" && index < 0 && peer != e.process.config.ID {
		e.dialed = append(e.dialed, peer)
	}
}

func (e *endpoint) GetSeedNode(address string) ids.Node {
	if id, isKnown := e.seedNodes[address]; isKnown {
		return id
	}
	return ids.NoNode
}

func (e *endpoint) dialPeers() {
	c := e.process.cluster
	if e.process.isEnded {
		return
	}
	c.scheduler.After(redialInterval, e.dialPeers)
	for _, id := range e.dialed {
		other := c.resolveServer(e.process.server, id)
		if e.connections[id] != nil || other == nil || other.process == nil || other.process.endpoint.handler == nil || !c.network.isOpen(e.process.config.ID, id) {
			continue
		}
		peer := other.process.endpoint
		if e.clusterID != 0 && peer.clusterID != 0 && e.clusterID != peer.clusterID {
			c.fail(checkAgreement, "nodes %d and %d belong to different clusters", e.process.config.ID, id)
		}
		e.connect(peer)
		peer.connect(e)
	}
}

func (n *network) isOpen(a, b ids.Node) bool {
	return n.blockCounts[route{a, b}] == 0 && n.blockCounts[route{b, a}] == 0
}

func (e *endpoint) connect(peer *endpoint) {
	id, address := peer.process.config.ID, peer.process.config.PeerAddress
	e.connections[id], e.lastPeers[id], e.seedNodes[address] = &connection{peer: peer}, peer, id
	e.SetPeerAddress(id, address)
	for lane := range transport.LaneCount {
		e.process.loop.Post(func() { e.handler.HandleConnect(id, lane) })
	}
}

// resetConnection closes the lanes to peer, and loses the frames in flight.
func (e *endpoint) resetConnection(peer ids.Node) {
	if outgoing, id := e.connections[peer], e.process.config.ID; outgoing != nil {
		outgoing.isClosed, outgoing.peer.connections[id].isClosed = true, true
		delete(outgoing.peer.connections, id)
		delete(e.connections, peer)
	}
}

// close ends the process's connections. Frames that it has sent still arrive. Only a host that is still
// up refuses its peers' next dial.
func (e *endpoint) close(isHostUp bool) {
	c, id := e.process.cluster, e.process.config.ID
	e.isPortClosed = isHostUp
	for _, s := range c.servers {
		outgoing := e.connections[s.config.ID]
		if outgoing == nil {
			continue
		}
		peer := outgoing.peer
		delete(peer.connections, id)
		if isHostUp && c.network.isOpen(id, s.config.ID) {
			c.scheduler.After(3*c.profile.networkDelay, func() {
				if peer.connections[id] == nil {
					peer.process.loop.Post(func() { peer.handler.HandleRefusal(id) })
				}
			})
		}
	}
	clear(e.connections)
}

func (e *endpoint) SendShared(peer ids.Node, lane transport.Lane, header []byte, body *wire.Writer) bool {
	return e.Send(peer, lane, body.AppendParts([][]byte{header})...)
}

func (e *endpoint) Send(peer ids.Node, lane transport.Lane, parts ...[]byte) bool {
	c, outgoing := e.process.cluster, e.connections[peer]
	if outgoing == nil {
		return false
	}
	n, queue, now := &c.network, &outgoing.lanes[lane], c.getTime()
	if !e.process.uplink.hasDeepQueue && queue.idleTime-now > getTransferTime(maxQueuedBytesPerLane, c.profile.networkBytesPerSecond) {
		return false
	}
	payload := bytes.Join(parts, nil)
	n.frameCount, n.byteCount = n.frameCount+1, n.byteCount+int64(len(payload))
	c.extendFingerprint(payload)
	path := route{e.process.config.ID, peer}
	if n.blockCounts[path] > 0 || c.drawChance(n.lossRate) || n.shouldDrop != nil && n.shouldDrop(path, lane) {
		return true
	}
	if e.checkLaneStuck(outgoing, lane, len(payload)) {
		return true
	}
	departureTime := e.process.uplink.sendFrame(now, lane, len(payload))
	queue.idleTime = max(queue.idleTime, departureTime) + getTransferTime(int64(len(payload)), c.profile.networkBytesPerSecond)
	delay := c.profile.networkDelay + c.drawInterval(c.profile.networkDelay/8) + e.process.extraNetworkDelay
	if rate := e.process.uplink.retransmissionRate; rate > 0 && c.drawChance(rate) {
		delay += retransmissionTimeout
	}
	queue.arrivalTime = max(queue.arrivalTime, queue.idleTime+delay)
	delay = queue.arrivalTime - now
	if c.drawChance(n.duplicateRate) {
		e.deliverFrame(outgoing, lane, bytes.Clone(payload), delay+c.drawDuration(time.Millisecond, 3*time.Second))
	}
	if c.drawChance(n.reorderRate) {
		delay += c.drawDuration(time.Millisecond, 2*time.Second)
	}
	if e.process.commandDelay > 0 && bytes.Contains(payload, []byte(`"alter_topic"`)) {
		c.counts["command delayed"]++
		delay += e.process.commandDelay
	}
	if n.getExtraDelay != nil {
		delay += n.getExtraDelay(path, lane, payload)
	}
	e.deliverFrame(outgoing, lane, payload, delay)
	return true
}

// deliverFrame drops a control frame once a later process of the sender has connected, because the transport then
// closes the earlier connection. Nodes rely on that to tell which of two incarnations is newer.
func (e *endpoint) deliverFrame(via *connection, lane transport.Lane, payload []byte, delay time.Duration) {
	c, from := e.process.cluster, e.process.config.ID
	sendTime := c.getTime()
	c.scheduler.After(delay, func() {
		if receiver := via.peer; !via.isClosed && (lane != transport.Control || receiver.lastPeers[from] == e) {
			receiver.process.loop.Post(func() {
				if lane == transport.Control {
					c.clocks.maxFrameAge = max(c.clocks.maxFrameAge, c.getTime()-sendTime)
				}
				receiver.handler.HandleFrame(from, lane, payload)
			})
		}
	})
}

func getTransferTime(byteCount, bytesPerSecond int64) time.Duration {
	return time.Duration(byteCount * int64(time.Second) / bytesPerSecond)
}

// blockRoutes drops all frames on routes until the returned function is called.
func (c *cluster) blockRoutes(routes []route) (unblock func()) {
	if c.network.blockCounts == nil {
		c.network.blockCounts = map[route]int{}
	}
	for _, blocked := range routes {
		c.network.blockCounts[blocked]++
	}
	return func() {
		for _, blocked := range routes {
			c.network.blockCounts[blocked]--
			if p := c.getServer(blocked.from).process; p != nil {
				p.endpoint.resetConnection(blocked.to)
			}
		}
	}
}

// listRoutesAcross returns the routes from side to all other servers, and those in the other direction.
func (c *cluster) listRoutesAcross(side ...*server) (outgoing, incoming []route) {
	for _, inside := range side {
		for _, outside := range c.servers {
			if !slices.Contains(side, outside) {
				outgoing = append(outgoing, route{inside.config.ID, outside.config.ID})
				incoming = append(incoming, route{outside.config.ID, inside.config.ID})
			}
		}
	}
	return outgoing, incoming
}

// isolateServers separates side from all other servers until the returned function is called.
func (c *cluster) isolateServers(side ...*server) (reconnect func()) {
	return c.blockRoutes(slices.Concat(c.listRoutesAcross(side...)))
}

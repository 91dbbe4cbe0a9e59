package sim

import (
	"net/netip"
	"time"

	"pacelog/internal/node"
	"pacelog/internal/transport"
)

const (
	maxPacketBytes        = 1400
	retransmissionTimeout = 200 * time.Millisecond
	// stuckLaneTimeout is when the kernel ends a connection whose data stays unacknowledged.
	stuckLaneTimeout = 3 * time.Second
)

// uplink is the faults of a server's outgoing link, which heartbeats survive.
type uplink struct {
	dropsLargePackets bool
	// bytesPerSecond, unless 0, is shared by the Live and Bulk lanes to all peers.
	bytesPerSecond int64
	idleTime       time.Duration
	// retransmissionRate is the share of frames that TCP delivers after retransmissionTimeout, ahead of the later ones.
	retransmissionRate float64
	// getClientRetransmissionRate, if set, returns that share of the responses to one client host.
	getClientRetransmissionRate func(hostIndex int) float64
	// hasDeepQueue keeps the frames that a lane with a long delay would drop.
	hasDeepQueue bool
}

// sendFrame returns when the frame has left the server.
func (u *uplink) sendFrame(now time.Duration, lane transport.Lane, size int) time.Duration {
	if u.bytesPerSecond == 0 || lane == transport.Control {
		return now
	}
	u.idleTime = max(u.idleTime, now) + getTransferTime(int64(size), u.bytesPerSecond)
	return u.idleTime
}

// clientHostCount is the number of hosts on which the producers run, in turn.
const clientHostCount = 100

// sendResponse returns how long TCP delays a response to p, and counts its segment as a front end would.
func (p *producer) sendResponse(from *process) (delay time.Duration) {
	if from.uplink.getClientRetransmissionRate == nil {
		return 0
	}
	hostIndex, retransmittedCount := int(p.id%clientHostCount), int64(0)
	if p.cluster.drawChance(from.uplink.getClientRetransmissionRate(hostIndex)) {
		delay, retransmittedCount = retransmissionTimeout, 1
	}
	var segments node.ClientSegments
	segments.AddSegments(netip.AddrFrom4([4]byte{192, 0, 2, byte(hostIndex)}), 1, retransmittedCount)
	from.node.ObserveClientSegments(&segments)
	return delay
}

// checkLaneStuck reports whether a frame is lost to a large packet. As in TCP, such a packet holds back all later
// frames of its lane, until the lane is connected again.
func (e *endpoint) checkLaneStuck(via *connection, lane transport.Lane, size int) bool {
	if e.process.uplink.dropsLargePackets && size > maxPacketBytes && !via.isLaneStuck[lane] {
		via.isLaneStuck[lane] = true
		e.process.cluster.scheduler.After(stuckLaneTimeout, func() {
			if via.isLaneStuck[lane] = false; e.connections[via.peer.process.config.ID] == via {
				e.process.loop.Post(func() { e.handler.HandleConnect(via.peer.process.config.ID, lane) })
				via.peer.process.loop.Post(func() { via.peer.handler.HandleConnect(e.process.config.ID, lane) })
			}
		})
	}
	return via.isLaneStuck[lane]
}

func (c *cluster) dropLargePackets() {
	s := c.drawFaultTarget()
	s.uplink.dropsLargePackets = true
	c.scheduleUndo(func() { s.uplink.dropsLargePackets = false })
}

func (c *cluster) slowUplink() {
	s := c.drawFaultTarget()
	s.uplink.bytesPerSecond = drawElement[int64](c.random, 20e3, 100e3, 1250e3)
	c.scheduleUndo(func() { s.uplink.bytesPerSecond = 0 })
}

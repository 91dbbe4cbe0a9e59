package kafka

import (
	"sync/atomic"

	"pacelog/internal/node"
)

// maxLossSampleCount bounds the system calls of one sampleClientLosses.
const maxLossSampleCount = 2048

// segmentCounters are the kernel's counters of a socket's data segments. They wrap around.
type segmentCounters struct{ sent, retransmitted uint32 }

// lossSample is the state of one connection for sampleClientLosses.
type lossSample struct {
	hasNewResponse atomic.Bool // to a Produce; set by the writers
	counters       segmentCounters
}

// sampleClientLosses reports the retransmissions on producers' connections to the node. The order of connections
// differs between calls, so those beyond maxLossSampleCount are counted by a later one.
func (s *Server) sampleClientLosses(connections []*connection) {
	var segments node.ClientSegments
	sampleCount := 0
	for _, c := range connections {
		if sampleCount == maxLossSampleCount {
			break
		}
		if !c.losses.hasNewResponse.Swap(false) {
			continue
		}
		if counters, isKnown := getSegmentCounters(c.socket.Socket); isKnown {
			// Loss toward a proxy counts for its clients. A proxy serves all nodes, so the peers show whether it causes that loss.
			segments.AddSegments(c.clientAddress.Addr(), int64(counters.sent-c.losses.counters.sent), int64(counters.retransmitted-c.losses.counters.retransmitted))
			c.losses.counters = counters
			sampleCount++
		}
	}
	if sampleCount > 0 {
		s.node.ObserveClientSegments(&segments)
	}
}

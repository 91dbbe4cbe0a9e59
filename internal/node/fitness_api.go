package node

import "pacelog/internal/leadership"

// ClientSegments counts the TCP segments of responses to producers.
type ClientSegments = leadership.ClientSegments

// ObserveClientSegments takes the counts since the caller's previous call. The caller must not change them afterwards.
func (n *Node) ObserveClientSegments(segments *ClientSegments) {
	n.health.ObserveClientSegments(segments)
}

// HasLeftAsUnfit reports that this node has recently handed over groups because it missed the latency target. Clients
// that still send to it meet its stalls.
func (n *Node) HasLeftAsUnfit() bool { return n.leaders.HasLeftAsUnfit() }

package node

// HasLeftAsUnfit reports that this node has recently handed over groups because it missed the latency target. Clients
// that still send to it meet its stalls.
func (n *Node) HasLeftAsUnfit() bool { return n.leaders.HasLeftAsUnfit() }

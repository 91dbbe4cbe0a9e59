package peers

// AnnounceDeparture makes every peer take this node for down now, and not when its sockets close. The node must
// stop in the same task. The message is a heartbeat that says that this node no longer hears the peer.
func (t *Table) AnnounceDeparture() {
	for _, p := range t.peerList {
		if p.Link.IsAlive {
			p.LastHeard = 0
			t.SendHeartbeat(p)
		}
	}
}

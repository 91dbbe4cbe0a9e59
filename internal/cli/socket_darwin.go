package cli

// macOS has no TCP_INFO, so only maxTransitDuration bounds the wait on a connection that a firewall drops.
func hasSocketRetransmits(int) bool { return false }

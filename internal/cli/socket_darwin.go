package cli

// macOS has no TCP_INFO, so only maxTransitDuration bounds the wait on a connection that a firewall drops.
func hasSocketRetransmits(int) bool { return false }

// Without TCP_INFO, only the end of a write and runProbes show progress.
func getSocketSendProgress(int) sendProgress { return sendProgress{} }

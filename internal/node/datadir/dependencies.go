package datadir

// Dependencies is everything outside this package that it may call.
type Dependencies struct {
	Disks   *Disks
	Network Network
	Events  Events
}

// Network is implemented by transport.Network.
type Network interface {
	CheckPeerVersions(addresses []string) error
}

// Events is implemented by the node, which passes each event to the components that act on it.
type Events interface {
	FinishStop()
	HandleIdentityChange()
}

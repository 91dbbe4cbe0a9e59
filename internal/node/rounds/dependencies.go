package rounds

import (
	"pacelog/internal/ids"
	"pacelog/internal/node/datadir"
	"pacelog/internal/node/peers"
	"pacelog/internal/transport"
	"pacelog/internal/wire"
)

// Dependencies is everything outside this package that it may call.
type Dependencies struct {
	Directory Directory
	Peers     Peers
}

// Directory is implemented by datadir.Directory.
type Directory interface {
	GetBoot() datadir.Boot
}

// Peers is implemented by peers.Table.
type Peers interface {
	OpenOutbox(p *peers.Peer, lane transport.Lane) *wire.Writer
	EnsurePeer(id ids.Node) *peers.Peer
	ListActivePeers() []*peers.Peer
}

package rpc

import (
	"pacelog/internal/ids"
	"pacelog/internal/node/peers"
	"pacelog/internal/transport"
	"pacelog/internal/wire"
)

// Dependencies is everything outside this package that it may call.
type Dependencies struct {
	Peers Peers
}

// Peers is implemented by peers.Table.
type Peers interface {
	FindPeer(id ids.Node) *peers.Peer
	OpenOutbox(p *peers.Peer, lane transport.Lane) *wire.Writer
	SendFrame(to ids.Node, lane transport.Lane, parts ...[]byte) bool
}

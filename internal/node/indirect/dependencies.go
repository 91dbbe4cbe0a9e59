package indirect

import (
	"time"

	"pacelog/internal/controller"
	"pacelog/internal/ids"
	"pacelog/internal/node/group"
	"pacelog/internal/node/peers"
	"pacelog/internal/node/rpc"
	"pacelog/internal/transport"
)

// Dependencies is everything outside this package that it may call.
type Dependencies struct {
	Peers    Peers
	Calls    Calls
	Groups   Groups
	Routes   Routes
	Metadata Metadata
}

// Peers is implemented by peers.Table.
type Peers interface {
	FindPeer(id ids.Node) *peers.Peer
	ListActivePeers() []*peers.Peer
	ListPeers() []*peers.Peer
}

// Calls is implemented by rpc.Endpoint.
type Calls interface {
	RegisterHandler(method string, handler rpc.Handler)
	StartCall(target ids.Node, lane transport.Lane, method string, payload []byte, timeout time.Duration,
		done func(rpc.Result))
}

// Groups is implemented by group.Table.
type Groups interface {
	ListGroups() []*group.Group
}

// Routes is implemented by routing.Table.
type Routes interface {
	InvalidateViews()
	GetGroupView(group ids.Group) controller.GroupView
	IsNodeAlive(id ids.Node) bool
}

// Metadata is implemented by metadata.Service.
type Metadata interface {
	GetCatalog() *controller.Catalog
}

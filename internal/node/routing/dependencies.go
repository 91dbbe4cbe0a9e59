package routing

import (
	"time"

	"pacelog/internal/controller"
	"pacelog/internal/ids"
	"pacelog/internal/node/group"
	"pacelog/internal/node/peers"
	"pacelog/internal/raft"
	"pacelog/internal/transport"
	"pacelog/internal/wire"
)

// Dependencies is everything outside this package that it may call.
type Dependencies struct {
	Directory Directory
	Peers     Peers
	Groups    Groups
	Metadata  Metadata
	Events    Events
}

// Directory is implemented by datadir.Directory.
type Directory interface {
	GetCluster() ids.Cluster
}

// Peers is implemented by peers.Table.
type Peers interface {
	GetNetworkStartTime() time.Duration
	OpenOutbox(p *peers.Peer, lane transport.Lane) *wire.Writer
	HasLivePeer() bool
	ListPeers() []*peers.Peer
}

// Groups is implemented by group.Table.
type Groups interface {
	FindGroup(id ids.Group) *group.Group
	ListActiveGroups() []*group.Group
}

// Metadata is implemented by metadata.Service.
type Metadata interface {
	GetCatalog() *controller.Catalog
}

// Events is implemented by the node, which passes each event to the components that act on it.
type Events interface {
	HandleMembershipAnnouncement(id ids.Group, membership *raft.Membership)
	HandleRouteChange(id ids.Group)
}

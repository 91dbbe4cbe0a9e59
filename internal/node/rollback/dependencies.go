package rollback

import (
	"time"

	"pacelog/internal/controller"
	"pacelog/internal/ids"
	"pacelog/internal/leadership"
	"pacelog/internal/node/datadir"
	"pacelog/internal/node/group"
	"pacelog/internal/node/peers"
	"pacelog/internal/node/routing"
	"pacelog/internal/node/rpc"
	"pacelog/internal/replica"
	"pacelog/internal/storage/vfs"
	"pacelog/internal/transport"
	"pacelog/internal/version"
	"pacelog/internal/wire"
)

// Dependencies is everything outside this package that it may call.
type Dependencies struct {
	FS        vfs.FS
	Directory Directory
	WAL       WAL
	Peers     Peers
	Calls     Calls
	Groups    Groups
	Routes    Routes
	Metadata  Metadata
	Network   Network
	Health    Health
}

// Health is implemented by health.Monitor.
type Health interface {
	GetHealth() leadership.Health
}

// Network is implemented by transport.Network.
type Network interface {
	MayBeReachable(peer ids.Node) bool
}

// Directory is implemented by datadir.Directory.
type Directory interface {
	ListIncarnationDirectories() ([]string, error)
	AddBoot(replayed []datadir.Boot, startSequence uint64, confirmedNumbers []uint64)
	GetBoot() datadir.Boot
	GetBoots() []datadir.Boot
	GetClusterVersion() version.Cluster
	GetCurrentDirectory() string
	GetIdentity() datadir.Identity
	OpenPositions(lastSequence uint64) error
}

// WAL is implemented by walwriter.Writer.
type WAL interface {
	AfterSync(callback func())
	BeginRecord(kind byte, id uint64) *wire.Writer
	CanSaveEntries() bool
	EndRecord(isLazy bool) (size int)
	GetOpenSequence() uint64
	GetSyncedSequence() uint64
	RequestWrite()
}

// Peers is implemented by peers.Table.
type Peers interface {
	EnsurePeer(id ids.Node) *peers.Peer
	GetNetworkStartTime() time.Duration
	ListPeers() []*peers.Peer
	RejectBoot(p *peers.Peer)
	SendHeartbeat(p *peers.Peer)
}

// Calls is implemented by rpc.Endpoint.
type Calls interface {
	RegisterHandler(method string, handler rpc.Handler)
	StartCall(target ids.Node, lane transport.Lane, method string, payload []byte, timeout time.Duration,
		done func(rpc.Result))
}

// Groups is implemented by group.Table.
type Groups interface {
	FindGroup(id ids.Group) *group.Group
	ListActiveGroups() []*group.Group
	ListGroups() []*group.Group
}

// Routes is implemented by routing.Table.
type Routes interface {
	FindRoute(id ids.Group) *routing.Route
	HasLiveRemoteLeader(id ids.Group) bool
}

// Metadata is implemented by metadata.Service.
type Metadata interface {
	GetCatalog() *controller.Catalog
	GetCatalogVersion() replica.Version
	IsCatalogFresh() bool
	IsCatalogCaughtUp() bool
}

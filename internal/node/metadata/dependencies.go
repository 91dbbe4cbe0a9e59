package metadata

import (
	"time"

	"pacelog/internal/controller"
	"pacelog/internal/ids"
	"pacelog/internal/node/appends"
	"pacelog/internal/node/datadir"
	"pacelog/internal/node/group"
	"pacelog/internal/node/peers"
	"pacelog/internal/node/reads"
	"pacelog/internal/node/rpc"
	"pacelog/internal/transport"
	"pacelog/internal/version"
)

// Dependencies is everything outside this package that it may call.
type Dependencies struct {
	Network   Network
	Directory Directory
	WAL       WAL
	Peers     Peers
	Calls     Calls
	Groups    Groups
	Routes    Routes
	Indirect  Indirect
	Compactor Compactor
	Producers Producers
	Access    Access
	Appends   Appends
	Reads     Reads
	Loads     Loads
	Disk      Disk
	Replicas  Replicas
	Events    Events
}

// Compactor is implemented by compactor.Runner.
type Compactor interface {
	HasFinishedPreviousPasses(g *group.Group) bool
}

// Network is implemented by transport.Network.
type Network interface {
	GetSeedNode(address string) ids.Node
}

// Directory is implemented by datadir.Directory.
type Directory interface {
	DescribeSelf() controller.Node
	GetCluster() ids.Cluster
	GetClusterVersion() version.Cluster
	GetIdentity() datadir.Identity
	IsForeignCluster(cluster ids.Cluster) bool
	StoreBootstrap(joined datadir.Bootstrap, clusterVersion version.Cluster, done func(error))
}

// WAL is implemented by walwriter.Writer.
type WAL interface {
	AfterSync(callback func())
	RequestWrite()
}

// Peers is implemented by peers.Table.
type Peers interface {
	CanFoundAlone() bool
	EnsurePeer(id ids.Node) *peers.Peer
	FindPeer(id ids.Node) *peers.Peer
	GetMaxClusterVersions() map[ids.Node]version.Cluster
	GetNetworkStartTime() time.Duration
	GetTimeBounds() peers.TimeBounds
	IsClockConfirmed() bool
	HasStopped(id ids.Node) bool
	ListFailedNodes() []ids.Node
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
	FindGroup(id ids.Group) *group.Group
}

// Routes is implemented by routing.Table.
type Routes interface {
	AdvanceTopologyVersion()
	GetGroupView(group ids.Group) controller.GroupView
	WatchTopology() (uint64, <-chan struct{})
}

// Indirect is implemented by indirect.Router.
type Indirect interface {
	CallByAnyRoute(target ids.Node, lane transport.Lane, method string, payload []byte, timeout time.Duration,
		done func(rpc.Result))
	CallWithRouteSearch(target ids.Node, lane transport.Lane, method string, payload []byte, timeout time.Duration,
		done func(rpc.Result))
	GetClientGroupView(group ids.Group) controller.GroupView
}

// Producers is implemented by producers.Manager.
type Producers interface {
	ListNodesWithFullProducerMemory() (nodes []ids.Node)
}

// Access is implemented by access.Verifier.
type Access interface {
	ConfirmLeader(id ids.Group, done func(*group.Group, error))
	ConfirmLedGroups(payload []byte, condition func(*group.Group) bool, reply func([]byte))
}

// Appends is implemented by appends.Service.
type Appends interface {
	StartAppend(request *appends.Request)
}

// Reads is implemented by reads.Service.
type Reads interface {
	StartRead(request *reads.Request, isInternal bool)
}

// Disk is implemented by diskspace.Monitor.
type Disk interface {
	GetTotalBytes() int64
	IsLow() bool
}

// Loads is implemented by grouploads.Collector.
type Loads interface {
	TakeLoads() *controller.Loads
	GetStoredBytes() map[ids.Group]int64
	MeasureStoredBytes()
}

// Replicas is implemented by replicas.Driver.
type Replicas interface {
	BootstrapGroup(id ids.Group, initialVoters []controller.InitialVoter)
}

// Events is implemented by the node, which passes each event to the components that act on it.
type Events interface {
	HaltWithError(err error)
	HandleCatalogChange(update CatalogUpdate)
	HandleClusterJoin()
}

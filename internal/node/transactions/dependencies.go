package transactions

import (
	"time"

	"pacelog/internal/controller"
	"pacelog/internal/ids"
	"pacelog/internal/node/appends"
	"pacelog/internal/node/group"
	"pacelog/internal/node/peers"
	"pacelog/internal/node/reads"
	"pacelog/internal/node/rpc"
	"pacelog/internal/transport"
	"pacelog/internal/version"
)

// Dependencies is everything outside this package that it may call.
type Dependencies struct {
	Directory Directory
	Peers     Peers
	Calls     Calls
	Groups    Groups
	Indirect  Indirect
	Producers Producers
	Access    Access
	Appends   Appends
	Reads     Reads
	Metadata  Metadata
}

// Directory is implemented by datadir.Directory.
type Directory interface {
	GetClusterVersion() version.Cluster
}

// Peers is implemented by peers.Table.
type Peers interface {
	GetClusterTime() time.Time
	GetPublishedTimeBounds() peers.TimeBounds
}

// Calls is implemented by rpc.Endpoint.
type Calls interface {
	RegisterHandler(method string, handler rpc.Handler)
}

// Groups is implemented by group.Table.
type Groups interface {
	FindGroup(id ids.Group) *group.Group
}

// Indirect is implemented by indirect.Router.
type Indirect interface {
	GetClientGroupView(group ids.Group) controller.GroupView
	CallByAnyRoute(target ids.Node, lane transport.Lane, method string, payload []byte, timeout time.Duration, done func(rpc.Result))
}

// Producers is implemented by producers.Manager.
type Producers interface {
	AllocateProducerID() int64
}

// Access is implemented by access.Verifier.
type Access interface {
	ConfirmLeader(id ids.Group, done func(*group.Group, error))
}

// Appends is implemented by appends.Service.
type Appends interface {
	StartAppend(request *appends.Request)
	IsDiskFull(g *group.Group) bool
}

// Reads is implemented by reads.Service.
type Reads interface {
	Read(request *reads.Request)
}

// Metadata is implemented by metadata.Service.
type Metadata interface {
	GetCatalog() *controller.Catalog
	GetCommandVersion() controller.Version
	Execute(command controller.Command, timeout time.Duration, done func(error))
}

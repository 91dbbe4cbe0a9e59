package leaders

import (
	"time"

	"pacelog/internal/controller"
	"pacelog/internal/ids"
	"pacelog/internal/leadership"
	"pacelog/internal/node/group"
	"pacelog/internal/node/peers"
	"pacelog/internal/replica"
	"pacelog/internal/transport"
)

// Dependencies is everything outside this package that it may call.
type Dependencies struct {
	Directory Directory
	Peers     Peers
	Groups    Groups
	Routes    Routes
	Health    Health
	Access    Access
	Admission Admission
	Appends   Appends
	Metadata  Metadata
	Indirect  Indirect
}

// Indirect is implemented by indirect.Router.
type Indirect interface {
	IsNodeReachable(id ids.Node) bool
}

// Directory is implemented by datadir.Directory.
type Directory interface {
	GetCluster() ids.Cluster
	GetIncarnation() ids.Incarnation
}

// Peers is implemented by peers.Table.
type Peers interface {
	EnsurePeer(id ids.Node) *peers.Peer
	FindPeer(id ids.Node) *peers.Peer
	GetPeerHealth(id ids.Node) leadership.Health
	GetTimeBounds() peers.TimeBounds
	RecordFailedTransfer(id ids.Node)
	SendFrame(to ids.Node, lane transport.Lane, parts ...[]byte) bool
	SendHeartbeats()
}

// Groups is implemented by group.Table.
type Groups interface {
	FindGroup(id ids.Group) *group.Group
	ListActiveGroups() []*group.Group
	SampleIdleLeaders(groups []*group.Group, maxCount int) []*group.Group
	ListGroups() []*group.Group
}

// Routes is implemented by routing.Table.
type Routes interface {
	GetGroupView(group ids.Group) controller.GroupView
}

// Health is implemented by health.Monitor.
type Health interface {
	GetDiskProblem() string
	GetHealth() leadership.Health
	GetTimeoutExtension() time.Duration
	IsDiskHung() bool
	IsDrained(id ids.Node) bool
	IsResigning() bool
	MarkResigning()
	RecordLeaderFailure()
	UpdateHealth(latencyTarget time.Duration)
}

// Access is implemented by access.Verifier.
type Access interface {
	ConfirmLeader(id ids.Group, done func(*group.Group, error))
}

// Admission is implemented by admission.Controller.
type Admission interface {
	GetUncommittedBytes() int
	IsAtCompactionBound(g *group.Group) bool
	IsLimitingLargeAppends() bool
}

// Appends is implemented by appends.Service.
type Appends interface {
	IsFailing(g *group.Group) bool
	IsThrottled(g *group.Group) bool
	HasHeldAppends(g *group.Group) bool
	HasRedirectBackoff(g *group.Group) bool
}

// Metadata is implemented by metadata.Service.
type Metadata interface {
	GetCatalog() *controller.Catalog
	GetCatalogVersion() replica.Version
	IsCatalogCurrent() bool
	IsCatalogFresh() bool
	ConfirmCatalogInBackground(done func(isConfirmed, isBehind bool))
}

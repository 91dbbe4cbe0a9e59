package status

import (
	"time"

	"pacelog/internal/appendhealth"
	"pacelog/internal/catchup"
	"pacelog/internal/controller"
	"pacelog/internal/ids"
	"pacelog/internal/leadership"
	"pacelog/internal/node/deferral"
	"pacelog/internal/node/diskspace"
	"pacelog/internal/node/group"
	"pacelog/internal/node/peers"
	"pacelog/internal/node/routing"
	"pacelog/internal/node/stats"
	"pacelog/internal/storage/iosched"
	"pacelog/internal/storage/segment"
	"pacelog/internal/version"
)

// Dependencies is everything outside this package that it may call.
type Dependencies struct {
	Deferral  Deferral
	CatchUp   CatchUp
	Network   Network
	Scheduler Scheduler
	Directory Directory
	WAL       WAL
	Disk      Disk
	Peers     Peers
	Groups    Groups
	Routes    Routes
	Indirect  Indirect
	Rollback  Rollback
	Stores    Stores
	Backfill  Backfill
	Producers Producers
	Health    Health
	Admission Admission
	Appends   Appends
	Leaders   Leaders
	Metadata  Metadata
	Replicas  Replicas
}

// CatchUp is implemented by catchup.Engine.
type CatchUp interface {
	GetProgress(group ids.Group) *catchup.Progress
	GetStatus() catchup.Status
}

// Network is implemented by transport.Network.
type Network interface {
	GetMismatch(peer ids.Node) error
}

// Scheduler is implemented by devices.Schedulers.
type Scheduler interface {
	GetTotalStatus() iosched.Status
}

// Directory is implemented by datadir.Directory.
type Directory interface {
	GetCluster() ids.Cluster
	GetClusterVersion() version.Cluster
	GetIncarnation() ids.Incarnation
}

// WAL is implemented by walwriter.Writer.
type WAL interface {
	GetLiveBytes() int64
}

// Disk is implemented by diskspace.Monitor.
type Disk interface {
	GetCapacity() (freeBytes, totalBytes int64)
	GetGrowthRate() float64
	ListDirectories() []diskspace.DirectoryStatus
}

// Peers is implemented by peers.Table.
type Peers interface {
	EnsurePeer(id ids.Node) *peers.Peer
	IsVersionStoreOverdue() bool
	ListPeers() []*peers.Peer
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
	IsIsolated() bool
}

// Indirect is implemented by indirect.Router.
type Indirect interface {
	DescribeBrokenLinks(now time.Duration) []string
}

// Rollback is implemented by rollback.Detector.
type Rollback interface {
	DescribeDivergence() (problems []string)
	DescribeHiddenDisks() (problems []string)
	DescribeUnconfirmed(replicaCount int) string
	IsDiverged(g *group.Group) bool
	IsUnconfirmedCopy(g *group.Group) bool
	IsVerified(g *group.Group) bool
	MayRestartAsCopy() bool
}

// Stores is implemented by stores.Manager.
type Stores interface {
	GetStore(g *group.Group) *segment.Store
	HasOpenStore(g *group.Group) bool
}

// Backfill is implemented by backfill.Coordinator.
type Backfill interface {
	DescribeUnfillableGaps() []string
}

// Producers is implemented by producers.Manager.
type Producers interface {
	DescribeLostProducers() []string
	IsProducerMemoryFull() bool
}

// Health is implemented by health.Monitor.
type Health interface {
	GetDiskProblem() string
	GetHealth() leadership.Health
}

// Admission is implemented by admission.Controller.
type Admission interface {
	GetShare() int64
}

// Appends is implemented by appends.Service.
type Appends interface {
	GetAcknowledged(g *group.Group) stats.Traffic
	ListAppendFailures() []appendhealth.Failure
}

// Leaders is implemented by leaders.Supervisor.
type Leaders interface {
	GetHeldTransfer(g *group.Group) string
}

// Metadata is implemented by metadata.Service.
type Metadata interface {
	GetCatalog() *controller.Catalog
	IsCatalogCurrent() bool
	AreUsersCurrent() bool
	IsReplicaCaughtUp() bool
}

// Replicas is implemented by replicas.Driver.
type Replicas interface {
	GetPlacedCount() int
}

// Deferral is implemented by deferral.Manager.
type Deferral interface {
	GetStatus() deferral.Status
}

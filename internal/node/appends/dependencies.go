package appends

import (
	"time"

	"pacelog/internal/batch"
	"pacelog/internal/controller"
	"pacelog/internal/ids"
	"pacelog/internal/leadership"
	"pacelog/internal/node/admission"
	"pacelog/internal/node/group"
	"pacelog/internal/node/peers"
	"pacelog/internal/node/routing"
	"pacelog/internal/replica"
	"pacelog/internal/version"
)

// Dependencies is everything outside this package that it may call.
type Dependencies struct {
	Directory    Directory
	WAL          WAL
	Peers        Peers
	Groups       Groups
	Routes       Routes
	Compactor    Compactor
	Backfill     Backfill
	Health       Health
	Admission    Admission
	Access       Access
	Reads        Reads
	Metadata     Metadata
	Transactions Transactions
}

// Directory is implemented by datadir.Directory.
type Directory interface {
	GetClusterVersion() version.Cluster
}

// WAL is implemented by walwriter.Writer.
type WAL interface {
	CanSaveEntries() bool
}

// Peers is implemented by peers.Table.
type Peers interface {
	EnsurePeer(id ids.Node) *peers.Peer
}

// Groups is implemented by group.Table.
type Groups interface {
	PrepareDraft(id ids.Group, data batch.Batch) replica.Draft
	FindGroup(id ids.Group) *group.Group
	GetMissingGroupError(id ids.Group) error
	GetShard(id ids.Group) *group.Shard
	ListActiveGroups() []*group.Group
	ListShards() []*group.Shard
}

// Routes is implemented by routing.Table.
type Routes interface {
	FindRoute(id ids.Group) *routing.Route
	GetGroupView(group ids.Group) controller.GroupView
}

// Compactor is implemented by compactor.Runner.
type Compactor interface {
	ExceedsCatchUpBound(g *group.Group) bool
	GetCompactionDebt(g *group.Group) float64
}

// Backfill is implemented by backfill.Coordinator.
type Backfill interface {
	HasUnfillableGap(g *group.Group) bool
}

// Health is implemented by health.Monitor.
type Health interface {
	GetDiskProblem() string
	GetHealth() leadership.Health
}

// Admission is implemented by admission.Controller.
type Admission interface {
	CheckBounds(g *group.Group, size int) admission.Decision
	IsBelowNodeBounds(g *group.Group) bool
	IsBelowReplicaBounds(g *group.Group) bool
	CountUncommittedBytes(g *group.Group)
	RequestRoom(size int) (hasRoom bool, retryDelay time.Duration)
	HasOvertakingRoom() bool
	GetDrainRate() float64
	IssueTicket(g *group.Group, demand admission.Demand) admission.Ticket
	CountCommit(proposeTime, windowFullTime time.Duration)
	ReleaseTicket(g *group.Group, ticket admission.Ticket, latency time.Duration, isCommitted bool)
}

// Access is implemented by access.Verifier.
type Access interface {
	ConfirmLeader(id ids.Group, done func(*group.Group, error))
}

// Reads is implemented by reads.Service.
type Reads interface {
	FindStoredAppend(g *group.Group, offset int64, deadline time.Duration, done func(error))
	CompareStoredBatch(g *group.Group, retry batch.Batch, comparesTimestamps bool, offset int64, deadline time.Duration, done func(error))
	CompareOldRetry(g *group.Group, retry batch.Batch, comparesTimestamps bool, endOffset int64, deadline time.Duration, done func(error))
}

// Transactions is implemented by transactions.Service.
type Transactions interface {
	// JoinTransaction opens the transaction of request in g, if its coordinator agrees. It does not keep request.
	JoinTransaction(g *group.Group, request *Request, deadline time.Duration, done func(error))
}

// Metadata is implemented by metadata.Service.
type Metadata interface {
	GetCatalog() *controller.Catalog
}

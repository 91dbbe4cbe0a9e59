package backfill

import (
	"time"

	"pacelog/internal/catchup"
	"pacelog/internal/ids"
	"pacelog/internal/load"
	"pacelog/internal/node/group"
	"pacelog/internal/node/peers"
	"pacelog/internal/node/routing"
	"pacelog/internal/storage/iosched"
	"pacelog/internal/storage/segment"
	"pacelog/internal/transport"
)

// Dependencies is everything outside this package that it may call.
type Dependencies struct {
	CatchUp   CatchUp
	Scheduler Scheduler
	Disk      Disk
	Peers     Peers
	Groups    Groups
	Routes    Routes
	Rollback  Rollback
	Stores    Stores
	Flusher   Flusher
	Compactor Compactor
	Reuse     Reuse
}

// CatchUp is implemented by catchup.Engine.
type CatchUp interface {
	AddGroup(group ids.Group)
	GetMovingBytes() int64
	GetProgress(group ids.Group) *catchup.Progress
	GetReceiveRate() float64
	GetWriteDelay() time.Duration
	HandleTick(current load.Load)
	IsReceiving() bool
}

// Scheduler is implemented by devices.Schedulers.
type Scheduler interface {
	SetPressure(class iosched.Class, pressure float64)
}

// Disk is implemented by diskspace.Monitor.
type Disk interface {
	GetStoreError() error
	HasBackfillSpace(isSnapshot bool) bool
	HasReplacementSpace(byteCount int64) bool
}

// Peers is implemented by peers.Table.
type Peers interface {
	EnsurePeer(id ids.Node) *peers.Peer
	SendFrame(to ids.Node, lane transport.Lane, parts ...[]byte) bool
}

// Groups is implemented by group.Table.
type Groups interface {
	FindGroup(id ids.Group) *group.Group
	ListActiveGroups() []*group.Group
}

// Routes is implemented by routing.Table.
type Routes interface {
	FindRoute(id ids.Group) *routing.Route
}

// Rollback is implemented by rollback.Detector.
type Rollback interface {
	IsVerified(g *group.Group) bool
}

// Stores is implemented by stores.Manager.
type Stores interface {
	AcquireStore(g *group.Group) *segment.Store
	GetScheduler(g *group.Group, class iosched.Class) *iosched.Scheduler
	HasOpenStore(g *group.Group) bool
	ReleaseStore(g *group.Group)
}

// Flusher is implemented by flush.Flusher.
type Flusher interface {
	FlushEverything(g *group.Group)
	RequestFlush(g *group.Group)
	StartRequestedFlushes()
	SyncEverything(g *group.Group)
	SyncStore(g *group.Group, done func(error))
}

// Compactor is implemented by compactor.Runner.
type Compactor interface {
	GetCompactionPressure(g *group.Group) float64
	IsReplacingFile(g *group.Group, isSnapshot bool) bool
	MustPauseBackfill(g *group.Group) bool
}

// Reuse is implemented by reuse.Service.
type Reuse interface {
	IsReusing() bool
	ListGapsToFetch(g *group.Group) []segment.Range
}

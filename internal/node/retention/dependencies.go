package retention

import (
	"time"

	"pacelog/internal/controller"
	"pacelog/internal/ids"
	"pacelog/internal/node/group"
	"pacelog/internal/node/peers"
	"pacelog/internal/storage/iosched"
	"pacelog/internal/storage/segment"
	"pacelog/internal/storage/vfs"
)

// Dependencies is everything outside this package that it may call.
type Dependencies struct {
	Peers        Peers
	Routes       Routes
	Disk         Disk
	Stores       Stores
	Flusher      Flusher
	Compactor    Compactor
	Producers    Producers
	Access       Access
	Metadata     Metadata
	Transactions Transactions
}

// Peers is implemented by peers.Table.
type Peers interface {
	GetAppendTime() time.Time
	GetTimeBounds() peers.TimeBounds
	IsClockConfirmed() bool
	ListPeers() []*peers.Peer
	RefreshClusterTime()
}

// Routes is implemented by routing.Table.
type Routes interface {
	GetGroupView(group ids.Group) controller.GroupView
}

// Disk is implemented by diskspace.Monitor.
type Disk interface {
	IsFull() bool
}

// Stores is implemented by stores.Manager.
type Stores interface {
	GetStore(g *group.Group) *segment.Store
	HasOpenStore(g *group.Group) bool
	RunStoreJob(g *group.Group, class iosched.Class, estimatedBytes int, run func(*segment.Store) (vfs.Usage, error),
		done func(error))
}

// Flusher is implemented by flush.Flusher.
type Flusher interface {
	FlushEverything(g *group.Group)
	SyncEverything(g *group.Group)
}

// Compactor is implemented by compactor.Runner.
type Compactor interface {
	GetRetainBytes(g *group.Group) int64
	IsPassWaitingForFlush(g *group.Group, retainBytes int64) bool
	IsPassDue(g *group.Group, retainBytes int64) bool
	GetBytesAfterPass(g *group.Group, retainBytes int64) int64
}

// Producers is implemented by producers.Manager.
type Producers interface {
	ProposeProducerExpiry(g *group.Group, now int64, kafkaExpiry time.Duration, namedExpiry time.Duration)
}

// Access is implemented by access.Verifier.
type Access interface {
	ConfirmLeader(id ids.Group, done func(*group.Group, error))
}

// Metadata is implemented by metadata.Service.
type Metadata interface {
	ConfirmCatalog(done func(isConfirmed, isBehind bool))
	GetCatalog() *controller.Catalog
	IsCatalogFresh() bool
}

// Transactions is implemented by transactions.Service.
type Transactions interface {
	WatchGroup(g *group.Group)
}

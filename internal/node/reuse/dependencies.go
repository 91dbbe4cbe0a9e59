package reuse

import (
	"time"

	"pacelog/internal/catchup"
	"pacelog/internal/controller"
	"pacelog/internal/ids"
	"pacelog/internal/node/datadir"
	"pacelog/internal/node/group"
	"pacelog/internal/node/rpc"
	"pacelog/internal/storage/iosched"
	"pacelog/internal/storage/segment"
	"pacelog/internal/storage/vfs"
	"pacelog/internal/transport"
)

// Dependencies is everything outside this package that it may call.
type Dependencies struct {
	FS        vfs.FS
	CatchUp   CatchUp
	Scheduler Scheduler
	Directory Directory
	Disk      Disk
	Calls     Calls
	Groups    Groups
	Stores    Stores
	Backfill  Backfill
	Metadata  Metadata
	Recovery  Recovery
}

// CatchUp is implemented by catchup.Engine.
type CatchUp interface {
	AddGroup(group ids.Group)
}

// Scheduler is implemented by iosched.Scheduler.
type Scheduler interface {
	GetSyncBytes() int
	GetWindowBytes(class iosched.Class) int64
}

// Directory is implemented by datadir.Directory.
type Directory interface {
	GetIdentity() datadir.Identity
	ListQuarantined(current datadir.Identity) (quarantined []string, err error)
	ListStores(directory string) ([]string, error)
}

// Disk is implemented by diskspace.Monitor.
type Disk interface {
	HasBackfillSpace(isSnapshot bool) bool
	IsFull() bool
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

// Stores is implemented by stores.Manager.
type Stores interface {
	GetStore(g *group.Group) *segment.Store
	PauseForDeletion(g *group.Group, byteCount int64, resume func())
	RunStoreJob(g *group.Group, class iosched.Class, estimatedBytes int, run func(*segment.Store) (vfs.Usage, error),
		done func(error))
}

// Backfill is implemented by backfill.Coordinator.
type Backfill interface {
	GetReplica(id ids.Group) catchup.Replica
}

// Metadata is implemented by metadata.Service.
type Metadata interface {
	GetCatalog() *controller.Catalog
}

// Recovery is implemented by recovery.Service.
type Recovery interface {
	ConfirmMajority(id ids.Group, done func(isHeld bool))
	IsRecovering(id ids.Group) bool
}

package reads

import (
	"time"

	"pacelog/internal/ids"
	"pacelog/internal/node/access"
	"pacelog/internal/node/group"
	"pacelog/internal/node/rpc"
	"pacelog/internal/storage/iosched"
	"pacelog/internal/storage/segment"
	"pacelog/internal/storage/vfs"
	"pacelog/internal/transport"
)

// Dependencies is everything outside this package that it may call.
type Dependencies struct {
	Rounds   Rounds
	CatchUp  CatchUp
	Groups   Groups
	Stores   Stores
	Flusher  Flusher
	Backfill Backfill
	Health   Health
	Access   Access
	Calls    Calls
}

// Calls is implemented by rpc.Endpoint.
type Calls interface {
	RegisterHandler(method string, handler rpc.Handler)
	StartCall(target ids.Node, lane transport.Lane, method string, payload []byte, timeout time.Duration, done func(rpc.Result))
}

// Health is implemented by health.Monitor.
type Health interface {
	GetDiskProblem() string
}

// CatchUp is implemented by catchup.Engine.
type CatchUp interface {
	TakeReplayBytes() int
}

// Rounds is implemented by rounds.Tracker.
type Rounds interface {
	GetEpoch() uint64
	GetStartedRound() uint64
}

// Groups is implemented by group.Table.
type Groups interface {
	FindGroup(id ids.Group) *group.Group
}

// Stores is implemented by stores.Manager.
type Stores interface {
	GetStore(g *group.Group) *segment.Store
	GetWindowBytes(g *group.Group, class iosched.Class) int64
	HasOpenStore(g *group.Group) bool
	AcquireStore(g *group.Group) *segment.Store
	ReleaseStore(g *group.Group)
	SuspendHungRead(g *group.Group, requested segment.Range, maxBytes int) bool
	RunStoreJob(g *group.Group, class iosched.Class, estimatedBytes int, run func(*segment.Store) (vfs.Usage, error),
		done func(error))
}

// Flusher is implemented by flush.Flusher.
type Flusher interface {
	FlushEverything(g *group.Group)
}

// Backfill is implemented by backfill.Coordinator.
type Backfill interface {
	RequireBackfill(g *group.Group)
	IsOutOfSpace(g *group.Group) bool
}

// Access is implemented by access.Verifier.
type Access interface {
	ConfirmAccess(id ids.Group, consistency access.Consistency, clientTerm int64, done func(*group.Group, error))
}

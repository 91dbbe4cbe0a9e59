package compactor

import (
	"pacelog/internal/leadership"
	"pacelog/internal/node/group"
	"pacelog/internal/node/peers"
	"pacelog/internal/storage/iosched"
	"pacelog/internal/storage/segment"
	"pacelog/internal/storage/vfs"
)

// Dependencies is everything outside this package that it may call.
type Dependencies struct {
	Deferral  Deferral
	Scheduler Scheduler
	Peers     Peers
	Disk      Disk
	Stores    Stores
	Flusher   Flusher
	Backfill  Backfill
	CatchUp   CatchUp
	Health    Health
	Reuse     Reuse
}

// Scheduler is implemented by iosched.Scheduler.
type Scheduler interface {
	HasHungRead() bool
	IsClassActive(class iosched.Class) bool
	SetPressure(class iosched.Class, pressure float64)
}

// Peers is implemented by peers.Table.
type Peers interface {
	GetTimeBounds() peers.TimeBounds
}

// Disk is implemented by diskspace.Monitor.
type Disk interface {
	GetFreeBytes() int64
	GetReserveBytes() int64
	HasReplacementSpace(byteCount int64) bool
	IsFull() bool
}

// Stores is implemented by stores.Manager.
type Stores interface {
	GetStore(g *group.Group) *segment.Store
	HasOpenStore(g *group.Group) bool
	HasOtherReplicaInStep(g *group.Group) bool
	NoteStoreError(g *group.Group, operation string, err error)
	RefreshFromStore(g *group.Group)
	SuspendHungRead(g *group.Group, requested segment.Range, maxBytes int) bool
	PauseForDeletion(g *group.Group, byteCount int64, resume func())
	RunStoreJob(g *group.Group, class iosched.Class, estimatedBytes int, run func(*segment.Store) (vfs.Usage, error),
		done func(error))
}

// Flusher is implemented by flush.Flusher.
type Flusher interface {
	SyncEverything(g *group.Group)
}

// Backfill is implemented by backfill.Coordinator.
type Backfill interface {
	IsEndingBypass() bool
	IsPartOfEveryQuorum(g *group.Group) bool
	RequireBackfill(g *group.Group)
}

// Reuse is implemented by reuse.Service.
type Reuse interface {
	FindPeerSize(g *group.Group, offsets segment.Range, maxBytes int64, done func(storedBytes int64, isFound bool))
}

// CatchUp is implemented by catchup.Engine.
type CatchUp interface {
	CountWaitingReceivers() int
}

// Health is implemented by health.Monitor.
type Health interface {
	GetHealth() leadership.Health
}

// Deferral is implemented by deferral.Manager.
type Deferral interface {
	InterruptJob(g *group.Group)
	IsMaterializing(g *group.Group) bool
}

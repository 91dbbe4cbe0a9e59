package admission

import (
	"pacelog/internal/ids"
	"pacelog/internal/leadership"
	"pacelog/internal/node/group"
	"pacelog/internal/node/peers"
)

// Dependencies is everything outside this package that it may call.
type Dependencies struct {
	WAL       WAL
	Disk      Disk
	Peers     Peers
	Flusher   Flusher
	Compactor Compactor
	Health    Health
	Queue     Queue
	Retention Retention
}

// Retention is implemented by retention.Planner.
type Retention interface {
	AwaitsTimeFloor(g *group.Group) bool
	MayAwaitTimeFloor(g *group.Group) bool
}

// Queue is implemented by appends.Service.
type Queue interface {
	GetQueuedGroupCount() int
}

// WAL is implemented by walwriter.Writer.
type WAL interface {
	CanSaveEntries() bool
	IsRetaining() bool
	GetBusyShare() float64
	GetQueuedBytes() int
	GetRate() float64
}

// Disk is implemented by diskspace.Monitor.
type Disk interface {
	IsFull() bool
}

// Peers is implemented by peers.Table.
type Peers interface {
	ListSharingPeers() []*peers.Peer
	FindPeer(id ids.Node) *peers.Peer
	HasDivergedPeer() bool
}

// Flusher is implemented by flush.Flusher.
type Flusher interface {
	UpdateDisklessMode(g *group.Group) bool
}

// Compactor is implemented by compactor.Runner.
type Compactor interface {
	IsAtLeaderBound(g *group.Group) bool
}

// Health is implemented by health.Monitor.
type Health interface {
	GetHealth() leadership.Health
	PrefersLedGroups() bool
}

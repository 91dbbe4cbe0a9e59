package activity

import (
	"time"

	"pacelog/internal/controller"
	"pacelog/internal/node/datadir"
	"pacelog/internal/node/group"
	"pacelog/internal/node/peers"
	"pacelog/internal/replica"
	"pacelog/internal/version"
	"pacelog/internal/wire"
)

// Dependencies is everything outside this package that it may call.
type Dependencies struct {
	Directory  Directory
	Disk       Disk
	Peers      Peers
	Groups     Groups
	Flusher    Flusher
	Metadata   Metadata
	Replicas   Replicas
	Components []Component // each may rely on the checks of the earlier ones
}

// Component is implemented by each component with periodic work on the active replicas.
type Component interface {
	// GetIdleDeadline returns when that work next has something to do for g, as long as nothing calls g.Activate. It
	// changes no state. g is quiescent, has no gap, and is in the catalog.
	GetIdleDeadline(g *group.Group) time.Duration
}

// Directory is implemented by datadir.Directory.
type Directory interface {
	GetBoot() datadir.Boot
	GetClusterVersion() version.Cluster
}

// Disk is implemented by diskspace.Monitor.
type Disk interface {
	IsFull() bool
}

// Peers is implemented by peers.Table.
type Peers interface {
	ListActivePeers() []*peers.Peer
	ListPeers() []*peers.Peer
	OpenReplicationOutbox(p *peers.Peer) *wire.Writer
}

// Groups is implemented by group.Table.
type Groups interface {
	ActivateQueuedGroups(maxCount, minUrgentCount int) (hasMore bool)
	DeactivateGroups(getDeadline func(*group.Group) (time.Duration, group.IdleTotals))
	ExpireTimers(maxPinCount int)
	GetIdleTotals() group.IdleTotals
	ListActiveGroups() []*group.Group
	ListGroups() []*group.Group
	QueueActivation(g *group.Group)
	QueueUrgentActivation(g *group.Group)
}

// Flusher is implemented by flush.Flusher.
type Flusher interface {
	CountRebaseBytes(g *group.Group) int64
	CountUnsyncedBytes(g *group.Group) int64
	IsSyncQueued(g *group.Group) bool
}

// Metadata is implemented by metadata.Service.
type Metadata interface {
	GetCatalog() *controller.Catalog
	GetCatalogVersion() replica.Version
}

// Replicas is implemented by replicas.Driver.
type Replicas interface {
	RunShards()
}

package health

import (
	"time"

	"pacelog/internal/controller"
	"pacelog/internal/ids"
	"pacelog/internal/leadership"
	"pacelog/internal/node/datadir"
	"pacelog/internal/node/group"
	"pacelog/internal/node/peers"
	"pacelog/internal/storage/iosched"
)

// Dependencies is everything outside this package that it may call.
type Dependencies struct {
	Scheduler Scheduler
	Directory Directory
	WAL       WAL
	Disk      Disk
	Peers     Peers
	Groups    Groups
	Flusher   Flusher
	Deferral  Deferral
	Admission Admission
	Metadata  Metadata
}

// Scheduler is implemented by devices.Schedulers.
type Scheduler interface {
	GetStatus() iosched.Status
	GetTotalStatus() iosched.Status
	HasHungRead() bool
}

// Directory is implemented by datadir.Directory.
type Directory interface {
	DescribeSelf() controller.Node
	GetBoot() datadir.Boot
	GetBoots() []datadir.Boot
	GetCluster() ids.Cluster
	GetIdentity() datadir.Identity
}

// WAL is implemented by walwriter.Writer.
type WAL interface {
	CanSaveEntries() bool
	GetPressure() float64
	GetQueuedBytes() int
	GetWriteError() error
	GetWriteStart() time.Duration
	GetWritingBytes() int
	IsFull() bool
	IsWriting() bool
}

// Disk is implemented by diskspace.Monitor.
type Disk interface {
	GetStoreError() error
	IsFull() bool
}

// Peers is implemented by peers.Table.
type Peers interface {
	ListSharingPeers() []*peers.Peer
	EnsurePeer(id ids.Node) *peers.Peer
	ExchangeMissShares(judge func([]leadership.PeerOutcome) (ownShare leadership.MissShare, isUnfit bool))
}

// Groups is implemented by group.Table.
type Groups interface {
	GetIdleTotals() group.IdleTotals
	ListActiveGroups() []*group.Group
	SampleRates()
	ListGroups() []*group.Group
}

// Flusher is implemented by flush.Flusher.
type Flusher interface {
	GetFlushPressure() float64
}

// Deferral is implemented by deferral.Manager.
type Deferral interface {
	GetBacklog() float64
}

// Admission is implemented by admission.Controller.
type Admission interface {
	GetShare() int64
	GetUncommittedBytes() int
}

// Metadata is implemented by metadata.Service.
type Metadata interface {
	GetCatalog() *controller.Catalog
}

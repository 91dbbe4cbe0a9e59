package deferral

import (
	"time"

	"pacelog/internal/ids"
	"pacelog/internal/node/flush"
	"pacelog/internal/node/group"
	"pacelog/internal/node/peers"
	"pacelog/internal/node/walwriter"
	"pacelog/internal/storage/iosched"
	"pacelog/internal/storage/segment"
	"pacelog/internal/storage/vfs"
)

// Dependencies is everything outside this package that it may call.
type Dependencies struct {
	FS        vfs.FS
	Scheduler Scheduler
	CatchUp   CatchUp
	Directory Directory
	WAL       WAL
	Disk      Disk
	Peers     Peers
	Groups    Groups
	Stores    Stores
	Flusher   Flusher
	Compactor Compactor
	Replicas  Replicas
}

// Scheduler is implemented by iosched.Scheduler.
type Scheduler interface {
	GetStatus() iosched.Status
	GetWindowBytes(class iosched.Class) int64
	SetPressure(class iosched.Class, pressure float64)
	SubmitJob(job iosched.Job)
}

// CatchUp is implemented by catchup.Engine.
type CatchUp interface {
	CountWaitingReceivers() int
}

// Directory is implemented by datadir.Directory.
type Directory interface {
	GetIncarnation() ids.Incarnation
	GetWALDirectory(logID int64) string
}

// WAL is implemented by walwriter.Writer.
type WAL interface {
	GetBusyShare() float64
	GetLocator() walwriter.Locator
	GetWriteError() error
	IsRetaining() bool
	SetRetaining(isEnabled bool, logID int64)
	TakeReleasedFiles() []int
	TakeRetentionError() error
}

// Disk is implemented by diskspace.Monitor.
type Disk interface {
	GetCapacity() (freeBytes, totalBytes int64)
	GetFreeBytes() int64
	GetReserveBytes() int64
	GetStoreError() error
	IsFull() bool
}

// Peers is implemented by peers.Table.
type Peers interface {
	GetTimeBounds() peers.TimeBounds
}

// Groups is implemented by group.Table.
type Groups interface {
	ListActiveGroups() []*group.Group
	ListGroups() []*group.Group
}

// Stores is implemented by stores.Manager.
type Stores interface {
	AcquireStore(g *group.Group) *segment.Store
	DeleteObsoleteSegments(g *group.Group)
	GetDeletionPause(byteCount int64) time.Duration
	GetStore(g *group.Group) *segment.Store
	HasOpenStore(g *group.Group) bool
	ReleaseStore(g *group.Group)
	RunStoreJob(g *group.Group, class iosched.Class, estimatedBytes int, run func(*segment.Store) (vfs.Usage, error),
		done func(error))
}

// Flusher is implemented by flush.Flusher.
type Flusher interface {
	GetFirstPendingFile(g *group.Group, limit int) int
	GetOutput() flush.Output
}

// Compactor is implemented by compactor.Runner.
type Compactor interface {
	HasUrgentDebt() bool
	IsRewriting(g *group.Group) bool
}

// Replicas is implemented by replicas.Driver.
type Replicas interface {
	HasUnsyncedRemoval() bool
}

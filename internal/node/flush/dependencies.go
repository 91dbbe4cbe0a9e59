package flush

import (
	"time"

	"pacelog/internal/leadership"
	"pacelog/internal/node/group"
	"pacelog/internal/node/walwriter"
	"pacelog/internal/storage/iosched"
	"pacelog/internal/storage/segment"
	"pacelog/internal/storage/vfs"
)

// Dependencies is everything outside this package that it may call.
type Dependencies struct {
	WAL    WAL
	Disk   Disk
	Stores Stores
	Groups Groups
	Health Health
}

// WAL is implemented by walwriter.Writer.
type WAL interface {
	AfterSync(callback func())
	GetLocator() walwriter.Locator
	GetOpenBytes() int
	GetOpenSequence() uint64
	GetBacklogScale() float64
	GetRate() float64
	GetSteadyRate() float64
	GetSyncedSequence() uint64
	IsRetaining() bool
	RequestErasure(maxLag time.Duration)
}

// Disk is implemented by diskspace.Monitor.
type Disk interface {
	IsFull() bool
}

// Groups is implemented by group.Table.
type Groups interface {
	GetIdleTotals() group.IdleTotals
	ListGroups() []*group.Group
}

// Stores is implemented by stores.Manager.
type Stores interface {
	AcquireStore(g *group.Group) *segment.Store
	ReleaseStore(g *group.Group)
	RefreshFromStore(g *group.Group)
	GetScheduler(g *group.Group, class iosched.Class) *iosched.Scheduler
	HasOpenStore(g *group.Group) bool
	NoteStoreError(g *group.Group, operation string, err error)
	NewStoreJob(g *group.Group, class iosched.Class, estimatedBytes int, run func(*segment.Store) (vfs.Usage, error),
		done func(error)) iosched.Job
}

// Health is implemented by health.Monitor.
type Health interface {
	GetHealth() leadership.Health
}

package stores

import (
	"pacelog/internal/controller"
	"pacelog/internal/ids"
	"pacelog/internal/node/group"
	"pacelog/internal/node/rpc"
	"pacelog/internal/storage/iosched"
	"pacelog/internal/storage/vfs"
)

// Dependencies is everything outside this package that it may call.
type Dependencies struct {
	FS        vfs.FS
	Scheduler Scheduler
	Directory Directory
	WAL       WAL
	Disk      Disk
	Routes    Routes
	Events    Events
	Calls     Calls
	Groups    Groups
}

// Calls is implemented by rpc.Endpoint.
type Calls interface {
	rpc.Caller
	RegisterHandler(method string, handler rpc.Handler)
}

// Groups is implemented by group.Table.
type Groups interface {
	FindGroup(id ids.Group) *group.Group
}

// Scheduler is implemented by iosched.Scheduler.
type Scheduler interface {
	SubmitJob(job iosched.Job)
	HasHungRead() bool
}

// Directory is implemented by datadir.Directory.
type Directory interface {
	GetStoresDirectory() string
}

// WAL is implemented by walwriter.Writer.
type WAL interface {
	GetSteadyRate() float64
}

// Disk is implemented by diskspace.Monitor.
type Disk interface {
	IsFull() bool
	RecordStoreError(id ids.Group, operation string, err error)
}

// Routes is implemented by routing.Table.
type Routes interface {
	GetGroupView(group ids.Group) controller.GroupView
}

// Events is implemented by the node, which passes each event to the components that act on it.
type Events interface {
	FinishStop()
	HandleFirstGap(g *group.Group)
	HandleGapsFilled(g *group.Group)
	HandleStoreOpen(g *group.Group)
}

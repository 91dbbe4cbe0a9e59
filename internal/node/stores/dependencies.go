package stores

import (
	"pacelog/internal/controller"
	"pacelog/internal/ids"
	"pacelog/internal/node/datadir"
	"pacelog/internal/node/group"
	"pacelog/internal/node/rpc"
	"pacelog/internal/storage/iosched"
)

// Dependencies is everything outside this package that it may call.
type Dependencies struct {
	Disks      *datadir.Disks
	Schedulers []*iosched.Scheduler // in the order of Disks.Members
	Directory  Directory
	WAL        WAL
	Disk       Disk
	Routes     Routes
	Events     Events
	Calls      Calls
	Groups     Groups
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
	GetWeights() []float64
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

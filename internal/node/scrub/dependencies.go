package scrub

import (
	"pacelog/internal/node/group"
	"pacelog/internal/storage/iosched"
	"pacelog/internal/storage/segment"
	"pacelog/internal/storage/vfs"
)

// Dependencies is everything outside this package that it may call.
type Dependencies struct {
	CatchUp   CatchUp
	FS        vfs.FS
	Directory Directory
	WAL       WAL
	Disk      Disk
	Groups    Groups
	Stores    Stores
}

// CatchUp is implemented by catchup.Engine.
type CatchUp interface {
	IsReceiving() bool
	IsSending() bool
}

// Directory is implemented by datadir.Directory.
type Directory interface {
	GetCurrentDirectory() string
}

// WAL is implemented by walwriter.Writer.
type WAL interface {
	IsRetaining() bool
}

// Disk is implemented by diskspace.Monitor.
type Disk interface {
	IsFull() bool
}

// Groups is implemented by group.Table.
type Groups interface {
	ListActiveGroups() []*group.Group
	ListGroups() []*group.Group
}

// Stores is implemented by stores.Manager.
type Stores interface {
	GetStore(g *group.Group) *segment.Store
	HasOpenStore(g *group.Group) bool
	HasOtherReplicaInStep(g *group.Group) bool
	NoteStoreError(g *group.Group, operation string, err error)
	RunStoreJob(g *group.Group, class iosched.Class, estimatedBytes int, run func(*segment.Store) (vfs.Usage, error),
		done func(error))
}

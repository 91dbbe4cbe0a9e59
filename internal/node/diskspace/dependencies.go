package diskspace

import (
	"time"

	"pacelog/internal/node/datadir"
)

// Dependencies is everything outside this package that it may call.
type Dependencies struct {
	Disks    *datadir.Disks
	Stores   Stores
	WAL      WAL
	CatchUp  CatchUp
	Replicas Replicas
}

// CatchUp is implemented by catchup.Engine.
type CatchUp interface {
	GetPendingWriteBytes() int64
	GetWrittenBytes() int64
}

// Replicas is implemented by replicas.Driver.
type Replicas interface {
	HasUnsyncedRemoval() bool
}

// WAL is implemented by walwriter.Writer.
type WAL interface {
	GetWriteError() error
}

// Stores is implemented by stores.Manager.
type Stores interface {
	BalanceStores()
	GetRemovalTime() time.Duration
	CountStores(disk int) int
}

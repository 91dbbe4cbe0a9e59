package diskspace

import (
	"pacelog/internal/node/datadir"
)

// Dependencies is everything outside this package that it may call.
type Dependencies struct {
	Disks   *datadir.Disks
	Stores  Stores
	WAL     WAL
	CatchUp CatchUp
}

// CatchUp is implemented by catchup.Engine.
type CatchUp interface {
	GetPendingWriteBytes() int64
	GetWrittenBytes() int64
}

// WAL is implemented by walwriter.Writer.
type WAL interface {
	GetWriteError() error
}

// Stores is implemented by stores.Manager.
type Stores interface {
	BalanceStores()
	CountStores(disk int) int
}

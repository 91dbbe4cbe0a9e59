package diskspace

import (
	"pacelog/internal/storage/iosched"
	"pacelog/internal/storage/vfs"
)

// Dependencies is everything outside this package that it may call.
type Dependencies struct {
	FS        vfs.FS
	WAL       WAL
	Scheduler Scheduler
	CatchUp   CatchUp
}

// Scheduler is implemented by iosched.Scheduler.
type Scheduler interface {
	GetStatus() iosched.Status
}

// CatchUp is implemented by catchup.Engine.
type CatchUp interface {
	GetPendingWriteBytes() int64
}

// WAL is implemented by walwriter.Writer.
type WAL interface {
	GetWriteError() error
}

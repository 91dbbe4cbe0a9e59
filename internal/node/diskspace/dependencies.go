package diskspace

import (
	"pacelog/internal/storage/vfs"
)

// Dependencies is everything outside this package that it may call.
type Dependencies struct {
	FS      vfs.FS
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

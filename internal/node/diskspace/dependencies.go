package diskspace

import (
	"pacelog/internal/storage/vfs"
)

// Dependencies is everything outside this package that it may call.
type Dependencies struct {
	FS  vfs.FS
	WAL WAL
}

// WAL is implemented by walwriter.Writer.
type WAL interface {
	GetWriteError() error
}

package batching

import (
	"time"
)

// Dependencies is everything outside this package that it may call.
type Dependencies struct {
	WAL   WAL
	Peers Peers
}

// WAL is implemented by walwriter.Writer.
type WAL interface {
	IsWriting() bool
	StartWrite() (retryDelay time.Duration)
}

// Peers is implemented by peers.Table.
type Peers interface {
	SendFrames(isDue bool)
	TakeMinRoundTrip() time.Duration
}

package walwriter

import (
	"time"

	"pacelog/internal/storage/iosched"
	"pacelog/internal/storage/vfs"
)

// Dependencies is everything outside this package that it may call.
type Dependencies struct {
	CatchUp   CatchUp
	Scheduler Scheduler
	Events    Events
}

// CatchUp is implemented by catchup.Engine.
type CatchUp interface {
	IsReceiving() bool
}

// Scheduler is implemented by iosched.Scheduler.
type Scheduler interface {
	GetWALDelay() time.Duration
	ObserveWALDone(usage vfs.Usage)
	ObserveWALStart()
	StartForegroundJob(job iosched.Job)
}

// Events is implemented by the node, which passes each event to the components that act on it.
type Events interface {
	FinishStop()
	HaltWithError(err error)
	HandleWALWriteEnd(duration time.Duration)
	HandleWALWriteStart()
}

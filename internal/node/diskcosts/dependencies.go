package diskcosts

import (
	"pacelog/internal/storage/iosched"
	"pacelog/internal/storage/vfs"
	"pacelog/internal/version"
)

// Dependencies is everything outside this package that it may call.
type Dependencies struct {
	FS vfs.FS
	// FileSuffix is empty for the WAL's disk, and differs for each other one.
	FileSuffix string
	Scheduler  Scheduler
	Directory  Directory
	Disk       Disk
	Events     Events
}

// Scheduler is implemented by iosched.Scheduler.
type Scheduler interface {
	GetCosts() iosched.Costs
	RestoreCosts(costs iosched.Costs) bool
	SubmitJob(job iosched.Job)
}

// Directory is implemented by datadir.Directory.
type Directory interface {
	GetClusterVersion() version.Cluster
	GetCurrentDirectory() string
}

// Disk is implemented by diskspace.Monitor.
type Disk interface {
	IsFull() bool
}

// Events is implemented by the node.
type Events interface {
	FinishStop()
}

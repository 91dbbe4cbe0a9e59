package iosched

import (
	"time"

	"pacelog/internal/storage/vfs"
)

// Class is a kind of background work with its own share of the disk.
type Class uint8

// The classes.
const (
	Flush Class = iota // segment writes and syncs of live data, and opening stores
	BackfillRead
	BackfillWrite
	ColdRead
	Compaction
	Deletion
	Scrub
	DeferredRead  // of retained WAL files, for DeferredWrite
	DeferredWrite // replaces references by ordinary blocks
	ClassCount
)

// direction selects a limiter. Kernel throttles have separate read and write budgets.
type direction uint8

const (
	read direction = iota
	write
	directionCount
)

var classProperties = [ClassCount]struct {
	name      string
	weight    float64 // share of the disk relative to the other waiting classes, at pressure 0
	direction direction
}{
	Flush:         {"flush", 32, write},
	BackfillRead:  {"backfill_read", 16, read},
	BackfillWrite: {"backfill_write", 16, write},
	ColdRead:      {"cold_read", 4, read},
	Compaction:    {"compaction", 1, write},
	Deletion:      {"deletion", 2, write},
	Scrub:         {"scrub", 0.25, read},
	DeferredRead:  {"deferred_read", 1, read},
	DeferredWrite: {"deferred_write", 0.5, write},
}

// isDeferrable reports that nothing waits for the class until it has pressure.
func (c Class) isDeferrable() bool {
	return c == Compaction || c == Scrub || c == DeferredRead || c == DeferredWrite
}

// isAwaited reports that a replica or a client waits for the class. The others have pressure, or no deadline.
func (c Class) isAwaited() bool { return c == BackfillRead || c == BackfillWrite || c == ColdRead }

// String returns the class's name in metrics.
func (c Class) String() string { return classProperties[c].name }

// Job is one small piece of disk work. Submitters bound how many they have outstanding.
type Job struct {
	Class          Class
	EstimatedBytes int
	Run            func() vfs.Usage // off the loop
	Done           func()           // on the loop
}

const (
	// minJobCost is the least charge for a job in bytes, which bounds the rate of operations.
	minJobCost = 16 << 10
	// guaranteedRate is the bytes per second that a waiting class gets however slow the WAL is.
	guaranteedRate = 256 << 10
	// maxPressureWeight multiplies the weight of a class at pressure 1.
	maxPressureWeight = 32
)

// classQueue is the waiting and running work of one class.
type classQueue struct {
	jobs         []Job
	runningCount int
	pressure     float64
	isUnpaced    bool
	// virtualTime is the cost served divided by the weight. The waiting class with the lowest goes next.
	virtualTime float64
	// guaranteedTime is when the class may start a job regardless of the limiters.
	guaranteedTime time.Duration
}

func (q *classQueue) popJob() Job {
	job := q.jobs[0]
	q.jobs[0] = Job{}
	q.jobs = q.jobs[1:]
	return job
}

func (q *classQueue) hasPacedJobs() bool { return !q.isUnpaced && len(q.jobs)+q.runningCount > 0 }

// hasGuaranteedSlot bounds the jobs that bypass the window: one, and more as pressure rises.
func (q *classQueue) hasGuaranteedSlot() bool { return q.runningCount <= int(8*q.pressure) }

func getEstimatedCost(job Job) int64 { return max(int64(job.EstimatedBytes), minJobCost) }

func getCosts(usage vfs.Usage, syncBytes int64) [directionCount]int64 {
	return [directionCount]int64{read: usage.ReadBytes, write: usage.WrittenBytes + usage.SyncCount*syncBytes}
}

func getTransferTime(bytes int64, bytesPerSecond float64) time.Duration {
	return time.Duration(float64(bytes) / bytesPerSecond * float64(time.Second))
}

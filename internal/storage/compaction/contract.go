// Package compaction reduces a store to the latest record per key below a committed compaction point.
package compaction

import (
	"pacelog/internal/storage/segment"
	"pacelog/internal/storage/vfs"
)

// Target is the committed logical content: of the records in [LogStart, CompactionPoint) only the latest
// per key within that range remains, and no tombstone below PurgePoint. The store must durably hold that
// whole range.
type Target struct {
	LogStart        int64
	CompactionPoint int64
	PurgePoint      int64
}

// IsNeeded reports, without I/O, whether a store with this coverage differs from target.
func IsNeeded(coverage *segment.Coverage, target Target) bool { panic("unimplemented") }

// Job compacts one store, beside concurrent reads and writes. At most one runs per store.
type Job struct{}

// NewJob does no I/O. The job uses at most memoryBytes, however many keys there are.
func NewJob(store *segment.Store, target Target, memoryBytes int) *Job { panic("unimplemented") }

// Step does about 256 KiB of I/O. A crash between or during steps loses only work.
func (j *Job) Step() (isDone bool, usage vfs.Usage, err error) { panic("unimplemented") }

// Close releases the job's files, whether or not it is done. It may block on the disk.
func (j *Job) Close() { panic("unimplemented") }

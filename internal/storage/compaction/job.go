// Package compaction reduces a store to the latest record per key below a committed compaction point.
//
// A Job runs in passes, usually one. A pass loads the keys of the records that no earlier pass has seen, through
// a temporary file if they do not fit in memory, and then rewrites, in offset order, only the extents that hold
// a record which they replace or a tombstone that is due. A Sampler estimates when a pass is worth its writes.
// journal/compaction.md and journal/compaction-schedule.md give the reasons.
package compaction

import (
	"fmt"
	"slices"

	"pacelog/internal/aborted"
	"pacelog/internal/storage/segment"
	"pacelog/internal/storage/vfs"
)

const maxBufferBytes = 2 << 20 // the part of a job's memory that is set aside for I/O

// Target is the committed logical content: of the records in [LogStart, CompactionPoint) only the latest
// per key within that range remains, and no tombstone below PurgePoint. The store must durably hold that
// whole range. Records without a key, written before the topic was compacted, all remain. Aborted records
// do not, and a transaction's marker is a tombstone with a key of its own.
type Target struct {
	LogStart        int64
	CompactionPoint int64 // a batch boundary, unless MaySplitBatch is set
	PurgePoint      int64
	// MaySplitBatch allows a CompactionPoint inside a batch, which another replica's compaction may have divided there.
	MaySplitBatch bool
	// MustErase also rewrites the rest of a file that an earlier pass replaced in part, so that the file is deleted.
	MustErase bool
	// AppendTimeIntervalMillis, unless it is 0, bounds by how much a merge of blocks postpones a record's deletion by age.
	AppendTimeIntervalMillis int64
	// Aborted has the outcome of every transaction with a record below CompactionPoint.
	Aborted    aborted.Index
	LostRanges []aborted.Range
}

// IsNeeded reports, without I/O, whether a store with this coverage differs from target.
func IsNeeded(coverage *segment.Coverage, target Target) bool {
	return max(coverage.CompactedThrough, target.LogStart) < target.CompactionPoint ||
		max(coverage.PurgedThrough, target.LogStart) < min(target.PurgePoint, target.CompactionPoint) ||
		target.MustErase && slices.ContainsFunc(coverage.PartialExtents, func(partial segment.Range) bool {
			return max(partial.Start, target.LogStart) < min(partial.End, target.CompactionPoint)
		})
}

// Job compacts one store, beside concurrent reads, writes and deletions. At most one runs per store.
type Job struct {
	store        *segment.Store
	target       Target
	tableBytes   int
	spillBytes   int // of memory for a partitioner
	table        *keyTable
	pass         *pass // nil between passes
	isCleanupDue bool
	err          error
	guard        stepGuard
}

// NewJob does no I/O. The job uses at most memoryBytes, however many keys there are, plus buffers for a
// batch that is larger than a block.
func NewJob(store *segment.Store, target Target, memoryBytes int) *Job {
	memoryBytes -= min(memoryBytes/2, maxBufferBytes)
	spillBytes := memoryBytes / 4
	return &Job{store: store, target: target, tableBytes: memoryBytes - spillBytes, spillBytes: spillBytes, isCleanupDue: true}
}

// Step does about 256 KiB of I/O. A crash between or during steps loses only work. After an error the job
// is over: close it, and start a new one once the store holds the range again.
func (j *Job) Step() (isDone bool, usage vfs.Usage, err error) {
	if j.err == nil {
		if err = j.guard.runStep(&usage, func() (stepErr error) {
			isDone, stepErr = j.runStep(&usage)
			return stepErr
		}); err != nil {
			j.err = fmt.Errorf("compact to offset %d: %w", j.target.CompactionPoint, err)
		}
	}
	return isDone, usage, j.err
}

func (j *Job) runStep(usage *vfs.Usage) (isDone bool, err error) {
	if j.isCleanupDue {
		// Replaced files go at once, so that the job needs little free space.
		isClean, deleteUsage, deleteErr := j.store.DeleteStep(j.target.LogStart)
		usage.Add(deleteUsage)
		j.isCleanupDue = !isClean
		return false, deleteErr
	}
	if j.pass == nil {
		if !IsNeeded(j.store.GetCoverage(), j.target) {
			return true, nil
		}
		if j.table == nil {
			j.table = newKeyTable(j.tableBytes)
		}
		if j.pass, err = newPass(j.store, &j.guard, j.target, j.table, j.spillBytes); err != nil || j.pass == nil {
			return err == nil, err
		}
	}
	// Skipping a replaced region takes no I/O, and each step waits for the scheduler as if it did.
	for err == nil && !j.pass.isDone && *usage == (vfs.Usage{}) {
		err = j.pass.runStep(usage)
	}
	j.isCleanupDue = usage.SyncCount > 0
	if vfs.IsOutOfSpace(err) && j.pass.partitioner != nil {
		// One pass per table of keys writes more in all, but needs only the space of a segment.
		j.spillBytes, j.pass.isDone, err = 0, true, nil
	}
	if j.pass.isDone {
		j.pass.releaseFiles()
		j.pass = nil
	}
	return false, err
}

// Close releases the job's files, whether or not it is done. It may block on the disk.
func (j *Job) Close() {
	j.guard.mutex.Lock()
	defer j.guard.mutex.Unlock()
	if j.pass != nil {
		j.pass.releaseFiles()
	}
	j.pass, j.table = nil, nil
}

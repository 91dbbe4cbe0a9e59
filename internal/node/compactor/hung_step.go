package compactor

import (
	"slices"
	"sync/atomic"
	"time"

	"pacelog/internal/node/group"
	"pacelog/internal/storage/compaction"
	"pacelog/internal/storage/iosched"
	"pacelog/internal/storage/segment"
	"pacelog/internal/storage/vfs"
)

// maxAbandonedTaskCount bounds the goroutines and I/O buffers that reads without a slot keep.
const maxAbandonedTaskCount = 4

// slotTask is a pass or a sampling run, from acquireSlot to releaseSlot.
type slotTask struct {
	group *group.Group
	// abandon is compaction.Job.Abandon or its equivalent.
	abandon       func() (compaction.PendingRead, bool)
	stepStartTime atomic.Int64 // set off the loop; 0 unless a step runs
	isAbandoned   bool         // it has no slot, and may not change the replica's state
	// hungRead is the read of an abandoned task until its files are suspended. The replica's next task would hang too.
	hungRead *compaction.PendingRead
}

// runTaskStep is Stores.RunStoreJob for a step of task.
func (c *Runner) runTaskStep(task *slotTask, estimatedBytes int, run func(*segment.Store) (vfs.Usage, error), done func(error)) {
	c.Stores.RunStoreJob(task.group, iosched.Compaction, estimatedBytes, func(store *segment.Store) (vfs.Usage, error) {
		task.stepStartTime.Store(int64(c.Loop.Now()))
		return run(store)
	}, func(err error) {
		task.stepStartTime.Store(0)
		done(err)
	})
}

func (c *Runner) hasHungRead(g *group.Group) bool {
	return slices.ContainsFunc(c.tasks, func(task *slotTask) bool { return task.group == g && task.hungRead != nil })
}

// abandonHungTasks frees the slot of each task whose read does not return, and makes backfill replace the files.
func (c *Runner) abandonHungTasks() {
	for _, task := range c.tasks {
		startTime := time.Duration(task.stepStartTime.Load())
		if startTime == 0 || c.Now()-startTime <= iosched.HungReadTimeout || !c.Scheduler.HasHungRead() {
			continue
		}
		g := task.group
		if !task.isAbandoned && len(c.tasks)-c.compactionCount < maxAbandonedTaskCount {
			if read, isAbandoned := task.abandon(); isAbandoned {
				c.freeSlot(g, compaction.ErrAbandoned)
				task.isAbandoned, task.hungRead = true, &read
				getState(g).sampling = samplingState{} // a hung step may own the sampler
			}
		}
		if read := task.hungRead; read != nil && read.Offsets.Start < read.Offsets.End {
			ratio := g.GetCoverage().RawBytes/max(g.GetCoverage().StoredBytes, 1) + 1
			if c.Stores.SuspendHungRead(g, read.Offsets, read.StoredBytes*int(ratio)) {
				task.hungRead = nil
			}
		}
	}
}

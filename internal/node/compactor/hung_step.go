package compactor

import (
	"slices"
	"sync/atomic"
	"time"

	"pacelog/internal/ids"
	"pacelog/internal/node/group"
	"pacelog/internal/storage/compaction"
	"pacelog/internal/storage/iosched"
	"pacelog/internal/storage/segment"
	"pacelog/internal/storage/vfs"
)

// maxAbandonedTaskCount bounds the goroutines and I/O buffers that reads without a slot keep.
const maxAbandonedTaskCount = 4

// maxParkedTaskCount bounds the tasks that keep the memory of a pass without a slot.
const maxParkedTaskCount = MaxCompactionCount

// minAbandonTimeout exceeds iosched.HungReadTimeout: leaders move first, and an abandoned pass loses its work.
const minAbandonTimeout = time.Minute

// leaderTimeoutFactor multiplies a leader's timeout, so that followers with the same slow read suspend their files first.
const leaderTimeoutFactor = 2

// slotTask is a pass or a sampling run, from acquireSlot to releaseSlot.
type slotTask struct {
	group *group.Group
	// abandon is compaction.Job.Abandon or its equivalent.
	abandon       func() (compaction.PendingRead, bool)
	stepStartTime atomic.Int64 // set off the loop; 0 unless a step runs
	isAbandoned   bool         // it has no slot, and may not change the replica's state
	// isParked means that its step hangs where it cannot be abandoned, as in a rename. It has no slot until the step returns,
	// and no other task may run on its replica.
	isParked bool
	// hungRead is the read of an abandoned task until its files are suspended. The replica's next task would hang too.
	hungRead        *compaction.PendingRead
	maxStepDuration time.Duration
	noSourceTime    time.Duration // when checkFileReplacement last found no source
}

// runTaskStep is Stores.RunStoreJob for a step of task.
func (c *Runner) runTaskStep(task *slotTask, estimatedBytes int, run func(*segment.Store) (vfs.Usage, error), done func(error)) {
	c.Stores.RunStoreJob(task.group, iosched.Compaction, estimatedBytes, func(store *segment.Store) (vfs.Usage, error) {
		task.stepStartTime.Store(int64(c.Loop.Now()))
		return run(store)
	}, func(err error) {
		if startTime := time.Duration(task.stepStartTime.Swap(0)); startTime != 0 {
			state := getState(task.group)
			task.maxStepDuration = max(task.maxStepDuration, c.Now()-startTime)
			state.maxStepDuration = max(state.maxStepDuration, task.maxStepDuration)
		}
		if task.isParked {
			task.isParked = false
			c.compactionCount++ // the next pass waits until the count is below its bound again
		}
		done(err)
	})
}

func (c *Runner) countParkedTasks() (count int) {
	for _, task := range c.tasks {
		if task.isParked {
			count++
		}
	}
	return count
}

func (c *Runner) isParked(g *group.Group) bool {
	return slices.ContainsFunc(c.tasks, func(task *slotTask) bool { return task.group == g && task.isParked })
}

// freeHungSlot abandons task, or else parks it, and reports whether either was possible.
func (c *Runner) freeHungSlot(task *slotTask) bool {
	parkedCount := c.countParkedTasks()
	if len(c.tasks)-c.compactionCount-parkedCount < maxAbandonedTaskCount {
		if read, isAbandoned := task.abandon(); isAbandoned {
			c.freeSlot(task.group, compaction.ErrAbandoned)
			if task.isAbandoned = true; !read.IsOutputWrite {
				task.hungRead = &read
			}
			getState(task.group).sampling = samplingState{} // a hung step may own the sampler
			return true
		}
	}
	if task.isParked = parkedCount < maxParkedTaskCount; task.isParked {
		c.compactionCount--
	}
	return task.isParked
}

func (c *Runner) hasHungRead(g *group.Group) bool {
	return slices.ContainsFunc(c.tasks, func(task *slotTask) bool { return task.group == g && task.hungRead != nil })
}

// getAbandonTimeout exceeds the steps that have returned, so a read that is only slow does not end every pass.
func getAbandonTimeout(g *group.Group) time.Duration {
	return max(minAbandonTimeout, 2*getState(g).maxStepDuration)
}

// checkFileReplacement reports whether backfill may replace the files of task's overdue step. A leader's timeout restarts
// while no follower is in step, so that one replica keeps files that are slow on all disks.
func (c *Runner) checkFileReplacement(task *slotTask, stepStartTime time.Duration) bool {
	g := task.group
	if g.IsClosed || g.GetLeader() == ids.NoNode || !c.Stores.HasOtherReplicaInStep(g) {
		task.noSourceTime = c.Now()
		return false
	}
	return g.GetLeader() != c.Config.ID || c.Now()-max(stepStartTime, task.noSourceTime) > leaderTimeoutFactor*getAbandonTimeout(g)
}

// abandonHungTasks frees the slot of each task whose step does not return, and makes backfill replace the files of a read.
// A task whose files cannot be replaced continues, unless isSlotNeeded by another replica.
func (c *Runner) abandonHungTasks(isSlotNeeded bool) {
	for _, task := range c.tasks {
		startTime := time.Duration(task.stepStartTime.Load())
		if startTime == 0 || c.Now()-startTime <= getAbandonTimeout(task.group) || !c.Scheduler.HasHungRead() {
			continue
		}
		g := task.group
		canReplace := c.checkFileReplacement(task, startTime)
		if !task.isAbandoned && !task.isParked && (canReplace || isSlotNeeded) && c.freeHungSlot(task) {
			isSlotNeeded = false
		}
		if read := task.hungRead; canReplace && read != nil && read.Offsets.Start < read.Offsets.End {
			ratio := g.GetCoverage().RawBytes/max(g.GetCoverage().StoredBytes, 1) + 1
			if c.Stores.SuspendHungRead(g, read.Offsets, read.StoredBytes*int(ratio)) {
				task.hungRead = nil
			}
		}
	}
}

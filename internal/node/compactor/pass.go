package compactor

import (
	"cmp"
	"slices"
	"time"

	"pacelog/internal/controller"
	"pacelog/internal/node/group"
	"pacelog/internal/node/stores"
	"pacelog/internal/storage/compaction"
	"pacelog/internal/storage/iosched"
	"pacelog/internal/storage/segment"
	"pacelog/internal/storage/vfs"
)

// MaxCompactionCount bounds the passes that run at once.
const MaxCompactionCount = 2

// intervalsPerRetention bounds by how much a pass makes records outlive retention.ms, as a fraction of it.
const intervalsPerRetention = 64

// Survey is the result of SurveyCompaction for all replicas in one tick.
type Survey struct {
	next    *group.Group
	maxDebt float64
	erasure erasureSurvey
}

// SurveyCompaction adds a replica to survey.
func (c *Runner) SurveyCompaction(g *group.Group, survey *Survey) {
	state := getState(g)
	if g.Config == nil || !c.Stores.HasOpenStore(g) {
		return
	}
	state.settings.observeConfig(g)
	if !g.Config.Compact && !compaction.IsNeeded(g.GetCoverage(), getCommittedTarget(g)) {
		return
	}
	c.updateCompactionTarget(g)
	c.reportWriteError(g)
	c.advanceReplacement(g)
	if state.sampling.sampler == nil {
		c.openSampler(g)
		return
	}
	c.refreshProtectedBytes(g)
	c.refreshUnstableBytes(g)
	debt, isPostponed := c.updateDebt(g)
	isReady := !isPostponed && !c.hasHungRead(g) && (c.prepareCompaction(g) || c.needsSampling(g))
	if isReady || state.isCompacting || len(g.GetGaps()) == 0 {
		survey.maxDebt = max(survey.maxDebt, debt)
	}
	if isReady && (survey.next == nil || c.isCompactedBefore(g, survey.next)) {
		survey.next = g
	}
	c.surveyErasure(g, isReady, survey)
}

// StartNextCompaction starts the pass or sampling run that survey has selected, if fewer than MaxCompactionCount run.
func (c *Runner) StartNextCompaction(survey *Survey) {
	isSlotNeeded := survey.next != nil && c.compactionCount >= MaxCompactionCount
	defer c.abandonHungTasks(isSlotNeeded) // it may open a gap, which survey does not reflect
	c.finishReplacement()
	c.maxDebt = survey.maxDebt
	c.Scheduler.SetPressure(iosched.Compaction, survey.maxDebt)
	if survey.next == nil || c.compactionCount >= MaxCompactionCount {
		return
	}
	if urgent := survey.erasure; urgent.next != nil && !urgent.hasSlot {
		survey.next = urgent.next
	}
	switch {
	case !c.isBehindTarget(survey.next):
		c.startSampling(survey.next)
	case c.Deferral.IsMaterializing(survey.next):
		c.Deferral.InterruptJob(survey.next)
	default:
		c.startCompaction(survey.next)
	}
}

// getCompactionTarget returns the committed target, or an earlier one while a gap lies below that. A slow
// follower may always have such a gap, but it fills those below any fixed point. A full disk has no space for
// that, so it first compacts what precedes the gap.
func (c *Runner) getCompactionTarget(g *group.Group) compaction.Target {
	target, committed := getState(g).earlierTarget, getCommittedTarget(g)
	target.LogStart = g.GetState().LogStart
	target.MustErase = g.Config != nil && g.Config.MaxCompactionLagMillis > 0
	target.AppendTimeIntervalMillis = getAppendTimeIntervalMillis(g.Config)
	if !g.HasGapBelow(committed.CompactionPoint) || !compaction.IsNeeded(g.GetCoverage(), target) {
		target.CompactionPoint, target.PurgePoint = committed.CompactionPoint, committed.PurgePoint
	}
	if g.HasGapBelow(target.CompactionPoint) {
		prefix := target
		prefix.CompactionPoint = g.GetGaps()[0].Start
		if compaction.IsNeeded(g.GetCoverage(), prefix) && c.Disk.IsFull() && !getState(g).round.isActive { // or a pass would follow each replaced file
			return prefix
		}
	}
	return target
}

func getAppendTimeIntervalMillis(config *controller.TopicConfig) int64 {
	if config == nil || !config.Delete || config.RetentionMillis < 0 {
		return 0
	}
	return max(config.RetentionMillis/intervalsPerRetention, time.Second.Milliseconds())
}

// updateCompactionTarget records the target that getCompactionTarget keeps during a gap.
func (c *Runner) updateCompactionTarget(g *group.Group) {
	getState(g).earlierTarget = c.getCompactionTarget(g)
}

// GetCompactionPressure is 0 up to twice the retained size, and 1 at three times. From there on, compaction
// and the backfill that it waits for compete with live records.
func (c *Runner) GetCompactionPressure(g *group.Group) float64 {
	backlogBytes := c.getBacklogBytes(g) - c.getHeadroomBytes(g)
	return max(float64(backlogBytes)/float64(getMaxRetainBytes(g)+c.getMinSlack())-2, 0)
}

// isCompactedBefore lets replicas take turns, unless one is far behind: on a slow disk a round takes minutes.
func (c *Runner) isCompactedBefore(g *group.Group, other *group.Group) bool {
	return cmp.Or(cmp.Compare(c.GetCompactionPressure(other), c.GetCompactionPressure(g)),
		cmp.Compare(max(c.GetCompactionDebt(other), urgentDebt), max(c.GetCompactionDebt(g), urgentDebt)),
		cmp.Compare(getState(g).compactionTime, getState(other).compactionTime)) < 0
}

// prepareCompaction reports whether a pass can start toward the committed target, and starts the sync that it
// needs first. A replica never compacts past its first gap.
func (c *Runner) prepareCompaction(g *group.Group) bool {
	state := getState(g)
	target := c.getCompactionTarget(g)
	if state.isCompacting || c.Now() < state.compactionTime || target.CompactionPoint <= target.LogStart ||
		!compaction.IsNeeded(g.GetCoverage(), target) {
		return false
	}
	if g.HasGapBelow(target.CompactionPoint) {
		return false
	}
	if g.GetDurableEnd() < getInputEnd(g, target) {
		c.Flusher.SyncEverything(g)
		return false
	}
	return true
}

// getInputEnd returns the end of what a pass reads from the store, which includes the pages of the aborted transactions.
func getInputEnd(g *group.Group, target compaction.Target) int64 {
	return max(target.CompactionPoint, g.GetState().Aborted.GetPageEnd(target.CompactionPoint))
}

// reportWriteError keeps the disk marked as failed between the attempts of a pass that cannot write.
func (c *Runner) reportWriteError(g *group.Group) {
	if state := getState(g); state.writeError != nil && c.isBehindTarget(g) {
		c.Stores.NoteStoreError(g, "compaction", state.writeError)
	} else {
		state.writeError = nil
	}
}

func (c *Runner) acquireSlot(g *group.Group) *slotTask {
	getState(g).isCompacting = true
	c.compactionCount++
	task := &slotTask{group: g}
	c.tasks = append(c.tasks, task)
	return task
}

// releaseSlot ends task, which has no slot if it was abandoned.
func (c *Runner) releaseSlot(task *slotTask, err error) {
	c.tasks = slices.DeleteFunc(c.tasks, func(other *slotTask) bool { return other == task })
	if !task.isAbandoned {
		c.freeSlot(task.group, err)
	}
}

// freeSlot delays the replica's next job if this one ended with err.
func (c *Runner) freeSlot(g *group.Group, err error) {
	state := getState(g)
	c.compactionCount--
	state.isRewriting = false
	state.isCompacting, state.passRawBytes, state.compactionTime = false, 0, c.Now()
	if err != nil {
		c.Logger.Warn("compaction failed; retrying", "group", g.ID, "error", err)
		state.compactionTime += 5 * time.Second
	}
	if vfs.IsOutOfSpace(err) {
		c.yieldToReplacement(g)
	}
}

func (c *Runner) startCompaction(g *group.Group) {
	state := getState(g)
	task := c.acquireSlot(g)
	state.isRewriting = true
	target := c.getCompactionTarget(g)
	// Only the committed point is a batch boundary on every replica. A leader finds a lower one in its own compacted batches.
	target.MaySplitBatch = target.CompactionPoint < g.GetState().CompactionPoint
	target.Aborted, target.LostRanges = g.GetState().Aborted, g.GetState().ListLostOffsets()
	job := compaction.NewJob(c.Stores.GetStore(g), target, c.Limits.CompactionBytes)
	task.abandon = job.Abandon
	isDone := false
	var obsoleteBytes int64 // replaced, and not yet deleted
	var runStep func()
	runStep = func() {
		isAbandoned, storedBytes := g.IsClosed, g.GetCoverage().StoredBytes
		stepCount := c.getCompactionStepCount()
		var total vfs.Usage
		c.runTaskStep(task, stepCount*stores.StepBytes,
			func(*segment.Store) (_ vfs.Usage, err error) {
				for isDone = isAbandoned; !isDone && err == nil && stepCount > 0; stepCount-- {
					var usage vfs.Usage
					isDone, usage, err = job.Step()
					total.Add(usage)
					if usage.SyncCount > 0 {
						break // a deletion may follow
					}
				}
				if isDone || err != nil {
					job.Close()
				}
				return total, err
			}, func(err error) {
				g.TrimRecent(g.GetCoverage().CompactedThrough) // memory is never compacted
				if task.isAbandoned {
					if isDone || err != nil {
						c.releaseSlot(task, err)
					} else {
						runStep() // closes the job
					}
					return
				}
				if !isDone && err == nil {
					state.passRawBytes += int64(float64(total.ReadBytes) * float64(g.GetCoverage().RawBytes) /
						float64(max(g.GetCoverage().StoredBytes, 1)))
					obsoleteBytes += max(storedBytes-g.GetCoverage().StoredBytes, 0)
					deletedBytes := min(obsoleteBytes, stores.DeletedFileBytes) // by the next step
					obsoleteBytes -= deletedBytes
					c.Stores.PauseForDeletion(g, deletedBytes, runStep)
					return
				}
				state.sampling.estimate, state.sampling.isPassDue = state.sampling.sampler.UpdateEstimate(), false
				if err == nil {
					state.maxStepDuration = task.maxStepDuration
				}
				// The scrubber repairs or reports a failed read.
				if state.writeError = nil; vfs.IsMediaError(err) && c.Stores.GetStore(g).GetReadError() == nil {
					state.writeError = err
				}
				c.releaseSlot(task, err)
			})
	}
	runStep()
}

package compactor

import (
	"time"

	"pacelog/internal/node/group"
	"pacelog/internal/node/stores"
	"pacelog/internal/storage/compaction"
	"pacelog/internal/storage/iosched"
	"pacelog/internal/storage/segment"
	"pacelog/internal/storage/vfs"
)

// The estimate is brought up to date when its range can grow by 1/samplingDivisor, or after samplingInterval.
const (
	samplingDivisor  = 64
	samplingInterval = 30 * time.Second
)

// maxUnmeasuredFactor times the snapshot may wait for a pass. Passes at that interval write at most 4/3 of the new data.
const maxUnmeasuredFactor = 3

// samplingState estimates a replica's garbage. Followers keep it too, since their bounds follow the same rule.
type samplingState struct {
	sampler   *compaction.Sampler // nil until it is open; used off the loop by the replica's one running job
	isOpening bool
	estimate  compaction.Estimate // does not change during a pass
	isPassDue bool
	startTime time.Duration // of the last run
	input     samplingInput // of the last complete run
}

// samplingInput is equal for two runs that have the same result.
type samplingInput struct {
	coverage    *segment.Coverage
	retainBytes int64
}

// openSampler does not wait for a compaction slot, because the replica has no bound until it has an estimate.
func (c *Runner) openSampler(g *group.Group) {
	sampling := &getState(g).sampling
	if sampling.isOpening {
		return
	}
	sampling.isOpening = true
	var opened samplingState
	c.Stores.RunStoreJob(g, iosched.Flush, vfs.Alignment, func(store *segment.Store) (usage vfs.Usage, _ error) {
		opened.sampler, usage = compaction.OpenSampler(store)
		opened.estimate = opened.sampler.UpdateEstimate()
		return usage, nil
	}, func(error) { *sampling = opened })
}

// waitsForGarbage reports that the log below the retained bytes is larger than the slack, so that a pass after each
// slack's worth of appends would cost more than those appends.
func (c *Runner) waitsForGarbage(g *group.Group) bool {
	return getState(g).sampling.estimate.TotalBytes > c.getCompactionSlack(c.GetRetainBytes(g))
}

// IsPassDue reports whether the leader should advance the compaction point, which its store has reached.
func (c *Runner) IsPassDue(g *group.Group, retainBytes int64) bool {
	state, excess := getState(g), g.GetCoverage().UncompactedBytes-retainBytes
	switch {
	case state.sampling.sampler == nil || state.isRewriting:
		return false
	case c.isPassOverdue(g, excess):
		return true
	case state.isCompacting:
		return false
	case c.waitsForGarbage(g):
		return state.sampling.isPassDue && excess > 0
	}
	return excess > c.getCompactionSlack(retainBytes)
}

// isPassOverdue overrules an estimate that finds too little garbage, before the log either reaches the bound at which
// appends stop, or outgrows the live data that the last pass measured.
func (c *Runner) isPassOverdue(g *group.Group, excessBytes int64) bool {
	snapshotBytes := g.GetCoverage().RawBytes - g.GetCoverage().UncompactedBytes
	return c.GetCompactionDebt(g) >= urgentDebt ||
		excessBytes > max(maxUnmeasuredFactor*snapshotBytes, c.Limits.UnmeasuredBytes, c.getCompactionSlack(c.GetRetainBytes(g)))
}

func (c *Runner) isBehindTarget(g *group.Group) bool {
	return compaction.IsNeeded(g.GetCoverage(), c.getCompactionTarget(g))
}

// needsSampling is false for a leader whose pass is due: further garbage must count against its bound.
func (c *Runner) needsSampling(g *group.Group) bool {
	state, coverage, retainBytes := getState(g), g.GetCoverage(), c.GetRetainBytes(g)
	sampling := &state.sampling
	if state.isCompacting || c.Now() < state.compactionTime || len(g.GetGaps()) > 0 ||
		c.isBehindTarget(g) || (g.LedTerm != 0 && sampling.isPassDue) ||
		sampling.input == (samplingInput{coverage, retainBytes}) {
		return false
	}
	if !c.waitsForGarbage(g) {
		// A follower can only be this far over the leader's bound if the leader waits for garbage.
		return g.LedTerm == 0 && (coverage.UncompactedBytes-retainBytes)/2 > c.GetMaxExcessBytes(g, retainBytes)
	}
	totalBytes := sampling.estimate.TotalBytes
	return coverage.RawBytes-totalBytes-max(totalBytes/samplingDivisor, c.getMinSlack()/4) > retainBytes ||
		c.Now()-sampling.startTime > samplingInterval
}

// startSampling extends the estimate to the retained bytes. It takes a compaction slot, and yields to a pass.
func (c *Runner) startSampling(g *group.Group) {
	input := samplingInput{g.GetCoverage(), c.GetRetainBytes(g)}
	getState(g).sampling.startTime = c.Now()
	task := c.acquireSlot(g)
	task.abandon = func() (compaction.PendingRead, bool) { return compaction.PendingRead{}, true } // the search changes nothing
	var end int64
	c.runTaskStep(task, vfs.Alignment, func(store *segment.Store) (usage vfs.Usage, err error) {
		end, usage, err = store.FindOffsetBySize(input.retainBytes)
		return usage, err
	}, func(err error) {
		if err != nil || task.isAbandoned {
			c.releaseSlot(task, err)
		} else {
			c.runSamplingStep(task, input, end)
		}
	})
}

func (c *Runner) runSamplingStep(task *slotTask, input samplingInput, end int64) {
	g := task.group
	sampling, bounds := &getState(g).sampling, segment.Range{Start: g.GetState().LogStart, End: end}
	if g.IsClosed || c.isBehindTarget(g) {
		c.releaseSlot(task, nil)
		return
	}
	sampler, isDone := sampling.sampler, false
	task.abandon = sampler.Abandon
	var estimate compaction.Estimate
	c.runTaskStep(task, stores.StepBytes, func(*segment.Store) (usage vfs.Usage, err error) {
		isDone, usage, err = sampler.Step(bounds)
		estimate = sampler.UpdateEstimate()
		return usage, err
	}, func(err error) {
		if task.isAbandoned {
			c.releaseSlot(task, err)
			return
		}
		// The estimate extends beyond end if the retained bytes were raised.
		sampling.estimate, sampling.isPassDue = estimate, isDone && estimate.End <= end && estimate.IsPassDue()
		if isDone {
			sampling.input = input
		}
		if isDone || err != nil {
			c.releaseSlot(task, err)
		} else {
			c.runSamplingStep(task, input, end)
		}
	})
}

// getBacklogBytes returns what counts against the bounds: the uncompacted log, less what is not yet worth a pass.
func (c *Runner) getBacklogBytes(g *group.Group) int64 {
	sampling, coverage := &getState(g).sampling, g.GetCoverage()
	switch {
	case sampling.sampler == nil:
		return 0
	case c.waitsForGarbage(g):
		return min(coverage.UncompactedBytes, max(0, coverage.RawBytes-sampling.estimate.GetDueBytes()))
	}
	return coverage.UncompactedBytes
}

// getAllowanceBytes returns the part of the bounds that does not depend on the retained bytes.
func (c *Runner) getAllowanceBytes(g *group.Group) int64 {
	return c.Limits.CompactionAllowanceBytes + c.getHeadroomBytes(g)
}

func (c *Runner) getHeadroomBytes(g *group.Group) int64 {
	if !c.waitsForGarbage(g) {
		return 0
	}
	return getState(g).sampling.estimate.GetHeadroomBytes()
}

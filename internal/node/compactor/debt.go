package compactor

import (
	"pacelog/internal/load"
	"pacelog/internal/node/group"
	"pacelog/internal/storage/compaction"
	"pacelog/internal/storage/iosched"
)

const (
	// A pass covers at most the largest of the allowance, passSeconds of the group's appends, and
	// passSnapshotFactor times the snapshot, which each pass may have to rewrite.
	passSeconds        = 5
	passSnapshotFactor = 16
	// At urgentDebt, the I/O scheduler gives compaction as much as the flush.
	urgentDebt = 0.5
	// Below maxSourceDebt, a source postpones passes while receivers wait for its disk. Even at a low weight, each step delays
	// the serial reads at the end of a gap, and the sync before a pass drops the batches that are sent from memory.
	maxSourceDebt = 0.15
	// overloadPressure is between the backlogs that admission holds in a flood and in a common overload.
	overloadPressure  = 0.4
	overloadStepCount = 2
	// postponementReserveFactor times the reserve must be free for a catch-up to postpone passes.
	postponementReserveFactor = 4
	// catchUpBoundFactor multiplies the retained size in the bound of isOverFollowerBound.
	catchUpBoundFactor = 3
)

// getCompactionSlack returns by how much the uncompacted log exceeds retainBytes before a pass starts.
func (c *Runner) getCompactionSlack(retainBytes int64) int64 {
	return max(retainBytes/5, c.getMinSlack())
}

// IsPassWaitingForFlush reports that the slack is used up, mostly by batches that are too few for a flush.
func (c *Runner) IsPassWaitingForFlush(g *group.Group, retainBytes int64) bool {
	slack, unflushedBytes := c.getCompactionSlack(retainBytes), int64(g.GetUnflushedBytes())
	excess := g.GetCoverage().UncompactedBytes - retainBytes
	return excess <= slack && excess+unflushedBytes > slack && unflushedBytes > slack/2
}

// getMinSlack is lower only under a small memory limit.
func (c *Runner) getMinSlack() int64 { return int64(min(c.Limits.FlushBytes, 256<<10)) }

// GetMaxExcessBytes returns by how much the backlog may exceed retainBytes before the leader refuses appends.
func (c *Runner) GetMaxExcessBytes(g *group.Group, retainBytes int64) int64 {
	return retainBytes/4 + c.getAllowanceBytes(g)
}

// getMaxPassBytes keeps passes short. Only its end shortens the log, so a pass that is larger than the room below
// the bound must outrun the appends, and their rate alternates between a high and a low one.
func (c *Runner) getMaxPassBytes(g *group.Group) int64 {
	snapshotBytes := g.GetCoverage().RawBytes - g.GetCoverage().UncompactedBytes
	return max(c.Limits.CompactionAllowanceBytes, passSeconds*int64(g.ByteRate.PerSecond),
		passSnapshotFactor*snapshotBytes)
}

// GetBytesAfterPass returns what the next pass leaves uncompacted. That is always within the bound.
func (c *Runner) GetBytesAfterPass(g *group.Group, retainBytes int64) int64 {
	if c.waitsForGarbage(g) {
		return retainBytes
	}
	excess := min(g.GetCoverage().UncompactedBytes-retainBytes, c.GetMaxExcessBytes(g, retainBytes))
	return retainBytes + max(0, excess-c.getMaxPassBytes(g))
}

// GetCompactionDebt is 0 for the uncompacted log that a prompt pass leaves, and 1 at the leader's bound.
// The debt of a catch-up counts as urgentDebt at most, because a follower's bound applies to it.
func (c *Runner) GetCompactionDebt(g *group.Group) float64 {
	if debt := c.getDebtAfterReading(g, 0); !getState(g).hasCatchUpDebt || debt < urgentDebt {
		return debt
	}
	return urgentDebt
}

// updateDebt returns the replica's pressure on the I/O scheduler. A catch-up postpones the passes of the node's followers until
// they approach the bound at which they would drop records: backfill needs the disk, and a snapshot may replace their output.
func (c *Runner) updateDebt(g *group.Group) (debt float64, isPostponed bool) {
	state, isCatchingUp := getState(g), g.LedTerm == 0 && c.Load.Redundancy != load.Needed
	debt = c.getDebtAfterReading(g, state.passRawBytes)
	state.hasCatchUpDebt = isCatchingUp || state.hasCatchUpDebt && c.getDebtAfterReading(g, 0) > urgentDebt
	if !isCatchingUp && len(g.GetGaps()) == 0 {
		debt = min(debt, c.GetCompactionDebt(g))
		return debt, debt < maxSourceDebt && c.isBackfillWaiting() && c.canPostponePass(g)
	}
	debt = min(c.GetCompactionPressure(g), 2*c.getCatchUpBoundShare(g)-1)
	return debt, isCatchingUp && debt <= 0 && (c.Scheduler.IsClassActive(iosched.BackfillWrite) || c.Backfill.IsEndingBypass()) &&
		c.canPostponePass(g)
}

// isBackfillWaiting is false while the reads make no progress, because a hung one gains nothing from the disk's time.
func (c *Runner) isBackfillWaiting() bool {
	return c.CatchUp.CountWaitingReceivers() > 0 && c.Scheduler.IsClassActive(iosched.BackfillRead) && !c.Scheduler.HasHungRead()
}

func (c *Runner) canPostponePass(g *group.Group) bool {
	return g.Config.MaxCompactionLagMillis == 0 && c.Disk.GetFreeBytes() > postponementReserveFactor*c.Disk.GetReserveBytes()
}

// getDebtAfterReading credits a short pass with the rawBytes that it has read, so that it runs at a steady rate.
func (c *Runner) getDebtAfterReading(g *group.Group, rawBytes int64) float64 {
	if !exceedsRetainBytes(g, 1) || len(g.GetGaps()) > 0 {
		return 0
	}
	retainBytes := getMaxRetainBytes(g)
	excess := c.getBacklogBytes(g) - retainBytes
	if excess <= 0 {
		return 0
	}
	usualExcess := max(0, c.getCompactionSlack(retainBytes)-c.getMaxPassBytes(g))
	excess -= min(rawBytes, usualExcess, c.getMaxPassBytes(g))
	return max(0, min(1, float64(excess-usualExcess)/float64(c.GetMaxExcessBytes(g, retainBytes)-usualExcess)))
}

// getCompactionStepCount lets compaction reach its guaranteed rate in an overload, where each of its jobs waits
// in a long disk queue.
func (c *Runner) getCompactionStepCount() int {
	if c.maxDebt > urgentDebt && c.Health.GetHealth().Pressure > overloadPressure {
		return overloadStepCount
	}
	return 1
}

// isOverFollowerBound reports that a follower is behind the committed compaction point, with more than three times
// the retained size plus twice the allowance. A catch-up stays below that: it adds the leader's log to an old one.
// A full disk has its own rules, under which the records in flight must arrive.
func (c *Runner) isOverFollowerBound(g *group.Group) bool {
	return c.ExceedsCatchUpBound(g) && g.LedTerm == 0 && !c.Disk.IsFull() &&
		compaction.IsNeeded(g.GetCoverage(), c.getCompactionTarget(g))
}

func (c *Runner) ExceedsCatchUpBound(g *group.Group) bool {
	return exceedsRetainBytes(g, catchUpBoundFactor) && c.getCatchUpBoundShare(g) > 1
}

// exceedsRetainBytes is a cheap precondition of the bounds, which are checked for each entry.
func exceedsRetainBytes(g *group.Group, factor int64) bool {
	return g.Config != nil && g.Config.Compact && g.GetCoverage().UncompactedBytes/factor >= g.Config.CompactionRetainBytes
}

// getCatchUpBoundShare returns the backlog as a share of the bound of ExceedsCatchUpBound.
func (c *Runner) getCatchUpBoundShare(g *group.Group) float64 {
	bound := catchUpBoundFactor*float64(getMaxRetainBytes(g)) + 2*float64(c.getAllowanceBytes(g))
	return float64(c.getBacklogBytes(g)) / bound
}

// IsAtLeaderBound reports that appends must wait for compaction. A leader with a gap cannot compact, and may
// still be catching up, so it has a follower's bound, as has one whose passes a catch-up postponed.
func (c *Runner) IsAtLeaderBound(g *group.Group) bool {
	if len(g.GetGaps()) > 0 || getState(g).hasCatchUpDebt {
		return c.ExceedsCatchUpBound(g)
	}
	return c.GetCompactionDebt(g) >= 1
}

func (c *Runner) isCompactionBlocked(g *group.Group) bool {
	return g.HasGapBelow(c.getCompactionTarget(g).CompactionPoint)
}

// MustDropRecords never makes commits wait for a gap without a source. The leader has that gap too, and so the same
// bound.
func (c *Runner) MustDropRecords(g *group.Group) bool {
	return c.isOverFollowerBound(g) &&
		(!c.isCompactionBlocked(g) || !c.Backfill.IsPartOfEveryQuorum(g) || c.Stores.HasOtherReplicaInStep(g))
}

func (c *Runner) MustPauseBackfill(g *group.Group) bool {
	return c.isOverFollowerBound(g) && !c.isCompactionBlocked(g)
}

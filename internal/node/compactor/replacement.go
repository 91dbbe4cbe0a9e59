package compactor

import (
	"time"

	"pacelog/internal/node/group"
	"pacelog/internal/storage/compaction"
	"pacelog/internal/storage/iosched"
	"pacelog/internal/storage/segment"
	"pacelog/internal/storage/vfs"
)

// A full follower cannot compact records that only those in its gap replace, and may have no space to fetch the gap.
// It then lets backfill replace its files, one at a time, by a peer's compacted ones.

const (
	replacementRetryDelay = 30 * time.Second
	// A round starts once neither backfill nor a pass has advanced for replacementStartDelay.
	replacementStartDelay = 15 * time.Second
	// The delay between rounds doubles, which limits the transfers of a replica whose live data does not fit its disk.
	minRoundDelay, maxRoundDelay = 10 * time.Minute, 24 * time.Hour
)

type replacementState struct {
	last segment.Replacement
	// isActive holds from the first file of a round to its last, and isSuspending during the job that selects one.
	isActive, isSuspending bool
	nextTime, roundDelay   time.Duration
	gapStart               int64 // of the first gap, when last seen between rounds
}

// isProgressing defers the passes over what precedes the gap, each of which would follow every replaced file.
func (s *replacementState) isProgressing() bool { return s.isActive && !s.last.IsRepeated }

// IsReplacingFile reports that the replica's first gap starts in a file whose space its backfill will free. Requests for
// entries are pipelined, so their gap must end with the file.
func (c *Runner) IsReplacingFile(g *group.Group, isSnapshot bool) bool {
	state := &getState(g).replacement
	return state.isActive && g.GetCoverage().HasSuspendedRanges && g.HasGapBelow(state.last.End) &&
		(isSnapshot || g.GetGaps()[0].End <= state.last.End)
}

// advanceReplacement starts a round once neither backfill nor a pass can go on, and suspends its next file.
func (c *Runner) advanceReplacement(g *group.Group) {
	state, point := &getState(g).replacement, getCommittedTarget(g).CompactionPoint
	switch {
	case state.isSuspending || g.GetCoverage().HasSuspendedRanges:
		return
	case !g.HasGapBelow(point):
		*state = replacementState{gapStart: -1}
		return
	case !c.Disk.IsFull() || g.LedTerm != 0 || !c.Stores.HasOtherReplicaInStep(g):
		state.isActive, state.last, state.gapStart = false, segment.Replacement{}, -1
		return
	case c.Now() < state.nextTime || getState(g).isCompacting:
		return
	case !state.isActive:
		target, gapStart := c.getCompactionTarget(g), g.GetGaps()[0].Start
		if gapStart != state.gapStart || !g.HasGapBelow(target.CompactionPoint) && compaction.IsNeeded(g.GetCoverage(), target) {
			state.gapStart, state.nextTime = gapStart, c.Now()+replacementStartDelay
			return
		}
	}
	state.isActive, state.isSuspending = true, true
	previous, end := state.last, g.GetGaps()[0].Start
	var next segment.Replacement
	var isFound bool
	c.Stores.RunStoreJob(g, iosched.Compaction, vfs.Alignment, func(store *segment.Store) (vfs.Usage, error) {
		next, isFound = store.SuspendNextFile(previous, end, point)
		return vfs.Usage{}, nil
	}, func(error) {
		state.last, state.isActive, state.isSuspending = next, isFound, false
		if !isFound {
			state.roundDelay = min(max(2*state.roundDelay, minRoundDelay), maxRoundDelay)
			state.nextTime = c.Now() + state.roundDelay
		} else if next.IsRepeated {
			state.nextTime = c.Now() + replacementRetryDelay
		}
		if isFound && !g.IsClosed {
			c.Backfill.RequireBackfill(g)
		}
	})
}

package compactor

import (
	"time"

	"pacelog/internal/node/group"
	"pacelog/internal/storage/compaction"
	"pacelog/internal/storage/segment"
)

// A full follower cannot compact records that only those in its gap replace, and may have no space to fetch the gap. It then
// lets backfill replace its files by a peer's compacted blocks. The node replaces one file at a time, and only if a peer's
// version is smaller and fits. A file is deleted only once its replacement is durable.

const (
	// A round over a replica's files starts once neither backfill nor a pass has advanced for replacementStartDelay.
	replacementStartDelay = 15 * time.Second
	replacementRoundDelay = time.Minute
	// A peer's version must save 1/minSavingDivisor of a file.
	minSavingDivisor = 8
)

// replacement is the one file that the node is replacing.
type replacement struct {
	group       *group.Group // nil if there is none
	offsets     segment.Range
	isSuspended bool // false while peers are asked for its size
}

// replacementRound is the progress of one replica.
type replacementRound struct {
	isActive   bool
	nextOffset int64
	startTime  time.Duration
	gapStart   int64 // of the first gap, when startTime was set
}

// IsReplacingFile reports that the replica's next backfill frees a file. A request for entries does not end with that file
// unless their gap does.
func (c *Runner) IsReplacingFile(g *group.Group, isSnapshot bool) bool {
	r := &c.replacement
	return r.group == g && r.isSuspended && g.HasGapBelow(r.offsets.End) && (isSnapshot || g.GetGaps()[0].End <= r.offsets.End)
}

func (c *Runner) needsReplacement(g *group.Group) bool {
	return !g.IsClosed && g.HasGapBelow(getCommittedTarget(g).CompactionPoint) && g.LedTerm == 0 && c.Stores.HasOtherReplicaInStep(g)
}

// lacksSpace lets a round go on to twice the reserve. Otherwise backfill would fill the disk again after each file.
func (c *Runner) lacksSpace(g *group.Group) bool {
	return c.Disk.IsFull() || getState(g).round.isActive && c.Disk.GetFreeBytes() < 2*c.Disk.GetReserveBytes()
}

// canSuspendFile is false while a rewrite or a repair uses the replica's files.
func (c *Runner) canSuspendFile(g *group.Group) bool {
	return !getState(g).isCompacting && !c.Deferral.IsMaterializing(g) && !g.GetCoverage().HasSuspendedRanges
}

// finishReplacement notices that the file is replaced, or that the scrubber serves it again because nothing has arrived.
func (c *Runner) finishReplacement() {
	if r := &c.replacement; r.isSuspended && (r.group.IsClosed || !r.group.GetCoverage().HasSuspendedRanges) {
		*r = replacement{}
	}
}

func (c *Runner) advanceReplacement(g *group.Group) {
	round := &getState(g).round
	switch {
	case c.replacement.group == g:
		return
	case !c.needsReplacement(g):
		*round = replacementRound{}
		return
	case !c.lacksSpace(g) || c.replacement.group != nil || !c.canSuspendFile(g):
		return
	}
	gapStart := g.GetGaps()[0].Start
	if target := c.getCompactionTarget(g); !round.isActive && (round.startTime == 0 || gapStart != round.gapStart ||
		!g.HasGapBelow(getInputEnd(g, target)) && compaction.IsNeeded(g.GetCoverage(), target) && c.Now() >= getState(g).compactionTime) {
		round.gapStart, round.startTime = gapStart, c.Now()+replacementStartDelay
	}
	if c.Now() < round.startTime {
		return
	}
	bounds := segment.Range{Start: max(round.nextOffset, g.GetState().LogStart), End: min(gapStart, g.GetDurableEnd())}
	if part, isFound := c.Stores.GetStore(g).FindPart(bounds); isFound && bounds.Start < bounds.End {
		round.isActive, round.nextOffset = true, part.End
		c.startReplacement(g, part)
	} else {
		*round = replacementRound{gapStart: gapStart, startTime: c.Now() + replacementRoundDelay}
	}
}

// yieldToReplacement follows a pass whose output did not fit. The next one would fill the disk again, so a round precedes it.
func (c *Runner) yieldToReplacement(g *group.Group) {
	if state := getState(g); c.needsReplacement(g) {
		state.round.startTime = c.Now() + replacementStartDelay
		state.compactionTime += replacementStartDelay
	}
}

func (c *Runner) startReplacement(g *group.Group, part segment.Part) {
	c.replacement = replacement{group: g, offsets: part.Range}
	c.Reuse.FindPeerSize(g, part.Range, part.StoredBytes-part.StoredBytes/minSavingDivisor, func(peerBytes int64, isFound bool) {
		if !isFound || !c.needsReplacement(g) || !c.lacksSpace(g) || !c.canSuspendFile(g) || !c.Disk.HasReplacementSpace(peerBytes) {
			c.replacement = replacement{}
			return
		}
		c.replacement.isSuspended = true
		c.Stores.GetStore(g).SuspendForReplacement(part.Range)
		c.Stores.RefreshFromStore(g)
		c.Backfill.RequireBackfill(g)
	})
}

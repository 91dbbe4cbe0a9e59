package reads

import (
	"pacelog/internal/node/group"
	"pacelog/internal/node/nodeerr"
)

// A read takes its position first, and may then wait for the disk. A compaction that passes that position meanwhile removes
// records in favor of later ones, so a reader that stopped at the position would miss keys that the log has always held.

// advanceOvertakenPosition moves the ends of position to the present ones of g if a compaction has passed them, and reports
// whether it has. Every read and search calls it before it answers.
func advanceOvertakenPosition(g *group.Group, position *group.Position) (isAdvanced bool) {
	if max(g.GetState().CompactionPoint, g.GetCoverage().GetCompactionPoint()) <= position.CompactionPoint &&
		position.CompactionPoint <= position.StableEnd {
		return false
	}
	current := g.GetPosition(position.IsLeader)
	position.CompactionPoint = current.CompactionPoint
	if current.CompactionPoint > position.StableEnd && current.StableEnd > position.StableEnd {
		position.AppliedIndex = max(position.AppliedIndex, current.AppliedIndex)
		position.LogEnd, position.StableEnd = max(position.LogEnd, current.LogEnd), current.StableEnd
		return true
	}
	return false
}

// updateOvertakenParts follows the filtering of each collection. A part with batches keeps them, because a repeated read could be
// overtaken again, and its new position makes the reader go on. A part without any goes on within this read.
func (r *pendingRead) updateOvertakenParts() {
	for index := range r.parts {
		state, part := &r.parts[index], &r.request.Groups[index]
		if part.Err != nil {
			continue
		}
		part.PurgePoint, part.LostOffsetCount = state.group.GetState().PurgePoint, 0
		for _, lost := range state.group.GetState().ListLostOffsets() {
			part.LostOffsetCount += lost.End - lost.Start
		}
		isEmpty := len(part.Chunks) == 0
		if isEmpty && part.NextOffset > part.Offset {
			part.LastTerm = state.group.GetTermStarts().GetTermAtOffset(part.NextOffset - 1)
		}
		if isEmpty && part.NextOffset < state.group.GetState().LogStart {
			r.checkPart(index) // Retention has overtaken the part, which gets the error of a new read.
		} else if advanceOvertakenPosition(state.group, &part.Position) {
			state.abortedIndex = state.group.GetState().Aborted
			if isEmpty && part.NextOffset > part.Offset && r.service.Now() >= r.deadline+diskWaitTimeout {
				part.Err, part.NextOffset = nodeerr.ErrUnavailable, part.Offset
			}
		}
	}
}

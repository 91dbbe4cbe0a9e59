package backup

import (
	"context"
	"slices"
	"time"

	"pacelog/internal/api"
	"pacelog/internal/storage/segment"
)

// A copy that is slower than a group's appends never stays ahead of retention. Such a snapshot is copied in steps from its
// end, until the copy meets the log start. It then lacks only records that the cluster has removed too.

// reverseStepCount steps cover the snapshot. The step that meets the log start is wasted.
const reverseStepCount = 32

// copyNewestFirst follows readErr in the copy of taken. If the log start has passed that copy, it completes the chunks
// and raises the start of g.copy.Offsets. Otherwise it returns readErr.
func (g *groupCopier) copyNewestFirst(ctx context.Context, taken leaderSnapshot, readErr error) error {
	logStart, isPassed := g.findPassingLogStart(ctx, taken, readErr)
	if !isPassed {
		return readErr
	}
	end := taken.Offsets.End
	var chunks []chunk
	copiedStart, stepLength := end, max(1, (end-logStart)/reverseStepCount)
	for copiedStart > logStart {
		g.copy.Chunks, g.hasEarlierChunks = nil, false
		err := g.copyStep(ctx, taken, segment.Range{Start: logStart, End: copiedStart}, stepLength)
		if err == nil {
			chunks, copiedStart = slices.Concat(g.copy.Chunks, chunks), g.copy.Offsets.Start
		} else if logStart, isPassed = g.findPassingLogStart(ctx, taken, err); !isPassed {
			return err
		}
	}
	g.copy.Offsets, g.copy.Chunks = segment.Range{Start: copiedStart, End: end}, chunks
	if len(chunks) == 0 && !g.copy.hasLateDeletion {
		return errOutrun
	}
	return nil
}

// copyStep sets g.copy.Offsets to about the last stepLength offsets of remaining, and copies those. The step starts with
// a block or with remaining, so that no two chunks hold the same batch.
func (g *groupCopier) copyStep(ctx context.Context, taken leaderSnapshot, remaining segment.Range, stepLength int64) error {
	g.copy.Offsets = remaining
	for start := remaining.End - stepLength; start > remaining.Start; start -= remaining.End - start {
		g.copy.Offsets.Start = start
		result, err := taken.leader.ReadSnapshotBlocks(ctx, g.id, api.BlocksRequest{Term: taken.Term, Offsets: g.copy.Offsets})
		if err != nil {
			return err
		}
		if g.copy.Offsets.Start = result.Blocks[0].End; g.copy.Offsets.Start < remaining.End {
			break
		}
		g.copy.Offsets = remaining
	}
	for g.copy.getChunksEnd() < remaining.End {
		if err := g.copyChunk(ctx, taken.leader, taken.Snapshot); err != nil {
			return err
		}
	}
	return nil
}

// findPassingLogStart returns the present log start, and reports whether that explains readErr at the end of the chunks.
func (g *groupCopier) findPassingLogStart(ctx context.Context, taken leaderSnapshot, readErr error) (logStart int64, isPassed bool) {
	if !g.cluster.IsTransient(readErr) {
		return 0, false
	}
	current, err := takeSnapshot(ctx, taken.leader, g.id, taken.History)
	if err != nil || current.Term != taken.Term || current.Offsets.Start <= g.copy.getChunksEnd() {
		return 0, false
	}
	g.copy.hasLateDeletion = g.mayHaveLateDeletion(g.id, leaderSnapshot{current, taken.leader, time.Now()})
	return current.Offsets.Start, true
}

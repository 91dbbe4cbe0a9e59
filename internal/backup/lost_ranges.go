package backup

import (
	"cmp"
	"slices"

	"pacelog/internal/node"
	"pacelog/internal/storage/segment"
)

// listProtectedChunks returns the chunks of the previous backup that overlap offsets, unless the operator discards them.
func (g *groupCopier) listProtectedChunks(offsets segment.Range) []chunk {
	previous := g.previous.Groups[g.id]
	if g.DiscardsLostRecords || previous == nil {
		return nil
	}
	return previous.listChunksWithRecords(offsets)
}

// listChunksWithRecords returns the chunks that overlap offsets, except where those were already lost at the copy's snapshot.
func (g *groupCopy) listChunksWithRecords(offsets segment.Range) []chunk {
	held := offsets.Subtract(slices.SortedFunc(slices.Values(g.LostRanges), func(a, b segment.Range) int { return cmp.Compare(a.Start, b.Start) }))
	return slices.DeleteFunc(slices.Clone(g.Chunks), func(c chunk) bool {
		return !slices.ContainsFunc(held, func(r segment.Range) bool { return max(r.Start, c.Start) < min(r.End, c.End) })
	})
}

// holdsRecordsLostBy reports whether the chunks have records that a recovery has given up before snapshot. The snapshot's
// state does not describe them: for example, it does not list their transactions as aborted.
func (g *groupCopy) holdsRecordsLostBy(snapshot *node.Snapshot) bool {
	return slices.ContainsFunc(snapshot.LostRanges, func(lost segment.Range) bool { return len(g.listChunksWithRecords(lost)) > 0 })
}

// holdsLostRange reports whether the previous backup predates the loss of offsets that retention has not passed.
func (g *groupCopier) holdsLostRange(lost segment.Range, logStart int64) bool {
	return lost.End > logStart && len(g.listProtectedChunks(segment.Range{Start: max(lost.Start, logStart), End: lost.End})) > 0
}

// isLostRange recognizes the segment.EncodeEmptyBlock that a recovery leaves. Compaction cannot empty a block without a
// later record, or a purge.
func isLostRange(block segment.Block, result *node.SnapshotBlocks) bool {
	return block.RawBytes == 0 && block.CompactionPoint == block.End && block.End > max(result.CleanPoint, result.PurgePoint)
}

// replacesLostRecords recognizes a loss that the cluster does not report.
func (g *groupCopier) replacesLostRecords(block segment.Block, result *node.SnapshotBlocks) bool {
	return isLostRange(block, result) &&
		slices.ContainsFunc(g.listProtectedChunks(block.Range), func(c chunk) bool { return c.CompactionPoint < min(block.End, c.End) })
}

package node

import (
	"fmt"

	"pacelog/internal/catchup"
	"pacelog/internal/raft"
	"pacelog/internal/storage/segment"
	"pacelog/internal/storage/vfs"
)

// repairGaps closes the gaps of a replica whose group still commits. The other replicas backfill the result. The
// membership and the term stay, because a majority that missed such a change could acknowledge another history.
func (g *group) repairGaps(request RecoveryRequest, done func(error)) {
	g.fillGaps(request.Fills, func(err error) {
		if err != nil {
			done(err)
		} else {
			g.abandonRanges(request.LostRanges, func(err error) {
				if err == nil && request.AbandonsProducers {
					g.repairProducers(request.Donors, done)
				} else {
					done(err)
				}
			})
		}
	})
}

// abandonRanges declares the records of lost that the replica lacks as gone, so that reads and compaction pass them.
func (g *group) abandonRanges(lost []segment.Range, done func(error)) {
	if g.isClosed {
		done(ErrUnavailable)
		return
	}
	g.refreshFromStore()
	var blocks []segment.Block
	for _, gap := range g.GetGaps() {
		for _, abandoned := range gap.Subtract(gap.Subtract(lost)) {
			g.node.logger.Warn("abandoning records that no reachable node holds", "group", g.id, "offsets", abandoned)
			blocks = append(blocks, segment.EncodeEmptyBlock(abandoned, g.GetWallTime().UnixMilli()))
		}
	}
	g.writeDurably(blocks, vfs.Alignment, func(err error) { g.node.afterSync(func() { done(err) }) })
}

// hasUnfillableGap reports that the replica leads with a gap that no live member offers.
func (g *group) hasUnfillableGap() bool {
	if g.getLeaderTerm() == 0 || g.store == nil || len(g.GetGaps()) == 0 {
		return false
	}
	hasCompleteFollower := false
	g.VisitProgress(func(progress raft.Progress) {
		hasCompleteFollower = hasCompleteFollower || progress.IsAlive && progress.IsInStep
	})
	progress := g.node.backfill.GetProgress(g.id)
	return !hasCompleteFollower && progress != nil && progress.Decision == catchup.NoOfferDecision
}

// describeUnfillableGaps returns at most one sentence.
func (n *Node) describeUnfillableGaps() []string {
	var affected []*group
	for _, g := range n.groupList {
		if g.placement != nil && g.hasUnfillableGap() {
			affected = append(affected, g)
		}
	}
	if len(affected) == 0 {
		return nil
	}
	name := affected[0].placement.GetName()
	return []string{fmt.Sprintf("no live replica of %s holds offset %d (groups with such a gap: %d); reads and compaction stop there, "+
		"and a compacted group refuses appends at its size bound; start the stopped nodes, or run `pacelog group recover %s`",
		name, affected[0].GetGaps()[0].Start, len(affected), name)}
}

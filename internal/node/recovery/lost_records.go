package recovery

import (
	"pacelog/internal/node/group"
	"pacelog/internal/node/nodeerr"
	"pacelog/internal/storage/segment"
	"pacelog/internal/storage/vfs"
)

// repairGaps closes the gaps of a replica whose group still commits. The other replicas backfill the result. The
// membership and the term stay, because a majority that missed such a change could acknowledge another history.
func (s *Service) repairGaps(g *group.Group, request Request, done func(error)) {
	s.fillGaps(g, request.Fills, func(err error) {
		if err != nil {
			done(err)
		} else {
			s.abandonRanges(g, request.LostRanges, func(err error) {
				if err == nil && request.AbandonsProducers {
					s.Producers.RepairProducers(g, request.Donors, done)
				} else {
					done(err)
				}
			})
		}
	})
}

// abandonRanges declares the records of lost that the replica lacks as gone, so that reads and compaction pass them.
func (s *Service) abandonRanges(g *group.Group, lost []segment.Range, done func(error)) {
	if g.IsClosed {
		done(nodeerr.ErrUnavailable)
		return
	}
	s.Stores.RefreshFromStore(g)
	var blocks []segment.Block
	for _, gap := range g.GetGaps() {
		for _, abandoned := range gap.Subtract(gap.Subtract(lost)) {
			s.Logger.Warn("abandoning records that no reachable node holds", "group", g.ID, "offsets", abandoned)
			blocks = append(blocks, segment.EncodeEmptyBlock(abandoned, g.GetWallTime().UnixMilli()))
		}
	}
	s.writeDurably(g, blocks, vfs.Alignment, func(err error) { s.WAL.AfterSync(func() { done(err) }) })
}

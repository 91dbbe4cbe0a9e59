package recovery

import (
	"fmt"
	"slices"

	"pacelog/internal/node/group"
	"pacelog/internal/node/nodeerr"
	"pacelog/internal/raft"
	"pacelog/internal/storage/segment"
	"pacelog/internal/storage/vfs"
)

// repairGaps closes the gaps of a replica whose group still commits. The other replicas backfill the result. It starts
// no generation, because a majority that missed one could acknowledge another history.
func (s *Service) repairGaps(g *group.Group, request Request, done func(error)) {
	continueWith := func(next func()) func(error) {
		return func(err error) {
			if err != nil {
				done(err)
			} else {
				next()
			}
		}
	}
	repairProducers := func() {
		if request.AbandonsProducers {
			s.repairProducerStore(g, request, done)
		} else {
			done(nil)
		}
	}
	giveUpRanges := func() {
		mayHoldLostRanges := func(member raft.Member) bool {
			return slices.Contains(request.AbandonedNodes, member.Node) || len(request.LostRanges) > 0 && s.isOnEarlierDisk(member)
		}
		s.removeMembers(g, mayHoldLostRanges, continueWith(func() {
			if err := s.checkHungRanges(g, request.LostRanges); err != nil {
				done(err)
			} else {
				s.abandonRanges(g, request.LostRanges, continueWith(repairProducers))
			}
		}))
	}
	s.fillGaps(g, request.Fills, continueWith(func() {
		s.exportLostRanges(g, request.LostRanges, request.Exporters, continueWith(giveUpRanges))
	}))
}

// isOnEarlierDisk reports that the member's node has answered from another disk. The earlier one may only be unmounted.
func (s *Service) isOnEarlierDisk(member raft.Member) bool {
	current := s.Directory.GetIdentity().Incarnation
	if member.Node != s.Config.ID {
		current = s.Peers.EnsurePeer(member.Node).Link.Incarnation
	}
	return current != 0 && current != member.Incarnation
}

// removeMembers commits the removal of the current members that isSelected accepts. One that returned would otherwise keep, and
// pass on, records that the others have given up, or delete them as redundant. The leader then adds new learners there, as after a lost disk.
func (s *Service) removeMembers(g *group.Group, isSelected func(raft.Member) bool, done func(error)) {
	members, deadline := g.GetMembership().Members, s.Now()+group.ControlEntryTimeout
	var err error
	s.WaitUntil(func() bool {
		index := slices.IndexFunc(members, func(member raft.Member) bool {
			return isSelected(member) && !g.GetCommittedMembership().HasRemoved(member.ID)
		})
		switch {
		case index < 0:
		case g.IsClosed || s.Now() > deadline:
			err = fmt.Errorf("remove the replica on node %d: %w", members[index].Node, nodeerr.ErrOutcomeUnknown)
		default:
			g.RemoveMember(members[index].ID)
			return false
		}
		return true
	}, func() { done(err) })
}

// abandonRanges declares the records of lost that the replica lacks as gone, so that reads and compaction pass them.
func (s *Service) abandonRanges(g *group.Group, lost []segment.Range, done func(error)) {
	if g.IsClosed {
		done(nodeerr.ErrUnavailable)
		return
	}
	s.Stores.RefreshFromStore(g)
	var blocks []segment.Block
	var ranges []segment.Range
	for _, gap := range g.GetGaps() {
		for _, abandoned := range gap.Subtract(gap.Subtract(lost)) {
			s.Logger.Warn("abandoning records that no reachable node holds", "group", g.ID, "offsets", abandoned)
			ranges = append(ranges, abandoned)
			blocks = append(blocks, segment.EncodeEmptyBlock(abandoned, g.GetWallTime().UnixMilli()))
		}
	}
	g.CommitLoss(ranges, s.Now()+group.ControlEntryTimeout, func(err error) {
		if err != nil {
			done(err)
			return
		}
		s.writeDurably(g, blocks, vfs.Alignment, func(err error) { s.WAL.AfterSync(func() { done(err) }) })
	})
}

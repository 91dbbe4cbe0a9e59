package metadata

import (
	"pacelog/internal/ids"
	"pacelog/internal/node/group"
	"pacelog/internal/raft"
	"pacelog/internal/replica"
)

// Two recoveries of the metadata group that know nothing of each other can reach one generation. The versions of
// their catalogs are not comparable, so the surviving one moves to the next generation once the other is detected.

// getStoredFirstTerm returns the first term of the local replica's generation, which identifies its recovery. It is 0
// without a replica or a recovery.
func (s *Service) getStoredFirstTerm() uint64 {
	g := s.Groups.FindGroup(ids.MetadataGroup)
	if g == nil {
		return 0
	}
	if generation := getCommittedVersion(g).Generation; generation > 0 {
		for _, start := range g.GetTermStarts() {
			if raft.GetGeneration(start.Term) == generation {
				return start.Term
			}
		}
	}
	return 0
}

// getCatalogFirstTerm is getStoredFirstTerm for GetCatalog.
func (s *Service) getCatalogFirstTerm() uint64 {
	if s.isCatalogFromPeer || s.getStoredVersion().Number == 0 {
		return s.publishedFirstTerm
	}
	return s.getStoredFirstTerm()
}

// isEarlierRecovery reports whether firstTerm is from an earlier recovery of the generation of otherFirstTerm.
func isEarlierRecovery(firstTerm, otherFirstTerm uint64) bool {
	return firstTerm < otherFirstTerm && raft.GetGeneration(firstTerm) == raft.GetGeneration(otherFirstTerm)
}

// requiresNextGeneration reports that the local groups may hold versions of another recovery of the peer's generation.
// They would take the peer's catalog for a continuation, and delete by its settings.
func (s *Service) requiresNextGeneration(peer catalogVersions) bool {
	return isEarlierRecovery(s.getStoredFirstTerm(), peer.FirstTerm) || isEarlierRecovery(s.getCatalogFirstTerm(), peer.FirstTerm) ||
		peer.Stored.Generation < raft.GetGeneration(s.Replicas.GetMinMetadataTerm())
}

// mayBeAbandoned reports that stored outranks update, and that the local catalog does not show it to include update.
// A catalog of a later generation than update shows nothing.
func (s *Service) mayBeAbandoned(stored, update replica.Version) bool {
	return stored.Generation > 0 && update.IsBefore(stored) && (s.lacksVersion(stored) || s.GetCatalogVersion().Generation > update.Generation)
}

// supersedeIfAbandoned starts the generation after that of stored if the metadata leader confirms a lower version.
func (s *Service) supersedeIfAbandoned(stored replica.Version) {
	if s.isCheckingStoredVersion {
		return
	}
	s.isCheckingStoredVersion = true
	s.ConfirmCatalog(func(isConfirmed, _ bool) {
		s.isCheckingStoredVersion = false
		if g := s.Groups.FindGroup(ids.MetadataGroup); g != nil && isConfirmed && s.lacksVersion(stored) {
			g.AbstainThrough(raft.GetFirstTerm(stored.Generation + 1))
			g.RequestFlush()
		}
	})
}

// ReplaceForgottenGroupCount runs replica.Replica.StartGroupCountCheck for g.
func (s *Service) ReplaceForgottenGroupCount(g *group.Group) {
	if finish := g.StartGroupCountCheck(); finish != nil {
		s.ConfirmCatalog(func(isConfirmed, _ bool) {
			// A growth after the confirmation completes only once the log has its settings.
			finish(isConfirmed && !s.IsStopped() && !g.IsClosed && !s.lacksVersion(g.GetProposedSettings().Version))
		})
	}
}

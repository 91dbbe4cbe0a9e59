package metadata

import (
	"pacelog/internal/ids"
	"pacelog/internal/raft"
)

const errRevocationUnconfirmed unconfirmedError = "the change is committed, but the metadata leader changed before " +
	"every running node had stored it"

// awaitInStepReplicas follows the commit of a revocation, which a recovery from any survivor must not undo. It waits
// until each replica of the catalog has synced it or is no longer in step, which takes at most about a second.
func (s *Service) awaitInStepReplicas(done func(unconfirmedError)) {
	g := s.Groups.FindGroup(ids.MetadataGroup)
	if g == nil {
		done(errRevocationUnconfirmed)
		return
	}
	index, term := g.GetCommitIndex(), g.GetTerm()
	var pollReplicas func()
	pollReplicas = func() {
		if g.IsClosed || g.GetLeaderTerm() != term {
			done(errRevocationUnconfirmed)
			return
		}
		isStored := true
		g.VisitProgress(func(progress raft.Progress) {
			isStored = isStored && (progress.MatchIndex >= index || !progress.IsInStep)
		})
		if isStored {
			done("")
		} else {
			s.Loop.After(propagationRetryDelay, pollReplicas)
		}
	}
	pollReplicas()
}

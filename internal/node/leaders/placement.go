package leaders

import (
	"slices"

	"pacelog/internal/ids"
	"pacelog/internal/node/group"
	"pacelog/internal/raft"
	"pacelog/internal/replica"
)

// A leader adopts the catalog's placement only once the metadata leader has confirmed the catalog, after both the
// election and the placement's arrival. No earlier leader can have acted on a newer one.

// catalogConfirmations numbers the confirmations that all groups of a node share. At most one runs.
type catalogConfirmations struct {
	startedRound, confirmedRound uint64
	isRunning                    bool
}

// observedPlacement is the catalog's placement in one term, and the first round that can confirm it.
type observedPlacement struct {
	term          uint64
	voters        []ids.Node
	requiredRound uint64
}

// selectVoters returns the nodes on which a data group's voters should be, or nil if they must stay where they are.
func (s *Supervisor) selectVoters(g *group.Group) []ids.Node {
	observed, voters := &getState(g).observedPlacement, g.Placement.Voters
	if observed.term != g.GetTerm() || !slices.Equal(observed.voters, voters) {
		*observed = observedPlacement{g.GetTerm(), voters, s.confirmations.startedRound + 1}
	}
	stored, catalogVersion := g.GetProposedPlacement(), s.Metadata.GetCatalogVersion()
	switch {
	case catalogVersion.IsBefore(stored.Version) || slices.Equal(stored.Voters, voters):
	case stored.Voters == nil && hasVotersOn(g.GetMembership(), voters):
		return voters
	case s.confirmations.confirmedRound >= observed.requiredRound:
		g.ProposePlacement(replica.Placement{Version: catalogVersion, Voters: voters})
		return voters
	default:
		s.confirmCatalog()
	}
	return stored.Voters
}

// hasVotersOn reports whether each of nodes has a voter, and no other node has a member.
func hasVotersOn(membership *raft.Membership, nodes []ids.Node) bool {
	return !slices.ContainsFunc(membership.Members, func(member raft.Member) bool { return !slices.Contains(nodes, member.Node) }) &&
		!slices.ContainsFunc(nodes, func(id ids.Node) bool { return !hasVoterOn(membership, id) })
}

func hasVoterOn(membership *raft.Membership, id ids.Node) bool {
	return slices.ContainsFunc(membership.Members, func(member raft.Member) bool { return member.IsVoter && member.Node == id })
}

func (s *Supervisor) confirmCatalog() {
	confirmations := &s.confirmations
	if confirmations.isRunning {
		return
	}
	confirmations.isRunning = true
	confirmations.startedRound++
	s.Metadata.ConfirmCatalogInBackground(func(isConfirmed, _ bool) {
		if confirmations.isRunning = false; isConfirmed {
			confirmations.confirmedRound = confirmations.startedRound
		}
	})
}

package leaders

import (
	"slices"
	"time"

	"pacelog/internal/node/group"
	"pacelog/internal/raft"
)

// idleSampleCount bounds the idle groups that one plan considers, and so their transfers.
const idleSampleCount = 256

// GetIdleDeadline implements activity.Component.
func (s *Supervisor) GetIdleDeadline(g *group.Group) time.Duration {
	state := getState(g)
	if g.LedTerm != 0 && (state.isLeaving || state.attempt.isOpen || state.commitProgress.WasLastCommitSlow() ||
		!getChangeSlot(g).isWaiting && !s.isPlaced(g)) {
		return 0
	}
	return raft.NoDeadline
}

// isPlaced reports that AdvanceMembership has nothing to do for a data group.
func (s *Supervisor) isPlaced(g *group.Group) bool {
	membership, voters := g.GetMembership(), g.Placement.Voters
	if stored := g.GetProposedPlacement().Voters; stored != nil && !slices.Equal(stored, voters) {
		return false
	}
	return !membership.IsJoint() && len(membership.Members) == len(voters) && hasVotersOn(membership, voters) &&
		!slices.ContainsFunc(membership.Members, func(member raft.Member) bool {
			return s.getIncarnation(member.Node, member.Incarnation) != member.Incarnation
		})
}

// listPlannedGroups returns the active replicas, and the idle leaders whose turn it is.
func (s *Supervisor) listPlannedGroups() []*group.Group {
	return s.Groups.SampleIdleLeaders(slices.Clip(s.Groups.ListActiveGroups()), idleSampleCount)
}

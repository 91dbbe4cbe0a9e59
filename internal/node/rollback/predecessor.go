package rollback

import (
	"slices"
	"time"

	"pacelog/internal/ids"
	"pacelog/internal/node/group"
	"pacelog/internal/node/peers"
	"pacelog/internal/raft"
)

// A peer's new incarnation is provisional until it is a member of a group. Until then it has no writes to witness, so
// the WAL keeps the position of its predecessor, which may return: a node can start before its volume is mounted.
// Either incarnation is a separate member to consensus.

const membershipCheckInterval = 100 * time.Millisecond

func (s *peerState) isProvisional() bool { return s.predecessor.incarnation != 0 }

// selectPosition returns the position that a boot of incarnation must not contradict.
func (s *peerState) selectPosition(incarnation ids.Incarnation) peerWALPosition {
	if s.isProvisional() && incarnation == s.predecessor.incarnation {
		return s.predecessor
	}
	return s.position
}

// getDurablePosition returns the position that belongs in the WAL.
func (s *peerState) getDurablePosition() peerWALPosition {
	if !s.isProvisional() {
		return s.position
	}
	durable := s.predecessor
	durable.address = s.position.address
	return durable
}

// switchIncarnation precedes the advance of the position of p to a boot of incarnation.
func (d *Detector) switchIncarnation(p *peers.Peer, incarnation ids.Incarnation) {
	switch state := getPeerState(p); {
	case incarnation == state.position.incarnation:
	case d.isLocalMember(p.ID, incarnation) || incarnation == state.predecessor.incarnation:
		state.position, state.predecessor = state.selectPosition(incarnation), peerWALPosition{}
	case !state.isProvisional():
		state.predecessor = state.position
		state.predecessor.retired = slices.Clone(state.position.retired)
		d.hasProvisionalPeers = true
	}
}

// isLocalMember ignores a learner that is only proposed, as by a leader that has just lost its majority.
func (d *Detector) isLocalMember(id ids.Node, incarnation ids.Incarnation) bool {
	isMember := func(member raft.Member) bool { return member.Node == id && member.Incarnation == incarnation }
	isVoter := func(member raft.Member) bool { return isMember(member) && member.CanVote() }
	return slices.ContainsFunc(d.Groups.ListGroups(), func(g *group.Group) bool {
		return slices.ContainsFunc(g.GetCommittedMembership().Members, isMember) || slices.ContainsFunc(g.GetMembership().Members, isVoter)
	})
}

// ObserveMembership takes a committed membership before the route of its group has it. A recovery retires every
// predecessor: it has taken their disks for lost, and they could form the group's former majority.
func (d *Detector) ObserveMembership(id ids.Group, membership *raft.Membership) {
	if !d.hasProvisionalPeers {
		return
	}
	known := &raft.Membership{}
	if route := d.Routes.FindRoute(id); route != nil {
		known = route.Membership
	}
	isRecovered := membership.IsRecoveredSince(known)
	for _, p := range d.Peers.ListPeers() {
		if state := getPeerState(p); state.isProvisional() && (isRecovered || slices.ContainsFunc(membership.Members, func(member raft.Member) bool {
			return member.Node == p.ID && member.Incarnation == state.position.incarnation
		})) {
			d.retirePredecessor(p)
		}
	}
}

func (d *Detector) tickPredecessors() {
	if !d.hasProvisionalPeers || !d.IsDue(membershipCheckInterval, 0) {
		return
	}
	d.hasProvisionalPeers = false
	for _, p := range d.Peers.ListPeers() {
		state := getPeerState(p)
		if state.isProvisional() && d.isLocalMember(p.ID, state.position.incarnation) {
			d.retirePredecessor(p)
		}
		d.hasProvisionalPeers = d.hasProvisionalPeers || state.isProvisional()
	}
}

func (d *Detector) retirePredecessor(p *peers.Peer) {
	getPeerState(p).predecessor = peerWALPosition{}
	d.savePosition(p)
	d.WAL.RequestWrite()
}

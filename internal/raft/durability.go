package raft

// This file is the only definition of "a majority durably holds everything". Promotion, the removal of a replica,
// the deletion of quarantined data, readiness and safe-to-stop all derive from getHeldIndex.

// getHeldIndex returns the index through which a member durably holds the whole log, or 0. "No gap" alone is not
// enough, because a short log has no gap either. An unreachable member holds nothing: it may have lost its disk.
func (g *Group) getHeldIndex(f *follower) uint64 {
	switch {
	case f.isSelf && g.status.IsComplete:
		return g.leader.durableIndex
	case f.isAlive() && f.status.IsComplete && f.session == f.link.Session:
		return f.heldIndex
	}
	return 0
}

// isHeldByMajority reports whether a majority of each side of membership holds the log through index.
func (g *Group) isHeldByMajority(membership *Membership, index uint64) bool {
	return membership.HasQuorum(func(member Member) bool {
		return g.getHeldIndex(g.leader.findFollower(member.ID)) >= index
	})
}

// IsLogHeldByMajority reports whether the replica leads, and a majority of the voters durably holds everything
// that has committed. Only then is a copy outside the voters redundant.
func (g *Group) IsLogHeldByMajority() bool {
	return g.IsEstablishedLeader() && g.isHeldByMajority(g.membership, g.commit)
}

// isMemberInStep reports whether a member, which may be the leader, holds the log as it was maxInStepLag ago.
func (g *Group) isMemberInStep(f *follower) bool {
	return g.getHeldIndex(f) > 0 && f.lag.isWithin(g.host.Now(), maxInStepLag)
}

// GetOwnProgress describes the leader by the rules of VisitProgress. It requires the Leader role.
func (g *Group) GetOwnProgress() Progress {
	self := g.leader.findFollower(g.self.ID)
	return Progress{
		Member: self.member, MatchIndex: g.GetLastIndex(), Status: g.status, IsAlive: true, IsInStep: g.isMemberInStep(self),
	}
}

package raft

import "math"

// LogEnd is the last entry of a log.
type LogEnd struct{ Term, Index uint64 }

// IsAfter is the order in which voters compare logs.
func (e LogEnd) IsAfter(other LogEnd) bool {
	return e.Term > other.Term || e.Term == other.Term && e.Index > other.Index
}

// GetLogEnd returns the term and index of the last entry.
func (g *Group) GetLogEnd() LogEnd { return LogEnd{g.GetLastTerm(), g.GetLastIndex()} }

// GetProtectedEnd returns the part of the log that another replica's vote floor must cover. A deposed leader that has not
// restarted knows which entries of its term it committed. Whoever commits the others later has a higher term.
func (g *Group) GetProtectedEnd() LogEnd {
	index := g.GetLastIndex()
	for g.GetRole() != Leader && index > g.commit && g.GetTermAt(index) == g.lastLedTerm {
		index--
	}
	return LogEnd{g.GetTermAt(index), index}
}

// SuspendVoting sets the vote floor above every log. A replica whose disk may lack entries that counted toward a
// commit votes as if its log ended at the floor, and does not campaign, until it has saved a log that reaches it.
func (g *Group) SuspendVoting() { g.voteFloor = LogEnd{math.MaxUint64, math.MaxUint64} }

// LowerVoteFloor never raises the floor, so a follower reaches it under load too.
func (g *Group) LowerVoteFloor(floor LogEnd) {
	if g.voteFloor.IsAfter(floor) {
		g.voteFloor = floor
	}
	g.clearReachedVoteFloor()
}

// HasVoteFloor reports whether the entries that were given to the WAL end below the vote floor.
func (g *Group) HasVoteFloor() bool { return g.voteFloor != LogEnd{} }

func (g *Group) clearReachedVoteFloor() {
	if g.HasVoteFloor() && !g.voteFloor.IsAfter(LogEnd{g.GetTermAt(g.savedIndex), g.savedIndex}) {
		g.voteFloor = LogEnd{}
	}
}

// AbstainThrough gives up the votes through term, which another process with this replica's identity may have cast.
func (g *Group) AbstainThrough(term uint64) {
	if term > g.term {
		g.enterTerm(term, Cause{Reason: ReasonNoLeader})
	}
	if term == g.term && g.vote == 0 {
		g.vote = g.self.ID
		g.saveVote()
	}
}

// IsIsolated reports that the replica hears no majority, or that no majority answers its repeated pre-votes.
func (g *Group) IsIsolated() bool {
	hearsMajority := g.membership.HasQuorum(g.isMemberAlive) || g.GetCommittedMembership().HasQuorum(g.isMemberAlive)
	return !hearsMajority || g.role == PreCandidate && g.election.preVoteCount > 1
}

func (g *Group) canCampaign() bool {
	return g.host.GetElectionPriority() != Ineligible && !g.voteFloor.IsAfter(g.GetLogEnd())
}

package raft

import (
	"cmp"
	"slices"
	"time"

	"pacelog/internal/ids"
)

// The reasons for an election that consensus itself can tell.
const (
	ReasonFirstElection = "first election"
	ReasonNoLeader      = "no leader at startup"
	ReasonLeaderLost    = "leader unreachable"
	ReasonLostMajority  = "lost majority"
	ReasonHigherTerm    = "higher term"
	ReasonOutdatedTerm  = "term of an earlier topic"
)

const (
	// rankInterval separates the candidates of one election, so that votes do not split.
	rankInterval = 70 * time.Millisecond
	// lowPriorityDelay is added once for a gap, and once for each step from NormalPriority to UnfitPriority.
	lowPriorityDelay = 300 * time.Millisecond
	// preVoteInterval is short: a voter may notice a silent leader's failure a heartbeat after the candidate.
	preVoteInterval = 60 * time.Millisecond
	// voteWindow is how long an election may take before a second one starts. It doubles with each
	// consecutive failure, so that slow disks elect a leader too.
	voteWindow = 500 * time.Millisecond
	// An election takes a write of the candidate and then one of each voter, and each may wait for the write before it.
	// It so gets voteWriteCount write delays beyond voteWindow, up to maxVoteExtension.
	voteWriteCount   = 6
	maxVoteExtension = 8 * time.Second
	// barDuration keeps a leader that heard nothing from live followers out of the next election. Its log
	// is the longest, so it would win every time.
	barDuration = 3 * time.Second
	// initialVoterInterval gives the first initial voter time to win, which spreads the first leaders as planned.
	initialVoterInterval = 3 * time.Second
)

type electionState struct {
	deadline        time.Duration // of the next pre-vote, or 0
	backoffDeadline time.Duration
	cause           Cause
	votes           []ReplicaID
	preVoteCount    int
	failureCount    int
	// isVotePending holds from a vote until a leader is known or the next pre-vote starts.
	isVotePending bool
	voteTime      time.Duration
	previousTerm  uint64 // see SetPreviousTerm
	isFirst       bool   // see CampaignFirst
}

func (e *electionState) isScheduled() bool { return e.deadline != 0 }

func (g *Group) isMemberAlive(member Member) bool {
	return member.ID == g.self.ID || g.host.GetLink(member.Node).CanReach(member)
}

// getRank orders the live voters, starting after the previous leader so that its groups spread over all
// of its peers.
func (g *Group) getRank() int {
	members := g.membership.Members
	start := 0
	if g.term > 0 {
		start = 1 + slices.IndexFunc(members, func(member Member) bool { return member.Node == g.follower.leaderNode })
	}
	rank := 0
	for i := range members {
		member := members[(start+i)%len(members)]
		if member.ID == g.self.ID {
			break
		}
		if member.CanVote() && (g.term == 0 || g.isMemberAlive(member)) {
			rank++
		}
	}
	return rank
}

func (g *Group) getElectionDelay() time.Duration {
	var delay time.Duration
	if !g.status.IsComplete {
		delay += lowPriorityDelay
	}
	return delay + time.Duration(min(g.host.GetElectionPriority(), UnfitPriority))*lowPriorityDelay
}

func (g *Group) scheduleElection(cause Cause, delay time.Duration) {
	if g.term == 0 {
		delay = time.Duration(g.getRank()) * initialVoterInterval
	} else if !g.election.isFirst {
		delay += time.Duration(g.getRank())*rankInterval + g.getElectionDelay()
	}
	if g.election.isScheduled() && cause.Reason == ReasonHigherTerm {
		cause = g.election.cause
	}
	g.election.cause, g.election.deadline, g.election.preVoteCount = cause, g.host.Now()+delay, 0
}

// CampaignFirst removes the delays of the replica's rank and priority from its next election. The other voters are
// expected to call PostponeElection. It has no effect during an election, or with a leader.
func (g *Group) CampaignFirst() {
	if g.role == Follower && !g.election.isVotePending && !g.hasLiveLeader() {
		g.election.isFirst = true
		g.scheduleElection(Cause{Reason: ReasonNoLeader}, 0)
	}
}

// PostponeElection keeps the replica from campaigning for delay, or until it has had a leader. It still votes.
func (g *Group) PostponeElection(delay time.Duration) {
	if g.role != Leader && !g.hasLiveLeader() {
		g.election.backoffDeadline = max(g.election.backoffDeadline, g.host.Now()+delay)
	}
}

// getVoteExtension returns how much longer the election of the current term may take, if the replica has voted in it
// and knows no result. Another election would wait for the same disks, and depose this one's winner.
func (g *Group) getVoteExtension() time.Duration {
	candidate, hasVoted := g.membership.FindMember(g.vote)
	if !hasVoted || !g.election.isVotePending || !g.isMemberAlive(candidate) {
		return 0
	}
	return g.getVoteWriteTime()
}

// getVoteWriteTime returns voteWriteCount write delays of the fastest majority, so that a hung disk postpones nothing.
func (g *Group) getVoteWriteTime() time.Duration {
	margin := g.membership.getQuorumValue(func(index int) uint64 {
		member := g.membership.Members[index]
		if !g.isMemberAlive(member) {
			return 0
		}
		return uint64(max(0, maxVoteExtension-voteWriteCount*g.host.GetLink(member.Node).WriteDelay))
	})
	return maxVoteExtension - time.Duration(margin)
}

func (g *Group) tickElection(now time.Duration) {
	e := &g.election
	if !e.isScheduled() {
		g.scheduleElection(Cause{Reason: ReasonNoLeader}, 0)
	}
	if now < max(e.deadline+g.getVoteExtension(), e.backoffDeadline) || !g.IsVoter() {
		return
	}
	if !g.canCampaign() || !g.membership.HasQuorum(g.isMemberAlive) {
		// The ranks apply again when an election becomes possible.
		g.scheduleElection(e.cause, 0)
		return
	}
	interval := preVoteInterval << min(e.preVoteCount/8, 3)
	e.deadline = now + interval + g.host.GetJitter(interval)
	e.preVoteCount++
	g.role, e.votes, e.isVotePending = PreCandidate, e.votes[:0], false
	for _, member := range g.membership.Members {
		if member.CanVote() && member.ID != g.self.ID {
			g.send(member.Node, Message{Kind: MessagePreVote, To: member.ID, Term: g.term + 1, Index: g.GetLastIndex(), LogTerm: g.GetLastTerm()})
		}
	}
	g.countVote(PreCandidate, g.self.ID)
}

// SetPreviousTerm has a new group's first election choose a term above term. It has no effect once the replica has a term.
func (g *Group) SetPreviousTerm(term uint64) { g.election.previousTerm = term }

// SetOutdatedTerm makes the group hold elections until its term is above term.
func (g *Group) SetOutdatedTerm(term uint64) { g.outdatedTerm = max(g.outdatedTerm, term) }

// getNextTerm approaches the outdated term in steps, because a log that skips a whole generation counts as recovered.
func (g *Group) getNextTerm() uint64 {
	term, target := cmp.Or(g.term, g.election.previousTerm), g.outdatedTerm
	if lastTerm := g.GetLastTerm(); term < GetRecoveredTerm(lastTerm) {
		target = min(target, lastTerm+generationLength/2)
	}
	return max(term, target) + 1
}

func (g *Group) startElection(isTransfer bool) {
	e := &g.election
	g.leaveAsFollower()
	g.SaveHeldEntries()
	g.term = g.getNextTerm()
	g.host.AdvanceEpoch()
	g.role, g.vote, e.votes, e.isVotePending = Candidate, g.self.ID, e.votes[:0], true
	g.follower = followerState{leaderNode: g.follower.leaderNode, lag: lagTracker{caughtUpTime: g.follower.lag.caughtUpTime}}
	window := voteWindow << min(e.failureCount, 3)
	e.deadline = g.host.Now() + window/2 + g.host.GetJitter(window)
	e.voteTime, e.isFirst = g.host.Now(), false
	e.failureCount++
	// Requests wait until the log is durable: after a crash, a vote granted for entries that were never synced
	// must not count for the same term. They do not wait for the candidate's own vote, which counts only once it is
	// durable. The voters therefore learn of the election before a slow disk lets a second one start.
	for _, member := range g.membership.Members {
		if member.CanVote() && member.ID != g.self.ID {
			g.sendDurably(member.Node, Message{Kind: MessageVote, To: member.ID, Index: g.GetLastIndex(), LogTerm: g.GetLastTerm(), IsTransfer: isTransfer})
		}
	}
	g.saveVote()
	g.sendDurably(g.self.Node, Message{Kind: MessageVoteReply, To: g.self.ID})
}

func (g *Group) isLogAheadOf(candidate *Message) bool {
	end := LogEnd{candidate.LogTerm, candidate.Index}
	return g.GetLogEnd().IsAfter(end) || g.voteFloor.IsAfter(end)
}

// deferredPreVote arrived while this replica still had a leader, whose failure it may notice a moment later.
type deferredPreVote struct {
	from        ids.Node
	message     Message
	receiveTime time.Duration
}

// handleDeferredPreVote is equivalent to a delay of that message in the network.
func (g *Group) handleDeferredPreVote(now time.Duration) {
	deferred := g.follower.deferredPreVote
	g.follower.deferredPreVote = nil
	if deferred != nil && now-deferred.receiveTime < preVoteInterval {
		g.handlePreVote(deferred.from, &deferred.message)
	}
}

func (g *Group) handlePreVote(from ids.Node, message *Message) {
	if message.From == g.follower.leaderID && message.Term > g.term {
		g.follower.hasResigned = true // its MessageResign was lost
	}
	if g.GetLeader() != ids.NoNode {
		g.follower.deferredPreVote = &deferredPreVote{from, *message, g.host.Now()}
		return
	}
	g.tickFollower(g.host.Now())
	reply := Message{Kind: MessagePreVoteReply, To: message.From, Term: message.Term}
	e := &g.election
	switch {
	case message.Term <= g.term:
		reply.Term, reply.IsRejected = g.term, true
	case g.isLogAheadOf(message):
		// That candidate may be unable to win, so this replica does not wait for its rank.
		if g.role == Follower {
			e.deadline = min(e.deadline, g.host.Now()+g.getElectionDelay()/4)
			g.tickElection(g.host.Now())
		}
		return
	case e.isVotePending && message.From != g.vote && g.host.Now() < e.voteTime+g.getVoteExtension():
		return // the sender may not have heard of the election in progress yet
	case g.role == PreCandidate && message.From > g.self.ID && message.Index == g.GetLastIndex():
		// Of two simultaneous, equal candidates only this one proceeds. If the other does not seem to hear it, the other may
		// proceed too. This one never withdraws: both could, each time that their requests cross on a slow link.
		if e.preVoteCount < 3 {
			return
		}
	case g.role != Candidate:
		// The candidate's request follows the first half of the election's writes.
		g.role, e.deadline = Follower, max(e.deadline, g.host.Now()+2*rankInterval+g.getVoteWriteTime()/2)
	}
	g.send(from, reply)
}

func (g *Group) handlePreVoteReply(message *Message) {
	switch {
	case message.IsRejected && message.Term > g.term && g.role == PreCandidate:
		g.enterTerm(message.Term, g.election.cause)
		g.election.deadline -= voteWindow - rankInterval
	case !message.IsRejected && message.Term == g.term+1:
		g.countVote(PreCandidate, message.From)
	}
}

func (g *Group) handleVote(from ids.Node, message *Message) {
	if g.isLogAheadOf(message) {
		// If that candidate loses, this replica goes next. Otherwise shorter logs could take turns forever,
		// each new term postponing the only replica that can win.
		g.election.deadline = min(g.election.deadline, g.host.Now()+voteWindow-rankInterval)
		return
	}
	if g.vote != 0 && g.vote != message.From {
		return
	}
	g.SaveHeldEntries()
	if g.vote == 0 {
		g.vote, g.election.isVotePending, g.election.voteTime = message.From, true, g.host.Now()
		g.saveVote()
	}
	g.sendDurably(from, Message{Kind: MessageVoteReply, To: message.From})
}

func (g *Group) handleVoteReply(message *Message) {
	if !message.IsRejected {
		g.countVote(Candidate, message.From)
	}
}

func (g *Group) countVote(role Role, voter ReplicaID) {
	e := &g.election
	if g.role != role || slices.Contains(e.votes, voter) {
		return
	}
	e.votes = append(e.votes, voter)
	// A leader whose own vote was not durable could win the same term again after a crash.
	if !slices.Contains(e.votes, g.self.ID) || !g.membership.HasQuorum(func(member Member) bool { return slices.Contains(e.votes, member.ID) }) {
		return
	}
	if role == PreCandidate {
		g.startElection(false)
	} else {
		g.becomeLeader()
	}
}

package raft

import (
	"time"

	"pacelog/internal/ids"
	"pacelog/internal/quiescence"
)

// maxInStepLag is how far behind the commit index a replica may be, in time, while it is in step.
const maxInStepLag = time.Second

// MaxInStepLag is maxInStepLag for the host.
const MaxInStepLag = maxInStepLag

// lagTracker measures in time how far an index trails a moving target.
type lagTracker struct {
	target       uint64
	targetTime   time.Duration
	caughtUpTime time.Duration // the index has reached what the target was at this time
	isPinned     bool          // the index equals the target, and neither moves; see tryQuiesce
}

func (l *lagTracker) update(now time.Duration, index, target uint64) {
	switch {
	case index >= target:
		*l = lagTracker{target: target, targetTime: now, caughtUpTime: now}
	case index >= l.target:
		*l = lagTracker{target: target, targetTime: now, caughtUpTime: l.targetTime}
	}
}

func (l *lagTracker) isWithin(now, limit time.Duration) bool {
	return l.isPinned || l.caughtUpTime > 0 && now-l.caughtUpTime <= limit
}

type followerState struct {
	leaderID      ReplicaID // 0 without a live leader
	leaderNode    ids.Node
	leaderLink    *Link
	leaderSession uint64
	leaderCommit  uint64
	isCommitStale bool // no message has arrived since leaderLink was delayed
	lastContact   time.Duration
	hasResigned   bool // the leader of this term has stepped down; its delayed messages do not revive it

	deferredPreVote *deferredPreVote // the latest, or nil

	verifiedIndex     uint64 // the log matches the leader's through here
	acknowledgedIndex uint64 // verified and durable
	lag               lagTracker
	quiescent         quiescence.Member // of leaderLink.FollowedGroups
}

func (g *Group) hasLiveLeader() bool {
	f := &g.follower
	return f.leaderID != 0 && !f.hasResigned && f.leaderLink.IsAlive && f.leaderLink.Session == f.leaderSession &&
		g.host.Now()-f.getLastContact() < f.leaderLink.getGroupTimeout()
}

// isHeartbeatOverdue reports that the leader's node is alive but may have a successor that this replica cannot hear.
func (g *Group) isHeartbeatOverdue() bool {
	f := &g.follower
	return g.hasLiveLeader() && g.host.Now()-f.getLastContact() > f.leaderLink.GetHeartbeatTimeout()
}

// reachesQuorumWithLeader counts the leader as reachable whatever its link says, because it may be stopping.
func (g *Group) reachesQuorumWithLeader() bool {
	return g.membership.HasQuorum(func(member Member) bool { return member.ID == g.follower.leaderID || g.isMemberAlive(member) })
}

// IsCutOffFromQuorum reports that the replica is a voter with a live leader, but reaches too few voters to succeed it.
func (g *Group) IsCutOffFromQuorum() bool {
	return g.hasLiveLeader() && g.IsVoter() && !g.reachesQuorumWithLeader()
}

// HasHadLeader reports whether the replica has led, or been addressed by a leader, in this process.
func (g *Group) HasHadLeader() bool { return g.hasHadLeader }

// IsInQuorum reports whether the replica leads, or is a voter that acknowledges a leader's tail.
func (g *Group) IsInQuorum() bool {
	return g.role == Leader || g.IsVoter() && g.hasLiveLeader() && g.isFollowerCaughtUp()
}

func (g *Group) isFollowerCaughtUp() bool {
	lag := g.follower.getLag(g.host.Now())
	return lag.isWithin(g.host.Now(), maxInStepLag)
}

// IsComplete returns Status.IsComplete.
func (g *Group) IsComplete() bool { return g.status.IsComplete }

// IsInStep reports whether the replica has no gap and is durable to within a second of the commit index.
func (g *Group) IsInStep() bool {
	isDelayed := g.follower.leaderLink != nil && g.follower.leaderLink.IsDelayed || g.isHeartbeatOverdue()
	return g.status.IsComplete && (g.role == Leader || !isDelayed && g.isFollowerCaughtUp())
}

func (g *Group) becomeFollower(cause Cause) {
	if g.role == Leader {
		g.stopLeading()
	}
	g.leaveAsFollower()
	g.role = Follower
	g.follower = followerState{leaderNode: g.follower.leaderNode, lag: lagTracker{caughtUpTime: g.follower.lag.caughtUpTime}}
	g.scheduleElection(cause, voteWindow)
}

func (g *Group) tickFollower(now time.Duration) {
	f := &g.follower
	if g.hasLiveLeader() {
		if g.isHeartbeatOverdue() {
			f.leaderLink.RequestDelayProbe() // Link.QueueDelay needs an outstanding request
		}
		if f.quiescent.IsJoined() {
			return // see getLag
		}
		f.isCommitStale = f.isCommitStale || f.leaderLink.IsDelayed
		// Until a leader commits in its own term, its commit index may lack acknowledged entries.
		if f.acknowledgedIndex > 0 && g.GetTermAt(g.commit) == g.GetTerm() && !g.isHeartbeatOverdue() && !f.isCommitStale {
			f.lag.update(now, f.acknowledgedIndex, f.leaderCommit)
		}
		return
	}
	g.leaveAsFollower()
	if f.leaderID != 0 && !g.election.isScheduled() {
		g.scheduleElection(Cause{Reason: ReasonLeaderLost}, 0)
	}
	g.tickElection(now)
	g.handleDeferredPreVote(now)
}

func (g *Group) handleLeaderMessage(from ids.Node, message *Message) {
	f := &g.follower
	if message.Kind != MessageQuiesce || message.Commit != g.commit || message.From != f.leaderID || !g.isQuiescent() {
		g.leaveAsFollower()
	}
	if f.leaderID != message.From {
		f.leaderID, f.leaderNode, f.leaderLink = message.From, from, g.host.GetLink(from)
		g.hasHadLeader = true
		// The previous cause has had its election. The next stays scheduled if this leader's link is down.
		g.election.cause = Cause{Reason: ReasonLeaderLost}
	}
	f.leaderSession = f.leaderLink.Session // A leader's session changes without a restart if a twin interrupts it.
	f.isCommitStale = f.leaderLink.IsDelayed
	f.lastContact, f.leaderCommit = g.host.Now(), max(f.leaderCommit, message.Commit)
	if g.role != Follower || g.election.isScheduled() {
		if g.hasLiveLeader() || g.role == Candidate {
			g.role, g.election = Follower, electionState{}
		}
	}
	switch message.Kind {
	case MessageAppend:
		f.leaderLink.RequestDelayProbe()
		g.handleAppend(message)
	case MessageCheckpoint:
		g.handleCheckpoint(message.Checkpoint)
	case MessageHeartbeat, MessageQuiesce:
		// The leader's match index may come from another process with this replica's identity.
		if index := min(message.Commit, message.Index, g.GetLastIndex()); index <= f.verifiedIndex || g.GetTermAt(index) == message.Term {
			g.commitThrough(index)
		}
		if message.Kind == MessageQuiesce {
			g.joinAsFollower(message)
		}
		// This confirms only that no higher term is known, so it need not wait for the disk.
		g.send(from, Message{Kind: MessageHeartbeatReply, To: message.From, Round: message.Round, Epoch: g.host.GetEpoch(), Status: g.status})
	case MessageTimeoutNow:
		if g.IsVoter() && g.canCampaign() && g.reachesQuorumWithLeader() { // a hopeless election would only depose the leader
			g.election.cause = message.Cause
			g.startElection(true)
		}
	case MessageResign:
		f.hasResigned = true
		g.scheduleElection(message.Cause, 0)
	}
}

func (g *Group) handleAppend(message *Message) {
	previousIndex, entries := message.Index, message.Entries
	// The term is 0 both beyond this log and where the leader has trimmed it, which is no match.
	if previousIndex > g.GetLastIndex() || previousIndex > g.commit && g.GetTermAt(previousIndex) != message.LogTerm {
		possibleMatch := max(g.commit, g.follower.verifiedIndex)
		if previousIndex > g.GetLastIndex() {
			possibleMatch = g.GetLastIndex()
		}
		g.send(g.follower.leaderNode, Message{
			Kind: MessageAppendReply, To: message.From, Index: previousIndex, Commit: possibleMatch, IsRejected: true, Status: g.status,
		})
		return
	}
	lastIndex := max(previousIndex+uint64(len(entries)), g.commit)
	g.mergeEntries(entries)
	g.commitThrough(min(message.Commit, lastIndex))
	if g.hasHeldEntries() && g.canHoldEntries() {
		g.holdEntries(lastIndex)
		return
	}
	g.saveRemainingEntries()
	g.acknowledge(lastIndex)
}

// mergeEntries appends the entries that the log lacks, in place of any that conflict with them.
func (g *Group) mergeEntries(entries []Entry) {
	for len(entries) > 0 && (entries[0].Index <= g.commit || g.GetTermAt(entries[0].Index) == entries[0].Term) {
		entries = entries[1:]
	}
	if len(entries) > 0 && entries[0].Index <= g.GetLastIndex() {
		g.truncateFrom(entries[0].Index)
	}
	for _, entry := range entries {
		g.appendEntry(entry)
	}
}

func (g *Group) handleCheckpoint(checkpoint *Checkpoint) {
	g.SaveHeldEntries()
	if g.storeCheckpoint(checkpoint) {
		g.acknowledge(g.commit) // even if the checkpoint changes nothing
	}
}

func (g *Group) storeCheckpoint(checkpoint *Checkpoint) (isWellFormed bool) {
	isReplaced, err := g.installCheckpoint(checkpoint)
	if isReplaced {
		g.status.IsComplete = false
		g.saveCheckpoint(checkpoint)
	}
	return err == nil
}

func (g *Group) acknowledge(index uint64) {
	f := &g.follower
	f.verifiedIndex = max(f.verifiedIndex, index)
	g.sendDurably(f.leaderNode, Message{Kind: MessageAppendReply, To: f.leaderID, Index: min(f.verifiedIndex, g.getAcknowledgeableIndex()), Status: g.status})
}

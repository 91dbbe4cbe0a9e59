package raft

import (
	"math"
	"time"

	"pacelog/internal/quiescence"
)

// A group is quiescent while every live follower has acknowledged the leader's last entry and knows that it is committed. A follower
// may still have gaps, which need nothing from consensus, and reports when they are filled. The leader
// sends one MessageQuiesce in place of all further heartbeats. Both ends enter their state in a quiescence.Set of their Link.
// The hosts compare those sets once per HeartbeatInterval, and a match counts as a heartbeat and its reply.
//
// This affects only timeouts. Reads are confirmed as in any other group, and no vote or commit depends on a set.

// A tail of up to maxIdleTailBytes needs no tick before it expires, because no byte bound would shorten it.
const maxIdleTailBytes = 8 << 10

// NoDeadline is the result of GetTickDeadline for a replica without a timer.
const NoDeadline = time.Duration(math.MaxInt64)

// GetQuiescenceTimeout returns how long a set may lack a comparison before the host must end the quiescence of its members.
// Their own timeouts are still ahead then.
func (l *Link) GetQuiescenceTimeout() time.Duration { return l.getGroupTimeout() / 2 }

// GetHeartbeatTimeout returns the age from which a heartbeat, or a comparison of sets, is overdue.
func (l *Link) GetHeartbeatTimeout() time.Duration { return HeartbeatInterval*3/2 + l.TimeoutExtension }

func (g *Group) getQuiescentState(followerID ReplicaID, status Status) quiescence.State {
	state := quiescence.State{
		g.host.GetQuiescenceKey(), g.term, g.commit, uint64(followerID), uint64(status.CompactedThrough), uint64(status.LogStart),
	}
	if status.IsComplete {
		state[6] = 1
	}
	return state
}

// tryQuiesce reports whether the leader has become quiescent. That happens when a heartbeat with the last commit index is due
// anyway, so it costs no message.
func (g *Group) tryQuiesce(now time.Duration) bool {
	l := g.leader
	if g.commit != g.GetLastIndex() || l.durableIndex != g.commit || l.transfer.isActive() || g.host.GetQuiescenceKey() == 0 {
		return false
	}
	for _, f := range l.followers {
		isCaughtUp := f.isReplicating && (!f.status.IsComplete || f.heldIndex >= g.commit) && f.matchIndex == g.commit &&
			now-f.lastSend >= commitDelay && now-f.lastHeard < f.link.GetHeartbeatTimeout()
		if !f.isSelf && (f.connection != f.link.Connection || f.isAlive() && !isCaughtUp || !f.isAlive() && f.isReplicating) {
			return false
		}
	}
	l.isQuiescent = true
	for _, f := range l.followers {
		if f.lag.isPinned = f.isSelf || f.isAlive(); f.isAlive() {
			f.quiescent.Join(&f.link.LedGroups, g.getQuiescentState(f.member.ID, f.status), now)
			g.sendHeartbeat(f)
		}
	}
	return true
}

// isQuiescent also requires that no link has changed since the replica became so.
func (g *Group) isQuiescent() bool {
	if g.role != Leader {
		return g.follower.quiescent.IsJoined() && g.hasLiveLeader()
	}
	if !g.leader.isQuiescent {
		return false
	}
	for _, f := range g.leader.followers {
		if !f.isSelf && (f.connection != f.link.Connection || f.isAlive() != f.quiescent.IsJoined() ||
			f.isAlive() && g.host.Now()-f.getLastHeard() >= f.link.getGroupTimeout()) {
			return false
		}
	}
	return true
}

// EndQuiescence returns the replica to heartbeats of its own, which a leader sends at its next tick.
func (g *Group) EndQuiescence() {
	if g.follower.quiescent.IsJoined() {
		g.leaveAsFollower()
	} else if g.leader != nil && g.leader.isQuiescent {
		g.leaveAsLeader()
		g.leader.lastHeartbeat = -HeartbeatInterval
		g.host.MarkDirty()
	}
}

func (g *Group) leaveAsLeader() {
	l, now := g.leader, g.host.Now()
	if !l.isQuiescent {
		return
	}
	l.isQuiescent, l.lastHeartbeat = false, now
	for _, f := range l.followers {
		if f.lag.isPinned {
			f.lag = lagTracker{target: g.commit, targetTime: now, caughtUpTime: now}
		}
		if !f.quiescent.IsJoined() {
			f.lastHeard = now // as tickReplication does for a follower that is down
			continue
		}
		if f.lastHeard = f.getLastHeard(); !f.status.IsComplete {
			f.lastFallOut = now // likewise
		}
		f.quiescent.Leave()
	}
}

// updateQuiescentFollower follows a reply that may have changed f.status from previous.
func (g *Group) updateQuiescentFollower(f *follower, message *Message, previous Status) {
	switch {
	case !g.leader.isQuiescent:
	case !f.quiescent.IsJoined() || f.status.IsComplete != previous.IsComplete || message.IsRejected:
		g.EndQuiescence()
	case f.status != previous:
		g.host.MarkDirty()
		f.quiescent.Update(g.getQuiescentState(f.member.ID, f.status))
	}
}

// joinAsFollower follows a MessageQuiesce. If the replica does not join, the next comparison of the sets fails.
func (g *Group) joinAsFollower(message *Message) {
	f := &g.follower
	if !f.quiescent.IsJoined() && g.role == Follower && g.hasLiveLeader() && g.commit == message.Commit && g.GetLastIndex() == g.commit &&
		f.leaderCommit == g.commit && g.GetTermAt(g.commit) == g.term && g.host.GetQuiescenceKey() != 0 {
		f.quiescent.Join(&f.leaderLink.FollowedGroups, g.getQuiescentState(g.self.ID, g.status), g.host.Now())
	}
}

func (g *Group) leaveAsFollower() {
	if f := &g.follower; f.quiescent.IsJoined() {
		f.lag, f.isCommitStale, f.lastContact = f.getLag(g.host.Now()), f.isContactDelayed(), f.getLastContact()
		f.quiescent.Leave()
		g.host.MarkDirty()
	}
}

// reportStatus gives the leader what no heartbeat will ask for. If the report is lost, the next comparison of the sets fails.
func (g *Group) reportStatus() {
	if f := &g.follower; f.quiescent.IsJoined() {
		f.quiescent.Update(g.getQuiescentState(g.self.ID, g.status))
		g.send(f.leaderNode, Message{Kind: MessageHeartbeatReply, To: f.leaderID, Epoch: g.host.GetEpoch(), Status: g.status})
	}
}

func (f *follower) getLastHeard() time.Duration {
	return max(f.lastHeard, f.quiescent.GetContactTime())
}

func (f *followerState) getLastContact() time.Duration {
	return max(f.lastContact, f.quiescent.GetContactTime())
}

// isContactDelayed is isCommitStale for a quiescent follower.
func (f *followerState) isContactDelayed() bool {
	return f.leaderLink.IsDelayed || f.getLastContact() < f.leaderLink.DelayEndTime
}

// getLag includes the updates that the ticks of a quiescent follower would have made.
func (f *followerState) getLag(now time.Duration) lagTracker {
	lag := f.lag
	if f.quiescent.IsJoined() && f.acknowledgedIndex >= f.leaderCommit && !f.isContactDelayed() {
		lag.update(min(now, f.getLastContact()+f.leaderLink.GetHeartbeatTimeout()), f.acknowledgedIndex, f.leaderCommit)
	}
	return lag
}

// GetTickDeadline returns the time until which the replica needs no Tick, or 0. It holds until the next call of a mutator, or a
// change of a Link for which UsesLink is true.
func (g *Group) GetTickDeadline() time.Duration {
	if !g.isQuiescent() || g.GetTailBytes() > maxIdleTailBytes || len(g.deferred) > 0 || g.HasVoteFloor() ||
		g.bypass.isEnabled || g.hasHeldEntries() || g.election.isScheduled() {
		return 0
	}
	deadline, now := NoDeadline, g.host.Now()
	if len(g.tail.entries) > 0 {
		deadline = g.tail.markTime + tailRetention
	}
	if g.savedCommit < g.commit {
		deadline = min(deadline, g.tail.lastAppendTime+tailRetention)
	}
	if d := &g.dictionaries; g.role == Leader && now <= d.lastUse+dictionaryTimeout {
		deadline = min(deadline, d.lastUse+dictionaryTimeout)
	} else if d.received != nil || d.saved.dictionary != nil {
		deadline = min(deadline, d.lastUse+3*dictionaryTimeout)
	}
	return deadline
}

// GetInStepExpiry returns when Progress.WasInStep next ends for a follower of a quiescent leader.
func (g *Group) GetInStepExpiry() time.Duration {
	expiry := NoDeadline
	for _, f := range g.leader.followers {
		if !f.lag.isPinned && f.lag.isWithin(g.host.Now(), inStepHysteresis) {
			expiry = min(expiry, f.lag.caughtUpTime+inStepHysteresis)
		}
	}
	return expiry
}

// UsesLink reports whether link leads to the replica's leader, or to one of its followers.
func (g *Group) UsesLink(link *Link) bool {
	if g.role != Leader {
		return g.follower.leaderLink == link
	}
	for _, f := range g.leader.followers {
		if f.link == link {
			return true
		}
	}
	return false
}

// IsInQuiescentSet reports whether the replica has a member in one of the buckets of set that mask selects.
func (g *Group) IsInQuiescentSet(set *quiescence.Set, mask quiescence.Mask) bool {
	if g.role != Leader {
		return g.follower.quiescent.IsIn(set, mask)
	}
	for _, f := range g.leader.followers {
		if f.quiescent.IsIn(set, mask) {
			return true
		}
	}
	return false
}

// AddQuiescentDigests adds this replica's part of set.GetDigests to digests.
func (g *Group) AddQuiescentDigests(digests *quiescence.Digests, set *quiescence.Set) {
	if g.role != Leader {
		g.follower.quiescent.AddTo(digests, set, g.getQuiescentState(g.self.ID, g.status))
		return
	}
	for _, f := range g.leader.followers {
		f.quiescent.AddTo(digests, set, g.getQuiescentState(f.member.ID, f.status))
	}
}

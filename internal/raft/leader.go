package raft

import (
	"cmp"
	"errors"
	"slices"
	"time"
)

// ErrBadTransferTarget reports a transfer to a replica that is not another voter, or during a transfer.
var ErrBadTransferTarget = errors.New("the target is not another voter, or a transfer is in progress")

const (
	// transferTimeout is how long appends are held for a transfer.
	transferTimeout = 500 * time.Millisecond
	// minTransferTicks keeps a starved leader from giving up before it has read the target's answers.
	minTransferTicks = 5
)

type transferState struct {
	target    ReplicaID
	cause     Cause
	deadline  time.Duration
	isForced  bool // step down at the deadline
	isSent    bool
	tickCount int
}

func (t *transferState) isActive() bool { return t.target != 0 }

type leaderState struct {
	// followers parallels membership.Members. The leader's own element is unused.
	followers    []*follower
	startIndex   uint64
	startTime    time.Duration
	flushedIndex uint64 // the last index at the latest Flush
	durableIndex uint64
	transfer     transferState

	isDiskless      bool
	lastStoredIndex uint64 // when isDiskless was set

	round         uint64 // the latest that has started and that a read of this group waits for
	lastHeartbeat time.Duration
	isQuiescent   bool
}

func (l *leaderState) findFollower(id ReplicaID) *follower {
	index, isFound := slices.BinarySearchFunc(l.followers, id, func(f *follower, id ReplicaID) int {
		return cmp.Compare(f.member.ID, id)
	})
	if !isFound {
		return nil
	}
	return l.followers[index]
}

func (g *Group) becomeLeader() {
	g.lastLedTerm = g.term
	cause := g.election.cause
	if g.GetLastIndex() == 0 {
		cause = Cause{Reason: ReasonFirstElection}
	}
	g.role, g.election = Leader, electionState{cause: cause}
	g.follower.leaderNode, g.hasHadLeader = g.self.Node, true
	g.leader = &leaderState{startIndex: g.GetLastIndex() + 1, startTime: g.host.Now(), flushedIndex: g.GetLastIndex()}
	g.resetFollowers()
	// The voters' logs most likely match, so the first entry goes out without a probe.
	for _, f := range g.leader.followers {
		f.isReplicating = f.isAlive()
		// That entry may queue behind other groups' for longer than the voters wait for the election's result.
		if f.isAlive() && f.link.QueueDelay > rankInterval {
			g.send(f.member.Node, Message{Kind: MessageHeartbeat, To: f.member.ID, IsUrgent: true})
		}
	}
	g.Propose(g.machine.NewLeaderEntry(cause))
}

func (g *Group) stopLeading() {
	g.EndQuiescence()
	g.SaveHeldEntries()
	if g.savedIndex < g.GetLastIndex() {
		g.saveEntries(false)
	}
	for _, f := range g.leader.followers {
		f.setInflightBytes(0)
	}
	g.DiscardDictionary()
	g.leader = nil
	g.follower.lag.caughtUpTime = g.host.Now()
}

// resetFollowers makes leader.followers match the membership.
func (g *Group) resetFollowers() {
	followers := make([]*follower, len(g.membership.Members))
	for i, member := range g.membership.Members {
		if followers[i] = g.leader.findFollower(member.ID); followers[i] == nil {
			link := g.host.GetLink(member.Node)
			followers[i] = &follower{
				link: link, connection: link.Connection, session: link.Session, isSelf: member.ID == g.self.ID,
				nextIndex: g.GetLastIndex() + 1, lastHeard: g.host.Now(), lastProgress: g.host.Now(),
			}
		}
		followers[i].member = member
	}
	for _, f := range g.leader.followers {
		if _, isMember := g.membership.FindMember(f.member.ID); !isMember {
			f.setInflightBytes(0)
		}
	}
	g.leader.followers = followers
}

// IsEstablishedLeader reports whether the replica leads and has committed an entry of its term, so that
// its commit index covers every acknowledged append.
func (g *Group) IsEstablishedLeader() bool {
	return g.role == Leader && g.commit >= g.leader.startIndex
}

// CanPropose reports whether the replica leads and is not handing over.
func (g *Group) CanPropose() bool { return g.role == Leader && !g.leader.transfer.isActive() }

// GetElectionCause returns why a leader was elected, or why another role has no leader.
func (g *Group) GetElectionCause() Cause { return g.election.cause }

// GetLeaderAge returns how long the replica has led.
func (g *Group) GetLeaderAge() time.Duration { return g.host.Now() - g.leader.startTime }

// Propose appends entry in the current term and returns its index. It requires CanPropose.
func (g *Group) Propose(entry Entry) uint64 {
	if g.leader.isQuiescent {
		g.leaveAsLeader()
	}
	entry.Index, entry.Term = g.GetLastIndex()+1, g.term
	g.appendEntry(entry)
	g.host.MarkDirty()
	return entry.Index
}

// Flush saves and sends what was proposed since the last call. The leader's write runs in parallel with
// replication.
func (g *Group) Flush() {
	l := g.leader
	if l == nil {
		return
	}
	for _, f := range l.followers {
		if f.isReplicating && f.nextIndex <= g.commit {
			f.link.ChargeBacklog(g.host.Now(), -g.tail.countBytes(l.flushedIndex, g.GetLastIndex()))
		}
		g.replicate(f)
	}
	l.flushedIndex = g.GetLastIndex()
	if g.savedIndex < g.GetLastIndex() && !l.isDiskless {
		g.saveEntries(false)
		g.acknowledgeOwnEntries()
	}
}

func (g *Group) acknowledgeOwnEntries() {
	g.sendDurably(g.self.Node, Message{Kind: MessageAppendReply, To: g.self.ID, Index: g.GetLastIndex()})
}

func (g *Group) advanceCommit() {
	l := g.leader
	index := g.membership.getQuorumValue(func(i int) uint64 {
		switch f := l.followers[i]; {
		case f.isSelf:
			return l.durableIndex
		default:
			return f.matchIndex
		}
	})
	if index >= l.startIndex {
		g.commitThrough(index)
	}
}

// tickLeader returns the highest index that no follower needs from the tail.
func (g *Group) tickLeader(now time.Duration) uint64 {
	l := g.leader
	if g.term <= g.outdatedTerm && g.IsEstablishedLeader() {
		g.EndQuiescence()
		g.StepDown(Cause{Reason: ReasonOutdatedTerm})
		return g.commit
	}
	if g.isQuiescent() {
		return g.commit
	}
	g.EndQuiescence()
	if g.membership.getQuorumValue(func(i int) uint64 {
		if f := l.followers[i]; f.isSelf || f.isAlive() && now-f.lastHeard < f.link.getGroupTimeout() {
			return 1
		}
		return 0
	}) == 0 {
		if g.StepDown(Cause{Reason: ReasonLostMajority}); g.membership.HasQuorum(g.isMemberAlive) {
			g.AbstainFromElection()
		}
		return g.commit
	}
	l.transfer.tickCount++
	if l.transfer.isActive() && now >= l.transfer.deadline && l.transfer.tickCount >= minTransferTicks {
		if l.transfer.isForced {
			g.StepDown(l.transfer.cause)
			return g.commit
		}
		l.transfer = transferState{}
	}
	if g.tryQuiesce(now) {
		return g.commit
	}
	// Heartbeats of all groups fall on the same tick, so they share frames.
	isHeartbeatDue := now/HeartbeatInterval != l.lastHeartbeat/HeartbeatInterval
	l.lastHeartbeat = now
	neededIndex := g.commit
	for _, f := range l.followers {
		if f.isSelf {
			f.lag.update(now, l.durableIndex, g.commit)
			continue
		}
		g.tickReplication(f, now, isHeartbeatDue)
		if f.isReplicating {
			neededIndex = min(neededIndex, max(f.matchIndex, f.checkpointIndex))
		}
	}
	return neededIndex
}

// StepDown gives up leadership at once, without the disk, and tells the followers to elect a successor.
func (g *Group) StepDown(cause Cause) {
	for _, f := range g.leader.followers {
		if !f.isSelf {
			g.send(f.member.Node, Message{Kind: MessageResign, To: f.member.ID, Cause: cause})
		}
	}
	g.becomeFollower(cause)
}

// AbstainFromElection keeps a replica that has just stepped down out of the next election.
func (g *Group) AbstainFromElection() { g.election.backoffDeadline = g.host.Now() + barDuration }

// Transfer hands leadership to target as soon as it holds the whole tail. If that takes too long, a forced
// transfer steps down and any other is abandoned. It requires the Leader role.
func (g *Group) Transfer(target ReplicaID, cause Cause, isForced bool) error {
	l := g.leader
	f := l.findFollower(target)
	if f == nil || f.isSelf || !f.member.IsVoter || l.transfer.isActive() {
		return ErrBadTransferTarget
	}
	g.EndQuiescence()
	l.transfer = transferState{target: target, cause: cause, deadline: g.host.Now() + transferTimeout, isForced: isForced}
	if !isForced {
		l.transfer.deadline += min(f.link.QueueDelay, 2*transferTimeout) // the target must acknowledge the last entry
	}
	g.continueTransfer(f)
	return nil
}

func (g *Group) continueTransfer(f *follower) {
	if t := &g.leader.transfer; t.target == f.member.ID && !t.isSent && f.matchIndex == g.GetLastIndex() {
		t.isSent = true
		g.send(f.member.Node, Message{Kind: MessageTimeoutNow, To: t.target, Cause: t.cause})
	}
}

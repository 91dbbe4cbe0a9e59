package raft

import (
	"time"

	"pacelog/internal/delta"
	"pacelog/internal/quiescence"
)

const (
	// maxMessageBytes, maxFollowerInflightBytes and maxLinkInflightBytes bound unacknowledged entries. At
	// either window, sending pauses. A follower with nothing in flight may always get one message, so that
	// busy groups cannot take a link from quiet ones.
	maxMessageBytes          = 256 << 10
	maxFollowerInflightBytes = 8 << 20
	maxLinkInflightBytes     = 12 << 20

	probeInterval = 100 * time.Millisecond
	// retransmitTimeout is how long a follower may make no progress before it is asked what it lacks.
	retransmitTimeout = 300 * time.Millisecond
	// commitDelay is how long a new commit index waits for an append to carry it.
	commitDelay = 20 * time.Millisecond
	// inStepHysteresis keeps a lagging follower in the announced in-step set, which clients cache.
	inStepHysteresis = 3 * time.Second
	// fallOutMemory is how long a follower must stay in the tail, without a gap, before its fall-outs are forgotten.
	fallOutMemory = 30 * time.Second
)

// follower is the leader's view of another replica.
type follower struct {
	member     Member
	isSelf     bool
	link       *Link
	session    uint64
	connection uint64

	// A follower that is not replicating is probed with empty appends at nextIndex-1.
	isReplicating   bool
	matchIndex      uint64
	nextIndex       uint64
	sentCommit      uint64
	sentDictionary  *delta.Dictionary // the latest since it was probed
	inflightBytes   int
	checkpointIndex uint64 // of the last checkpoint sent
	fallOutCount    int
	lastFallOut     time.Duration
	checkpointTime  time.Duration

	status    Status
	heldIndex uint64 // the follower durably holds every record through here
	round     uint64 // the latest that the follower has answered for this group
	sentRound uint64
	epoch     uint64 // of its node, when it last answered a heartbeat in this term
	lag       lagTracker
	quiescent quiescence.Member // of link.LedGroups

	lastSend     time.Duration
	lastHeard    time.Duration
	lastProgress time.Duration
}

func (f *follower) isAlive() bool {
	return !f.isSelf && f.link.CanReach(f.member)
}

func (f *follower) setInflightBytes(bytes int) {
	f.link.AddInflightBytes(bytes - f.inflightBytes)
	f.inflightBytes = bytes
}

func (f *follower) startProbing(nextIndex uint64) {
	f.isReplicating, f.nextIndex, f.checkpointIndex = false, max(nextIndex, f.matchIndex+1), 0
	f.sentDictionary = nil
	f.setInflightBytes(0)
}

// Progress is the leader's knowledge of another member.
type Progress struct {
	Member     Member
	MatchIndex uint64
	Status     Status
	IsAlive    bool
	IsInStep   bool
	WasInStep  bool // IsInStep with hysteresis
}

// VisitProgress calls visit for every other member. It requires the Leader role.
func (g *Group) VisitProgress(visit func(Progress)) {
	for _, f := range g.leader.followers {
		if !f.isSelf {
			visit(Progress{
				Member: f.member, MatchIndex: f.matchIndex, Status: f.status, IsAlive: f.isAlive(), IsInStep: g.isMemberInStep(f),
				WasInStep: f.status.IsComplete && f.lag.isWithin(g.host.Now(), inStepHysteresis),
			})
		}
	}
}

func (g *Group) tickReplication(f *follower, now time.Duration, isHeartbeatDue bool) {
	if !f.isAlive() || f.connection != f.link.Connection {
		if f.session != f.link.Session {
			f.fallOutCount, f.status.IsComplete, f.lag = 0, false, lagTracker{}
		}
		f.session, f.connection = f.link.Session, f.link.Connection
		f.lastHeard, f.lastSend = now, 0
		f.startProbing(g.GetLastIndex() + 1)
		if !f.isAlive() {
			return
		}
	}
	if f.isReplicating && f.matchIndex >= g.leader.startIndex {
		f.lag.update(now, f.matchIndex, g.commit)
	}
	if f.isReplicating && !f.status.IsComplete {
		f.lastFallOut = now
	}
	if isHeartbeatDue {
		g.sendHeartbeat(f)
	}
	g.replicate(f)
	switch {
	case !f.isReplicating:
		if now-f.lastSend >= probeInterval {
			g.sendAppend(f, nil)
		}
	case f.matchIndex < f.nextIndex-1 && now-f.lastProgress >= retransmitTimeout:
		f.lastProgress = now
		g.sendAppend(f, nil)
	case isHeartbeatDue && f.status.IsComplete && f.heldIndex < f.matchIndex:
		g.sendAppend(f, nil)
	case !f.status.IsComplete && f.matchIndex < g.commit && f.sentCommit < min(g.commit, f.nextIndex-1) && now-f.lastSend >= commitDelay:
		g.sendAppend(f, nil) // it may be holding entries until it learns that they have committed; see bypass.go
	case f.sentCommit < min(g.commit, f.matchIndex) && now-f.lastSend >= commitDelay:
		g.sendHeartbeat(f)
	}
}

func (g *Group) sendHeartbeat(f *follower) {
	if f.isAlive() {
		f.sentCommit, f.sentRound = max(f.sentCommit, min(g.commit, f.matchIndex)), g.leader.round
		kind := MessageHeartbeat
		if f.quiescent.IsJoined() {
			kind = MessageQuiesce
		}
		g.send(f.member.Node, Message{Kind: kind, To: f.member.ID, Index: f.matchIndex, Commit: g.commit, Round: g.leader.round})
	}
}

func (g *Group) sendAppend(f *follower, entries []Entry) {
	previousIndex := f.nextIndex - 1
	g.send(f.member.Node, Message{
		Kind: MessageAppend, To: f.member.ID, Index: previousIndex, LogTerm: g.GetTermAt(previousIndex),
		Commit: g.commit, Entries: entries, knownDictionary: f.sentDictionary,
	})
	f.sentDictionary = findLastDictionary(entries, f.sentDictionary)
	f.nextIndex += uint64(len(entries))
	f.sentCommit, f.lastSend = min(g.commit, f.nextIndex-1), g.host.Now()
}

// replicate sends a replicating follower what its windows allow.
func (g *Group) replicate(f *follower) {
	if f.connection != f.link.Connection && f.inflightBytes > 0 {
		return // the entries in flight may be lost, and later ones would only delay the next tick's probe
	}
	for f.isReplicating && f.nextIndex <= g.GetLastIndex() && !g.skipFullFollower(f) {
		// A full follower gets one entry at a time, or the whole window would be resent after each rejection.
		if f.inflightBytes > 0 && (f.link.IsFull || f.inflightBytes >= maxFollowerInflightBytes || f.link.GetInflightBytes() >= maxLinkInflightBytes) {
			return
		}
		if f.nextIndex <= g.tail.baseIndex {
			if f.inflightBytes > 0 {
				return
			}
			g.sendCheckpoint(f)
			continue
		}
		isBacklog := f.nextIndex <= g.commit
		if isBacklog && g.host.Now() < f.link.GetBacklogTime() && g.hasQuorumWithout(f) {
			return
		}
		if f.matchIndex == f.nextIndex-1 {
			f.lastProgress = g.host.Now()
		}
		entries := g.tail.getFrom(f.nextIndex)
		start, count := g.tail.getPosition(f.nextIndex-1), 1
		for count < len(entries) && !f.link.IsFull && entries[count].endPosition-start <= maxMessageBytes {
			count++
		}
		size := entries[count-1].endPosition - start
		if f.setInflightBytes(f.inflightBytes + size); isBacklog {
			f.link.ChargeBacklog(g.host.Now(), size)
		}
		g.sendAppend(f, entries[:count])
	}
}

// hasQuorumWithout reports whether the members other than f keep up with the commit index.
func (g *Group) hasQuorumWithout(f *follower) bool {
	return g.membership.HasQuorum(func(member Member) bool {
		other := g.leader.findFollower(member.ID)
		return other.isSelf || other != f && other.isReplicating && other.lag.isWithin(g.host.Now(), maxInStepLag)
	})
}

// sendCheckpoint rejoins a follower that is behind the tail. Entries follow without waiting for the
// acknowledgement; if the checkpoint is lost, they are rejected.
func (g *Group) sendCheckpoint(f *follower) {
	now := g.host.Now()
	if now-f.lastFallOut > fallOutMemory || f.link.IsDiskFull {
		f.fallOutCount = 0
	}
	_, isCommittedMember := g.committedMembership.FindMember(f.member.ID)
	// A follower that keeps falling out would collect gaps without limit, so it fills them first.
	isHeldBack := f.fallOutCount >= 2 && !f.status.IsComplete && g.hasQuorumWithout(f)
	// With an old log start or membership it may wait for records or sources that are gone, so the hold expires.
	if isHeldBack && f.status.LogStart >= g.status.LogStart && f.matchIndex >= g.committedMembership.Index {
		f.lastFallOut = now
	}
	if !isCommittedMember || isHeldBack || f.link.IsFull || f.link.GetInflightBytes() >= maxLinkInflightBytes {
		f.startProbing(f.nextIndex)
		return
	}
	if now < f.link.GetBacklogTime() {
		f.startProbing(f.nextIndex)
		f.lastSend = now - probeInterval // the next tick asks again
		return
	}
	checkpoint := g.buildCheckpoint()
	f.link.ChargeBacklog(now, len(checkpoint.State))
	g.send(f.member.Node, Message{Kind: MessageCheckpoint, To: f.member.ID, Commit: g.commit, Checkpoint: checkpoint})
	f.isReplicating, f.nextIndex, f.checkpointIndex = true, g.commit+1, g.commit
	f.setInflightBytes(len(checkpoint.State) + entryOverheadBytes)
	f.fallOutCount++
	f.lastFallOut, f.lastSend, f.lastProgress, f.checkpointTime = now, now, now, now
}

func (g *Group) handleFollowerReply(message *Message) {
	f := g.leader.findFollower(message.From)
	if f == nil || f.isSelf {
		return
	}
	previous := f.status
	switch message.Kind {
	case MessageHeartbeatReply:
		f.lastHeard, f.status = g.host.Now(), message.Status
		if !f.status.IsComplete {
			f.heldIndex = 0
		}
		f.round, f.epoch = max(f.round, message.Round), message.Epoch
	case MessageAppendReply:
		if message.Index > g.GetLastIndex() {
			return
		}
		if message.IsRejected {
			g.handleRejection(f, message)
		} else {
			g.handleAcknowledgement(f, message)
		}
	}
	g.updateQuiescentFollower(f, message, previous)
}

func (g *Group) handleRejection(f *follower, message *Message) {
	// A crash takes a follower back to its last saved entry, which a bypass of its WAL leaves below matchIndex.
	hasLostMatch := message.Index == f.matchIndex && f.matchIndex > f.heldIndex
	isStale := f.isReplicating && (message.Index < f.checkpointIndex || message.Index <= f.matchIndex && !message.IsMissing && !hasLostMatch) ||
		!f.isReplicating && message.Index != f.nextIndex-1
	if isStale || !f.isAlive() {
		return
	}
	f.lastHeard = g.host.Now()
	if hasLostMatch {
		f.matchIndex = min(f.matchIndex, message.Commit)
	}
	f.startProbing(min(message.Commit, message.Index-min(message.Index, 1)) + 1)
	switch {
	case message.IsMissing:
		f.fallOutCount = 0
		g.sendCheckpoint(f)
	case f.nextIndex <= g.tail.baseIndex:
		g.sendCheckpoint(f)
	case f.nextIndex <= message.Index:
		g.sendAppend(f, nil)
	}
	g.replicate(f)
}

func (g *Group) handleAcknowledgement(f *follower, message *Message) {
	now := g.host.Now()
	f.lastHeard, f.status.IsComplete = now, message.Status.IsComplete
	if !f.status.IsComplete {
		f.heldIndex = 0
	} else {
		f.heldIndex = max(f.heldIndex, message.Index)
	}
	if message.Index > f.matchIndex {
		f.matchIndex, f.lastProgress = message.Index, now
	}
	if !f.isReplicating && f.isAlive() && message.Index >= f.nextIndex-1 {
		f.isReplicating = true
	}
	f.nextIndex = max(f.nextIndex, f.matchIndex+1)
	switch {
	case !f.isReplicating:
	case f.matchIndex == f.nextIndex-1:
		f.setInflightBytes(0)
	case f.matchIndex >= f.checkpointIndex && f.matchIndex >= g.tail.baseIndex:
		f.setInflightBytes(g.tail.countBytes(f.matchIndex, f.nextIndex-1))
	}
	if f.matchIndex > g.commit {
		g.advanceCommit()
	}
	if f.nextIndex <= g.leader.flushedIndex {
		g.replicate(f)
	}
	g.continueTransfer(f)
}

// Package raft is the consensus state machine of one replica: Raft with pre-vote, check-quorum,
// leadership transfer, learners and joint consensus. It replicates only a recent tail from memory; a
// follower that is further behind rejoins at a checkpoint and fetches the rest outside consensus.
//
// The package does no I/O and has no clock, goroutine or randomness of its own. Everything enters and
// leaves through Host and StateMachine, whose methods must not call back into the Group's mutators.
package raft

import (
	"time"

	"pacelog/internal/delta"
	"pacelog/internal/ids"
	"pacelog/internal/load"
	"pacelog/internal/quiescence"
	"pacelog/internal/wire"
)

// Role is a replica's state in the election protocol.
type Role uint8

// The roles. A learner is a Follower that is not a voter.
const (
	Follower Role = iota
	PreCandidate
	Candidate
	Leader
)

const (
	// HeartbeatInterval is per group, or per set of quiescent ones. Failures of nodes are detected much sooner, through Link.
	HeartbeatInterval = time.Second
	// groupTimeout covers a node that is alive while its replica of this group does not answer.
	groupTimeout = 5 * time.Second
	// maxDeferredMessages bounds the replies that wait for a stalled disk. Later ones are dropped.
	maxDeferredMessages = 64
)

// Link is the state of one peer node, shared by all groups. Replicas change LinkUsage and the members of the sets,
// RequestRound sets NeedsRound, and the host sets the rest.
type Link struct {
	IsAlive     bool
	Incarnation ids.Incarnation
	// Session changes when the peer restarts. Connection also changes when frames may have been lost.
	Session    uint64
	Connection uint64
	// Round is the latest read round that the peer has answered, and Epoch was its Host.GetEpoch then.
	// A leader sets NeedsRound to have the host ask. See reads.go.
	Round      uint64
	Epoch      uint64
	NeedsRound bool
	// IsDelayed means that a round trip in the queue of the entries exceeds MaxInStepLag, so the commit index that
	// arrives with them is too old. Whoever depends on it calls RequestDelayProbe.
	IsDelayed bool
	// DelayEndTime is when IsDelayed last became false.
	DelayEndTime time.Duration
	// IsUnfit means that the node misses the latency target too often to serve readers. The local node's Link has it too.
	IsUnfit bool
	// IsFull means that the peer drops records and checkpoints, because its WAL has no room.
	IsFull bool
	// TimeoutExtension is how much later than usual the peer's frames may be, because the processors are starved.
	TimeoutExtension time.Duration
	// QueueDelay is the round trip of messages that queue with the entries. It stops growing when their lane is down.
	QueueDelay time.Duration
	// WriteDelay is the time that the node's disk and processor add to a durable reply. The local node's Link has it too.
	WriteDelay time.Duration
	// IsFailed means that the peer is stopping, or that its disk has failed or, with IsDiskFull, is full.
	IsFailed, IsDiskFull bool
	// LedGroups and FollowedGroups are the quiescent groups that this node and the peer lead. See quiescence.go.
	LedGroups, FollowedGroups quiescence.Set

	load.LinkUsage
}

// getGroupTimeout allows for a group's messages waiting behind entries, over several turns of both nodes.
func (l *Link) getGroupTimeout() time.Duration {
	return groupTimeout + 4*l.TimeoutExtension + l.QueueDelay
}

// CanReach reports whether the peer is alive and still has the disk on which member was created.
func (l *Link) CanReach(member Member) bool { return l.IsAlive && l.Incarnation == member.Incarnation }

// ElectionPriority is how suitable a replica's node is for leading.
type ElectionPriority uint8

// The election priorities, from the most to the least suitable.
const (
	NormalPriority     ElectionPriority = iota
	LowPriority                         // campaigns only after every replica of NormalPriority has had its turn
	UnfitPriority                       // campaigns after those of LowPriority too, because its node is slow now
	FailedDiskPriority                  // campaigns like UnfitPriority, and its disk is full or failing
	Ineligible                          // never campaigns
)

// Host is the node around one replica.
type Host interface {
	Now() time.Duration
	// GetJitter returns a random duration below limit.
	GetJitter(limit time.Duration) time.Duration
	// GetLink returns the same pointer for every call with the same node.
	GetLink(node ids.Node) *Link
	GetElectionPriority() ElectionPriority
	// CanFillDisk is false for a small group, whose followers get entries even with a full disk.
	CanFillDisk() bool
	// GetEpoch returns a value that changes whenever any replica of the node leaves a term or is removed,
	// or the node restarts. AdvanceEpoch reports the first of these.
	GetEpoch() uint64
	AdvanceEpoch()
	// GetQuiescenceKey returns the same value on all replicas of one group only, or 0 if the group needs its own heartbeats.
	GetQuiescenceKey() uint64
	// Send encodes message before it returns. Delivery may fail.
	Send(to ids.Node, message *Message)
	// BeginRecord and EndRecord enclose one WAL record. EndRecord returns the sequence that
	// Group.HandleSynced reports once the record is durable; a lazy record waits for the next write.
	BeginRecord() *wire.Writer
	EndRecord(isLazy bool) (sequence uint64)
	// GetOpenSequence returns what the next EndRecord will.
	GetOpenSequence() uint64
	// AddOmittedBytes reports by how much compression has shortened the entries of the open record.
	AddOmittedBytes(byteCount int)
	// MarkDirty asks for a call of Group.Flush after the current batch of events.
	MarkDirty()
}

// StateMachine consumes the committed log.
type StateMachine interface {
	// IsWellFormed reports whether Apply can read an entry from a peer or from the WAL.
	IsWellFormed(entry *Entry) bool
	// Apply is called for each committed entry in order, and returns the log's next offset.
	Apply(entry *Entry) (nextOffset int64)
	// HandleLateSave is called for an entry that gets its Saved after Apply.
	HandleLateSave(entry *Entry)
	// EncodeState returns the state after the last applied entry.
	EncodeState() []byte
	// DecodeState checks an encoded state and returns the function that installs it.
	DecodeState(state []byte) (install func(), err error)
	// NewLeaderEntry returns the first entry of this replica's term as leader.
	NewLeaderEntry(cause Cause) Entry
}

// Cause explains an election.
type Cause struct {
	Reason string
	Detail string
}

// Status is what a replica tells its leader about its stored records.
type Status struct {
	// IsComplete means that every committed record from the log start is durable here: there is no gap.
	IsComplete       bool
	CompactedThrough int64
	LogStart         int64
}

type deferredMessage struct {
	sequence uint64
	to       ids.Node
	message  Message
}

// Group is one replica of a Raft group.
type Group struct {
	host    Host
	machine StateMachine
	self    Member
	status  Status

	// Durable state.
	term       uint64
	vote       ReplicaID
	tail       tail
	commit     uint64 // also the applied index: applying is a memory operation
	termStarts TermStarts
	// membership is the latest in the log and takes effect at once; committedMembership is at commit.
	membership          *Membership
	committedMembership *Membership

	savedIndex     uint64 // entries above it have not been given to the WAL
	savedCommit    uint64
	lastWrite      uint64 // WAL sequence of the latest record that messages must wait for
	syncedSequence uint64
	deferred       []deferredMessage
	dictionaries   dictionaries
	compressor     delta.Compressor // empty except in the Leader role

	outdatedTerm uint64 // see SetOutdatedTerm
	// See needsPreviousTerms.
	lastSavedTerm, termStartSequence uint64
	hasRepeatedTerms                 bool

	voteFloor    LogEnd // see SuspendVoting
	lastLedTerm  uint64 // in this process
	hasHadLeader bool

	role     Role
	follower followerState
	bypass   bypassState
	election electionState
	leader   *leaderState // nil in any other role
	outgoing Message      // reused, so that sending allocates nothing
}

// NewGroup returns the replica self at checkpoint. The caller saves it with EncodeBase before anything else.
func NewGroup(host Host, machine StateMachine, self Member, checkpoint *Checkpoint) (*Group, error) {
	install, err := machine.DecodeState(checkpoint.State)
	if err != nil {
		return nil, err
	}
	g := &Group{host: host, machine: machine, self: self}
	g.resetToCheckpoint(checkpoint, install)
	g.term = g.tail.baseTerm
	return g, nil
}

// GetSelf returns this replica's identity.
func (g *Group) GetSelf() Member { return g.self }

// IsVoter reports whether the replica counts toward a quorum of the membership in effect.
func (g *Group) IsVoter() bool {
	self, _ := g.membership.FindMember(g.self.ID)
	return self.CanVote()
}

// GetRole returns the current role.
func (g *Group) GetRole() Role { return g.role }

// GetTerm returns the current term.
func (g *Group) GetTerm() uint64 { return g.term }

// GetCommitIndex returns the index of the last committed and applied entry.
func (g *Group) GetCommitIndex() uint64 { return g.commit }

// GetLastIndex returns the index of the last entry.
func (g *Group) GetLastIndex() uint64 { return g.tail.getLastIndex() }

// GetLastTerm returns the term of the last entry.
func (g *Group) GetLastTerm() uint64 { return g.GetTermAt(g.GetLastIndex()) }

// GetMembership returns the membership in effect. It is immutable.
func (g *Group) GetMembership() *Membership { return g.membership }

// GetCommittedMembership returns the membership at the commit index. It is immutable.
func (g *Group) GetCommittedMembership() *Membership { return g.committedMembership }

// GetTermStarts returns the boundaries of the committed terms.
func (g *Group) GetTermStarts() TermStarts { return g.termStarts }

// GetUncommittedEntries returns the entries above the commit index, valid until the next mutation.
func (g *Group) GetUncommittedEntries() []Entry { return g.tail.getFrom(g.commit + 1) }

// GetUncommittedBytes returns the size of the entries above the commit index.
func (g *Group) GetUncommittedBytes() int { return g.tail.countBytes(g.commit, g.GetLastIndex()) }

// GetTailBytes returns the size of all entries in memory.
func (g *Group) GetTailBytes() int { return g.tail.countBytes(g.tail.baseIndex, g.GetLastIndex()) }

// GetTermAt returns the term of the entry at index, or 0 if that is unknown.
func (g *Group) GetTermAt(index uint64) uint64 {
	switch {
	case index > g.GetLastIndex():
		return 0
	case index > g.tail.baseIndex:
		return g.tail.getEntry(index).Term
	case index == g.tail.baseIndex:
		return g.tail.baseTerm
	}
	return g.termStarts.GetTermAt(index)
}

// GetLeader returns the node that this replica takes for a live leader, or ids.NoNode.
func (g *Group) GetLeader() ids.Node {
	switch {
	case g.role == Leader:
		return g.self.Node
	case g.hasLiveLeader():
		return g.follower.leaderNode
	}
	return ids.NoNode
}

// SetStatus records the state of the stored records, and tells the leader when a gap opens or closes.
func (g *Group) SetStatus(status Status) {
	previous := g.status
	if g.status = status; status != previous {
		g.reportStatus()
	}
	if status.IsComplete != previous.IsComplete {
		g.acknowledgeSaved()
	}
}

// Step processes a message from a replica on the node from.
func (g *Group) Step(from ids.Node, message *Message) {
	if message.From == 0 && message.Kind.isFromLeader() {
		return // malformed: a leaderID of 0 means no leader
	}
	switch message.Kind {
	case MessagePreVote:
		g.handlePreVote(from, message)
		return
	case MessagePreVoteReply:
		g.handlePreVoteReply(message)
		return
	case MessageAppend:
		if g.expandMessage(message); !g.areWellFormed(message.Entries) {
			return
		}
	case MessageVote:
		if !message.IsTransfer && g.GetLeader() != ids.NoNode {
			return
		}
	}
	if message.Term < g.term {
		if message.Kind.isFromLeader() {
			g.send(from, Message{Kind: MessageAppendReply, To: message.From, IsRejected: true})
		}
		return
	}
	if message.Term > g.term {
		g.enterTerm(message.Term, Cause{Reason: ReasonHigherTerm})
	}
	switch {
	case message.Kind == MessageVote:
		g.handleVote(from, message)
	case message.Kind == MessageVoteReply:
		g.handleVoteReply(message)
	case g.role == Leader:
		g.handleFollowerReply(message)
	case message.Kind.isFromLeader():
		g.handleLeaderMessage(from, message)
	}
}

// Tick advances the timers. It is called every few tens of milliseconds and when a link changes, except before
// GetTickDeadline. Committed entries beyond maxTailBytes are dropped from memory.
func (g *Group) Tick(maxTailBytes int) {
	now := g.host.Now()
	neededIndex := g.commit
	if g.role == Leader {
		neededIndex = g.tickLeader(now)
	} else {
		g.clearReachedVoteFloor()
		g.tickBypass(now)
		g.tickFollower(now)
	}
	g.tail.trim(now, min(neededIndex, g.getTrimLimit()), min(g.commit, g.getTrimLimit()), maxTailBytes)
	g.expireDictionaries(now)
	if now-g.tail.lastAppendTime > tailRetention {
		g.SaveCommit()
	}
}

// HandleSynced reports that the WAL is durable through sequence.
func (g *Group) HandleSynced(sequence uint64) {
	g.syncedSequence = sequence
	for len(g.deferred) > 0 && g.deferred[0].sequence <= sequence {
		deferred := g.deferred[0]
		g.deferred = g.deferred[:copy(g.deferred, g.deferred[1:])]
		g.releaseMessage(deferred.to, &deferred.message)
	}
}

func (g *Group) send(to ids.Node, message Message) {
	g.outgoing = message
	g.outgoing.From = g.self.ID
	if message.Term == 0 {
		g.outgoing.Term = g.term
	}
	g.host.Send(to, &g.outgoing)
	g.outgoing.Entries, g.outgoing.Checkpoint = nil, nil
}

// sendDurably sends message once everything saved so far is durable. Votes and acknowledgements go this
// way, including those that a replica gives itself.
func (g *Group) sendDurably(to ids.Node, message Message) {
	message.Term = g.term
	if g.lastWrite <= g.syncedSequence {
		g.releaseMessage(to, &message)
		return
	}
	if count := len(g.deferred); count > 0 && message.Kind == MessageAppendReply {
		last := &g.deferred[count-1]
		if last.sequence == g.lastWrite && last.message.Kind == MessageAppendReply && last.message.Term == g.term &&
			last.message.Index <= message.Index {
			last.message = message
			return
		}
	}
	if len(g.deferred) < maxDeferredMessages || message.To == g.self.ID {
		g.deferred = append(g.deferred, deferredMessage{g.lastWrite, to, message})
	}
}

func (g *Group) releaseMessage(to ids.Node, message *Message) {
	isCurrent := message.Term == g.term
	switch {
	case message.To != g.self.ID:
		if isCurrent && message.Kind == MessageAppendReply {
			g.follower.acknowledgedIndex = max(g.follower.acknowledgedIndex, message.Index)
		}
		g.send(to, *message)
	case isCurrent && message.Kind == MessageVoteReply:
		g.countVote(Candidate, g.self.ID)
	case isCurrent && g.role == Leader:
		g.leader.durableIndex = message.Index
		g.advanceCommit()
	}
}

func (g *Group) enterTerm(term uint64, cause Cause) {
	g.SaveHeldEntries()
	g.term, g.vote = term, 0
	g.host.AdvanceEpoch()
	g.saveVote()
	g.becomeFollower(cause)
}

// appendEntry adds an entry at the end of the log, in memory.
func (g *Group) appendEntry(entry Entry) {
	g.tail.append(entry)
	if entry.Kind == EntryMembership {
		g.membership = mustDecodeMembership(&entry)
	}
}

// truncateFrom removes the uncommitted entries from index on.
func (g *Group) truncateFrom(index uint64) {
	g.tail.truncateFrom(index, g.commit)
	g.savedIndex = min(g.savedIndex, index-1)
	g.membership = g.committedMembership
	uncommitted := g.GetUncommittedEntries()
	for i := range uncommitted {
		if uncommitted[i].Kind == EntryMembership {
			g.membership = mustDecodeMembership(&uncommitted[i])
		}
	}
}

func (g *Group) commitThrough(index uint64) {
	for g.commit < index {
		g.commit++
		entry := g.tail.getEntry(g.commit)
		nextOffset := g.machine.Apply(entry)
		switch entry.Kind {
		case EntryLeader:
			g.termStarts = append(g.termStarts, TermStart{Term: entry.Term, Index: entry.Index, Offset: nextOffset})
		case EntryMembership:
			g.committedMembership = mustDecodeMembership(entry)
		}
	}
}

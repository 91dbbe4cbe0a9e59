package raft

import (
	"pacelog/internal/delta"
	"pacelog/internal/wire"
)

// MessageKind is the type of a Message. The values are part of the peer protocol.
type MessageKind uint8

// The message kinds.
const (
	MessageAppend MessageKind = iota + 1
	MessageCheckpoint
	MessageHeartbeat
	MessageTimeoutNow // tells the target of a transfer to campaign
	MessageResign     // tells followers not to wait for a timeout
	MessageAppendReply
	MessageHeartbeatReply
	MessagePreVote
	MessagePreVoteReply
	MessageVote
	MessageVoteReply
	MessageQuiesce // a heartbeat that no others follow, from cluster version 5 on; see quiescence.go
)

func (k MessageKind) isFromLeader() bool { return k <= MessageResign || k == MessageQuiesce }

// IsElection reports whether the kind must not queue behind replicated data.
func (k MessageKind) IsElection() bool {
	return k == MessageTimeoutNow || k == MessageResign || k >= MessagePreVote && k <= MessageVoteReply
}

// Message is one message between two replicas of a group.
type Message struct {
	Kind     MessageKind
	From, To ReplicaID
	Term     uint64
	// Index and LogTerm name the entry before Entries, or a candidate's last entry. In an append reply,
	// Index is the durable match or the rejected index; in a heartbeat, the follower's known match.
	Index   uint64
	LogTerm uint64
	// Commit is the leader's commit index. In a rejection, it is where the follower's log may match.
	Commit uint64
	// Round numbers the heartbeats that confirm leadership for reads.
	Round      uint64
	Epoch      uint64 // of the replying node
	IsRejected bool
	IsMissing  bool // a rejection by a node that has no such replica yet
	IsTransfer bool // a vote request that the previous leader asked for
	Status     Status
	Cause      Cause
	Entries    []Entry
	Checkpoint *Checkpoint

	// IsUrgent asks the host to send the message like one of an election. It is not encoded.
	IsUrgent bool

	knownDictionary *delta.Dictionary // what earlier messages have given the receiver; not encoded
}

// Encode appends the message to w.
func (m *Message) Encode(w *wire.Writer) {
	w.PutByte(byte(m.Kind))
	w.PutUint(uint64(m.From))
	w.PutUint(uint64(m.To))
	w.PutUint(m.Term)
	w.PutUint(m.Index)
	w.PutUint(m.Commit)
	switch m.Kind {
	case MessageAppend:
		w.PutUint(m.LogTerm)
		encodeEntries(w, m.Entries, m.knownDictionary)
	case MessageCheckpoint:
		m.Checkpoint.encode(w)
	case MessageHeartbeat, MessageQuiesce:
		w.PutUint(m.Round)
	case MessageTimeoutNow, MessageResign:
		w.PutString(m.Cause.Reason)
		w.PutString(m.Cause.Detail)
	case MessageAppendReply:
		w.PutBool(m.IsRejected)
		w.PutBool(m.IsMissing)
		w.PutBool(m.Status.IsComplete)
	case MessageHeartbeatReply:
		w.PutUint(m.Round)
		w.PutUint(m.Epoch)
		w.PutBool(m.Status.IsComplete)
		w.PutInt(m.Status.CompactedThrough)
		w.PutInt(m.Status.LogStart)
	case MessagePreVote, MessageVote:
		w.PutUint(m.LogTerm)
		w.PutBool(m.IsTransfer)
	case MessagePreVoteReply, MessageVoteReply:
		w.PutBool(m.IsRejected)
	}
}

// Decode replaces m by the next message of r, reusing the memory of m.Entries.
func (m *Message) Decode(r *wire.Reader) {
	clear(m.Entries)
	*m = Message{
		Kind: MessageKind(r.GetByte()), From: ReplicaID(r.GetUint()), To: ReplicaID(r.GetUint()),
		Term: r.GetUint(), Index: r.GetUint(), Commit: r.GetUint(), Entries: m.Entries[:0],
	}
	switch m.Kind {
	case MessageAppend:
		m.LogTerm = r.GetUint()
		m.Entries = decodeEntries(r, m.Index, m.Entries)
	case MessageCheckpoint:
		m.Checkpoint = decodeCheckpoint(r)
	case MessageHeartbeat, MessageQuiesce:
		m.Round = r.GetUint()
	case MessageTimeoutNow, MessageResign:
		m.Cause = Cause{Reason: r.GetString(), Detail: r.GetString()}
	case MessageAppendReply:
		m.IsRejected, m.IsMissing, m.Status.IsComplete = r.GetBool(), r.GetBool(), r.GetBool()
	case MessageHeartbeatReply:
		m.Round, m.Epoch, m.Status = r.GetUint(), r.GetUint(), Status{IsComplete: r.GetBool(), CompactedThrough: r.GetInt(), LogStart: r.GetInt()}
	case MessagePreVote, MessageVote:
		m.LogTerm, m.IsTransfer = r.GetUint(), r.GetBool()
	case MessagePreVoteReply, MessageVoteReply:
		m.IsRejected = r.GetBool()
	default:
		r.Fail()
	}
}

// NewMissingReply answers an append for a replica that this node does not have yet. The leader then sends
// the checkpoint that creates it.
func (m *Message) NewMissingReply() *Message {
	return &Message{Kind: MessageAppendReply, From: m.To, To: m.From, Term: m.Term, Index: m.Index, IsRejected: true, IsMissing: true}
}

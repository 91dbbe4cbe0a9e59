package raft

import (
	"cmp"
	"fmt"
	"slices"

	"pacelog/internal/ids"
	"pacelog/internal/wire"
)

// ReplicaID identifies a replica within its group. IDs start at 1 and are never reused.
type ReplicaID uint64

// Member is one replica. A member that is neither IsVoter nor WasVoter is a learner.
type Member struct {
	ID          ReplicaID
	Node        ids.Node
	Incarnation ids.Incarnation
	IsVoter     bool
	WasVoter    bool // a voter of the outgoing side of a joint membership
}

// CanVote reports whether the member counts toward either side's quorum.
func (m Member) CanVote() bool { return m.IsVoter || m.WasVoter }

// Membership is an immutable set of members.
type Membership struct {
	Index   uint64 // of the entry that introduced it
	NextID  ReplicaID
	Members []Member // in ascending order of ID
	// AbandonedCount is how many members RemoveMember has removed since the last recovery, from cluster version 5 on.
	AbandonedCount uint64
}

// IsJoint reports whether decisions need a majority of the outgoing voters too.
func (m *Membership) IsJoint() bool {
	return slices.ContainsFunc(m.Members, func(member Member) bool { return member.WasVoter })
}

// FindMember returns the member with id.
func (m *Membership) FindMember(id ReplicaID) (Member, bool) {
	index, isFound := m.findMemberIndex(id)
	if !isFound {
		return Member{}, false
	}
	return m.Members[index], true
}

// findMemberIndex is a binary search, because every node is a member of the metadata group.
func (m *Membership) findMemberIndex(id ReplicaID) (index int, isFound bool) {
	return slices.BinarySearchFunc(m.Members, id, func(member Member, id ReplicaID) int {
		return cmp.Compare(member.ID, id)
	})
}

// HasRemoved reports whether a committed membership shows that the replica id has left for good.
func (m *Membership) HasRemoved(id ReplicaID) bool {
	_, isMember := m.FindMember(id)
	return id < m.NextID && !isMember
}

// HasQuorum reports whether the members that satisfy condition are a majority of each side.
func (m *Membership) HasQuorum(condition func(Member) bool) bool {
	return m.getQuorumValue(func(i int) uint64 {
		if condition(m.Members[i]) {
			return 1
		}
		return 0
	}) > 0
}

// getQuorumValue returns the highest value that a majority of each side has reached.
func (m *Membership) getQuorumValue(getValue func(memberIndex int) uint64) uint64 {
	var incomingBuffer, outgoingBuffer [8]uint64
	incoming, outgoing := incomingBuffer[:0], outgoingBuffer[:0]
	for i := range m.Members {
		if m.Members[i].IsVoter {
			incoming = append(incoming, getValue(i))
		}
		if m.Members[i].WasVoter {
			outgoing = append(outgoing, getValue(i))
		}
	}
	if len(outgoing) == 0 {
		return getMajorityValue(incoming)
	}
	return min(getMajorityValue(incoming), getMajorityValue(outgoing))
}

func getMajorityValue(values []uint64) uint64 {
	if len(values) == 0 {
		return 0
	}
	slices.Sort(values)
	return values[(len(values)-1)/2]
}

// The last byte of a member holds these flags. hasFieldsFlag, on the last member, announces a byte string of tagged fields.
const (
	wasVoterFlag = 1 << iota
	hasFieldsFlag
)

const abandonedCountTag = 1

// minMemberBytes is the size of the shortest encoding of a Member.
const minMemberBytes = 5

// Encode appends the membership to w.
func (m *Membership) Encode(w *wire.Writer) {
	w.PutUint(m.Index)
	w.PutUint(uint64(m.NextID))
	w.PutCount(len(m.Members))
	for _, member := range m.Members {
		member.encode(w)
	}
	if m.AbandonedCount > 0 {
		w.Buffer[len(w.Buffer)-1] |= hasFieldsFlag
		var fields wire.Writer
		fields.PutField(abandonedCountTag, func(field *wire.Writer) { field.PutUint(m.AbandonedCount) })
		w.PutBytes(fields.Buffer)
	}
}

func (m Member) encode(w *wire.Writer) {
	w.PutUint(uint64(m.ID))
	w.PutInt(int64(m.Node))
	w.PutUint(uint64(m.Incarnation))
	w.PutBool(m.IsVoter)
	w.PutBool(m.WasVoter)
}

func decodeMember(r *wire.Reader) (member Member, hasFields bool) {
	member = Member{ID: ReplicaID(r.GetUint()), Node: ids.Node(r.GetInt()), Incarnation: ids.Incarnation(r.GetUint()), IsVoter: r.GetBool()}
	flags := r.GetByte()
	member.WasVoter = flags&wasVoterFlag != 0
	return member, flags&hasFieldsFlag != 0
}

// DecodeMembership reads what Encode wrote.
func DecodeMembership(r *wire.Reader) *Membership {
	m := &Membership{Index: r.GetUint(), NextID: ReplicaID(r.GetUint())}
	count := r.GetCount()
	// Every node keeps the membership of every group, so Members has no spare capacity.
	m.Members = slices.Grow(m.Members, min(count, len(r.Buffer)/minMemberBytes))
	for ; count > 0 && r.Err == nil; count-- {
		member, hasFields := decodeMember(r)
		if m.Members = append(m.Members, member); hasFields {
			m.decodeFields(r)
		}
	}
	return m
}

func (m *Membership) decodeFields(r *wire.Reader) {
	fields := wire.Reader{Buffer: r.GetBytes()}
	for tag, field := range fields.GetFields() {
		if tag == abandonedCountTag {
			m.AbandonedCount = field.GetUint()
		} else {
			field.Fail()
		}
	}
	if fields.Err != nil {
		r.Fail()
	}
}

// mustDecodeMembership reads an entry that decodeEntries has checked or that this replica encoded.
func mustDecodeMembership(entry *Entry) *Membership {
	r := wire.Reader{Buffer: entry.Data}
	m := DecodeMembership(&r)
	if r.Err != nil {
		panic(fmt.Sprintf("raft: membership entry %d is malformed", entry.Index))
	}
	return m
}

package raft

import (
	"slices"
	"sort"

	"pacelog/internal/wire"
)

// TermStart is where a term begins in the committed log. A term without records has one too.
type TermStart struct {
	Term   uint64
	Index  uint64
	Offset int64
}

// Encode appends the term start to w.
func (s TermStart) Encode(w *wire.Writer) {
	w.PutUint(s.Term)
	w.PutUint(s.Index)
	w.PutInt(s.Offset)
}

// DecodeTermStart reads what Encode wrote.
func DecodeTermStart(r *wire.Reader) TermStart {
	return TermStart{Term: r.GetUint(), Index: r.GetUint(), Offset: r.GetInt()}
}

// TermStarts is ordered by index. Only terms that lie wholly below the log start are missing.
type TermStarts []TermStart

// GetTermAt returns the term of a committed index, or 0 if the index precedes the first known term.
func (t TermStarts) GetTermAt(index uint64) uint64 {
	if i := sort.Search(len(t), func(i int) bool { return t[i].Index > index }); i > 0 {
		return t[i-1].Term
	}
	return 0
}

// GetTermAtOffset returns the term in which offset was or will be written.
func (t TermStarts) GetTermAtOffset(offset int64) uint64 {
	if i := sort.Search(len(t), func(i int) bool { return t[i].Offset > offset }); i > 0 {
		return t[i-1].Term
	}
	return 0
}

// FindTermEnd returns the largest known term at or below term, and the offset at which it ends.
func (t TermStarts) FindTermEnd(term uint64, logEnd int64) (uint64, int64) {
	i := sort.Search(len(t), func(i int) bool { return t[i].Term > term })
	if i > 0 {
		term = t[i-1].Term
	}
	if i < len(t) {
		return term, t[i].Offset
	}
	return term, logEnd
}

// TrimTermStarts forgets the terms that end below logStart.
func (g *Group) TrimTermStarts(logStart int64) {
	for len(g.termStarts) > 1 && g.termStarts[1].Offset < logStart {
		g.termStarts = g.termStarts[1:]
	}
}

// GetMinDurableIndex returns the index through which every member durably holds the log. It requires the Leader role.
func (g *Group) GetMinDurableIndex() uint64 {
	index := g.leader.durableIndex
	for _, f := range g.leader.followers {
		if !f.isSelf {
			index = min(index, f.heldIndex) // matchIndex includes entries that bypassed the WAL
		}
	}
	return index
}

// Checkpoint is the replicated state at a committed index, without records.
type Checkpoint struct {
	Index      uint64
	TermStarts TermStarts
	Membership *Membership
	State      []byte
}

func (c *Checkpoint) encode(w *wire.Writer) {
	w.PutUint(c.Index)
	w.PutCount(len(c.TermStarts))
	for _, start := range c.TermStarts {
		start.Encode(w)
	}
	c.Membership.Encode(w)
	w.PutBytes(c.State)
}

func decodeCheckpoint(r *wire.Reader) *Checkpoint {
	c := &Checkpoint{Index: r.GetUint()}
	for count := r.GetCount(); count > 0 && r.Err == nil; count-- {
		c.TermStarts = append(c.TermStarts, DecodeTermStart(r))
	}
	c.Membership = DecodeMembership(r)
	c.State = r.GetBytes()
	return c
}

func (g *Group) buildCheckpoint() *Checkpoint {
	return &Checkpoint{Index: g.commit, TermStarts: g.termStarts, Membership: g.committedMembership, State: g.machine.EncodeState()}
}

// installCheckpoint advances the commit index to checkpoint.Index and reports whether that replaced the log.
func (g *Group) installCheckpoint(checkpoint *Checkpoint) (isReplaced bool, err error) {
	// Entries that match the leader's term boundaries are committed. Discarding them would destroy one of
	// the majority's copies.
	prefix := min(g.GetLastIndex(), checkpoint.Index)
	for prefix > g.commit && g.GetTermAt(prefix) != checkpoint.TermStarts.GetTermAt(prefix) {
		prefix--
	}
	g.commitThrough(prefix)
	if g.commit >= checkpoint.Index {
		return false, nil
	}
	install, err := g.machine.DecodeState(checkpoint.State)
	if err != nil {
		return false, err
	}
	g.resetToCheckpoint(checkpoint, install)
	return true, nil
}

func (g *Group) resetToCheckpoint(checkpoint *Checkpoint, installState func()) {
	installState() // first, so that the state machine still sees the commit index of its old state
	g.tail = tail{baseIndex: checkpoint.Index, baseTerm: checkpoint.TermStarts.GetTermAt(checkpoint.Index)}
	g.commit, g.savedCommit, g.savedIndex = checkpoint.Index, checkpoint.Index, checkpoint.Index
	g.termStarts = slices.Clone(checkpoint.TermStarts)
	g.membership, g.committedMembership = checkpoint.Membership, checkpoint.Membership
}

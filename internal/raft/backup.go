package raft

import "pacelog/internal/wire"

// EncodeSnapshot writes the term and the checkpoint at the commit index, for a backup.
func (g *Group) EncodeSnapshot(w *wire.Writer) {
	w.PutUint(g.term)
	g.buildCheckpoint().encode(w)
}

// DecodeSnapshot returns an initial voter of the group that continues a snapshot with other members. As after a recovery,
// its terms are above any that the original group can have reached.
func DecodeSnapshot(host Host, machine StateMachine, self Member, initialMembership Membership, r *wire.Reader) (*Group, error) {
	term, checkpoint := r.GetUint(), decodeCheckpoint(r)
	if r.Err != nil {
		return nil, r.Err
	}
	initialMembership.Index, checkpoint.Membership = checkpoint.Index, &initialMembership
	g, err := NewGroup(host, machine, self, checkpoint)
	if err == nil {
		g.SkipTermsAfterRecovery(term)
	}
	return g, err
}

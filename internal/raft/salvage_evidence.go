package raft

import (
	"slices"

	"pacelog/internal/wire"
)

// SalvageHooks connect a salvage to the state machine.
type SalvageHooks struct {
	HasRecords func(Entry) bool
	// NoteAssumedEntries precedes the application of entries that no WAL record proves committed.
	NoteAssumedEntries func([]Entry)
	// RevertEntries precedes the removal of the entries above lastIndex, applied ones included. Unless isReplaced,
	// they may belong to the log.
	RevertEntries func(lastIndex uint64, isReplaced bool)
}

// LeaderPrefix states that a log through Index is a prefix of the log of the leader of Term.
type LeaderPrefix struct{ Term, Index uint64 }

// FindMatchIndex returns the index through which two logs are proven equal.
func FindMatchIndex(prefixes, otherPrefixes []LeaderPrefix) (index uint64) {
	indexByTerm := map[uint64]uint64{}
	for _, prefix := range prefixes {
		indexByTerm[prefix.Term] = max(indexByTerm[prefix.Term], prefix.Index)
	}
	for _, other := range otherPrefixes {
		if other.Term != 0 { // 0 is an unknown term
			index = max(index, min(other.Index, indexByTerm[other.Term]))
		}
	}
	return index
}

// DiscardedTail is the last entry that a replica accepted in that entry's own term, before a lost election. If one of
// QuorumPeers did so too, a quorum has, and every later leader holds the entry.
type DiscardedTail struct {
	LeaderPrefix
	QuorumPeers []ReplicaID
}

// SalvageEvidence is what the intact WAL records prove about the entries that a salvage has skipped.
type SalvageEvidence struct {
	Prefixes       []LeaderPrefix  `json:",omitempty"`
	DiscardedTails []DiscardedTail `json:",omitempty"`
}

type salvageState struct {
	SalvageEvidence
	// A salvage applies entries in order to pass a gap, which raises Group.commit to assumedCommit.
	provenCommit, assumedCommit uint64
	accepted                    []LeaderPrefix // the last entry of each term that was saved in that term
	lostStarts                  TermStarts     // see GetLostTermStarts
	skippedWriteCount           uint64         // lost writes that may have held entries
}

// GetSalvageEvidence returns a copy of the evidence, which is empty unless entries were skipped.
func (g *Group) GetSalvageEvidence() SalvageEvidence {
	return SalvageEvidence{slices.Clone(g.salvage.Prefixes), slices.Clone(g.salvage.DiscardedTails)}
}

// GetProvenCommitIndex is GetCommitIndex without the entries that a salvage has only assumed to be committed.
func (g *Group) GetProvenCommitIndex() uint64 {
	if g.commit > g.salvage.assumedCommit {
		return g.commit
	}
	return g.salvage.provenCommit
}

func (g *Group) hasQuorumWith(peer ReplicaID) bool {
	return g.membership.HasQuorum(func(member Member) bool { return member.ID == g.self.ID || member.ID == peer })
}

// VoterAdditionWriteCount is the minimum number of WAL writes in which a sole voter adds a learner and promotes it.
const VoterAdditionWriteCount = 2

// isProvenSoleVoter reports whether no other replica can have voted when the salvaged entries were saved.
func (g *Group) isProvenSoleVoter() bool {
	count := g.salvage.skippedWriteCount
	return g.hasQuorumWith(g.self.ID) && (count == 0 || count < VoterAdditionWriteCount && len(g.membership.Members) == 1)
}

// AssumeCommitted applies the entries through index, and leaves GetProvenCommitIndex unchanged.
func (g *Group) AssumeCommitted(index uint64, hooks SalvageHooks) {
	entries := g.GetUncommittedEntries()[:max(index, g.commit)-g.commit]
	hooks.NoteAssumedEntries(entries)
	g.salvage.Prefixes = appendPrefixes(g.salvage.Prefixes, entries)
	g.salvage.provenCommit = g.GetProvenCommitIndex()
	g.commitThrough(index)
	g.salvage.assumedCommit = g.commit
}

func appendPrefixes(prefixes []LeaderPrefix, entries []Entry) []LeaderPrefix {
	for i := range entries {
		if i+1 == len(entries) || entries[i+1].Term != entries[i].Term {
			prefixes = append(prefixes, LeaderPrefix{entries[i].Term, entries[i].Index})
		}
	}
	return prefixes
}

// decodePreviousTerms reads what encodePreviousTerm wrote.
func decodePreviousTerms(r wire.Reader, previousIndex uint64) (prefixes []LeaderPrefix) {
	for endIndex := previousIndex + 1; len(r.Buffer) > 0 && endIndex > 0; {
		term, firstIndex := r.GetUint(), r.GetUint()
		if r.Err != nil {
			break
		}
		prefixes, endIndex = append(prefixes, LeaderPrefix{term, endIndex - 1}), min(endIndex, firstIndex)
	}
	return prefixes
}

// findConfirmedIndex returns the index through which the salvaged entries belong to a later log with prefixes.
func (g *Group) findConfirmedIndex(prefixes []LeaderPrefix) uint64 {
	own := appendPrefixes(slices.Clone(g.salvage.Prefixes), g.GetUncommittedEntries())
	return max(g.GetProvenCommitIndex(), FindMatchIndex(own, prefixes))
}

// revertEntries removes the entries above lastIndex, which is between GetProvenCommitIndex and GetCommitIndex.
// The next intact entry has nextTerm.
func (g *Group) revertEntries(lastIndex, nextTerm uint64, isReplaced bool, hooks SalvageHooks) {
	hooks.RevertEntries(lastIndex, isReplaced)
	s := &g.salvage
	s.Prefixes = appendPrefixes(s.Prefixes, g.GetUncommittedEntries())
	for i := range s.Prefixes {
		s.Prefixes[i].Index = min(s.Prefixes[i].Index, lastIndex)
	}
	g.DiscardUncommitted()
	isReverted := func(start TermStart) bool { return start.Index > lastIndex }
	g.termStarts, s.lostStarts = slices.DeleteFunc(g.termStarts, isReverted), slices.DeleteFunc(s.lostStarts, isReverted)
	g.skippedEntries = slices.DeleteFunc(g.skippedEntries, func(skipped SkippedEntries) bool { return skipped.FirstIndex > lastIndex })
	lastTerm := max(g.termStarts.GetTermAt(lastIndex), s.lostStarts.GetTermAt(lastIndex))
	if count := len(g.skippedEntries); count > 0 && g.skippedEntries[count-1].LastIndex >= lastIndex {
		g.skippedEntries[count-1].LastIndex, g.skippedEntries[count-1].NextTerm = lastIndex, nextTerm
	}
	if lastIndex < g.commit {
		g.tail, g.commit, s.assumedCommit = tail{baseIndex: lastIndex, baseTerm: lastTerm}, lastIndex, lastIndex
	}
}

// noteDiscardedTail precedes the removal of the entries that a lost election before nextTerm may have replaced.
func (g *Group) noteDiscardedTail(nextTerm uint64) {
	var peers []ReplicaID
	for _, member := range g.membership.Members {
		if member.ID != g.self.ID && g.hasQuorumWith(member.ID) {
			peers = append(peers, member.ID)
		}
	}
	for _, accepted := range g.salvage.accepted {
		if accepted.Index > g.GetProvenCommitIndex() && accepted.Term < nextTerm && GetGeneration(accepted.Term) == GetGeneration(nextTerm) {
			g.salvage.DiscardedTails = append(g.salvage.DiscardedTails, DiscardedTail{accepted, peers})
		}
	}
	g.salvage.accepted = nil
}

func (c *Checkpoint) listPrefixes() (prefixes []LeaderPrefix) {
	endIndex := c.Index + 1
	for _, start := range slices.Backward(c.TermStarts) {
		if start.Index < endIndex {
			prefixes, endIndex = append(prefixes, LeaderPrefix{start.Term, endIndex - 1}), start.Index
		}
	}
	return prefixes
}

// salvageCheckpoint is Replay for a checkpoint. The evidence about a log that it replaces is obsolete.
func (g *Group) salvageCheckpoint(r *wire.Reader, hooks SalvageHooks) error {
	checkpoint := decodeCheckpoint(r)
	if r.Err != nil {
		return r.Err
	}
	// installCheckpoint takes all applied entries for committed.
	if confirmedIndex := g.findConfirmedIndex(checkpoint.listPrefixes()); confirmedIndex < min(g.commit, checkpoint.Index) {
		g.revertEntries(confirmedIndex, checkpoint.TermStarts.GetTermAt(checkpoint.Index), true, hooks)
	}
	isReplaced, err := g.installCheckpoint(checkpoint)
	if isReplaced {
		g.salvage, g.skippedEntries = salvageState{}, nil
	}
	return err
}

// replaySalvaged is Replay for a record of entries with commitIndex.
func (g *Group) replaySalvaged(r *wire.Reader, commitIndex uint64) error {
	if err := g.Replay(r); err != nil {
		return err
	}
	g.salvage.provenCommit = min(g.commit, max(g.salvage.provenCommit, commitIndex))
	if term := g.GetLastTerm(); term >= g.term {
		g.salvage.accepted = append(slices.DeleteFunc(g.salvage.accepted, func(earlier LeaderPrefix) bool {
			return earlier.Term == term || earlier.Index <= commitIndex
		}), LeaderPrefix{term, g.GetLastIndex()})
	}
	return nil
}

// GetLostTermStarts returns the terms that have salvaged entries but no start, each with the highest index at which
// it can have started, and without an offset.
func (g *Group) GetLostTermStarts() TermStarts { return slices.Clone(g.salvage.lostStarts) }

// InsertTermStart adds a lost start to a replica that is being recovered, if its entries would otherwise count as
// those of an earlier term of the same generation.
func (g *Group) InsertTermStart(start TermStart) {
	index := slices.IndexFunc(g.termStarts, func(next TermStart) bool { return next.Index > start.Index })
	if index < 0 {
		index = len(g.termStarts)
	} else {
		start.Offset = min(start.Offset, g.termStarts[index].Offset)
	}
	if previous := g.termStarts.GetTermAt(start.Index); previous != 0 && previous < start.Term && GetGeneration(previous) == GetGeneration(start.Term) {
		g.termStarts = slices.Insert(g.termStarts, index, start)
	}
}

package raft

import (
	"sort"

	"pacelog/internal/ids"
	"pacelog/internal/wire"
)

// generationLength is added to the replica IDs and the term of a recovered group, which puts them above
// anything that the lost majority can have issued. Terms stay Kafka leader epochs for 32,767 generations.
const generationLength = 1 << 16

// abandonedIDCount replica IDs are skipped by RemoveMember before cluster version 5, which has Membership.AbandonedCount.
const abandonedIDCount = 1 << 8

// MayHaveAbandonedSince reports whether RemoveMember may have run between earlier and m in one generation. That tells
// the removed replica that the group may have given up records which it holds.
func (m *Membership) MayHaveAbandonedSince(earlier *Membership) bool {
	isSameGeneration := earlier.NextID <= m.NextID && m.NextID < earlier.NextID+generationLength
	return isSameGeneration && (m.AbandonedCount > earlier.AbandonedCount || m.NextID >= earlier.NextID+abandonedIDCount)
}

// GetGeneration returns a number that grows with each recovery of the group that has reached term.
func GetGeneration(term uint64) uint64 { return term / generationLength }

// GetFirstTerm returns the lowest term of generation.
func GetFirstTerm(generation uint64) uint64 { return generation * generationLength }

// GetRecoveredTerm returns the first term of a group that is recovered after knownTerm.
func GetRecoveredTerm(knownTerm uint64) uint64 { return knownTerm + generationLength }

// IsRecoveredSince reports whether m descends from a recovery that earlier does not.
func (m *Membership) IsRecoveredSince(earlier *Membership) bool {
	return GetGeneration(uint64(m.NextID)) > GetGeneration(uint64(earlier.NextID)) || m.MayHaveAbandonedSince(earlier)
}

// DiscardUncommitted removes the entries above the commit index, from a replica that is being recovered.
func (g *Group) DiscardUncommitted() { g.truncateFrom(g.commit + 1) }

// CommitAll commits every entry of a replica that is being recovered.
func (g *Group) CommitAll() { g.commitThrough(g.GetLastIndex()) }

// AppendEntries continues the log of a replica that is being recovered, in memory.
func (g *Group) AppendEntries(entries ...Entry) {
	for _, entry := range entries {
		g.appendEntry(entry)
	}
}

// SkipTo moves the end of the committed log of a replica that is being recovered to index, without entries.
// start, unless zero, begins a term whose leader's entry is among the skipped ones.
func (g *Group) SkipTo(index uint64, start TermStart) {
	if start.Term != 0 {
		g.termStarts = append(g.termStarts, start)
	}
	lastTerm := max(g.GetLastTerm(), start.Term)
	g.tail, g.commit, g.term = tail{baseIndex: index, baseTerm: lastTerm}, index, max(g.term, lastTerm)
}

// InstallCheckpoint moves a replica that is being recovered to checkpoint, in memory.
func (g *Group) InstallCheckpoint(checkpoint *Checkpoint) error {
	_, err := g.installCheckpoint(checkpoint)
	return err
}

// RaiseTerm tells a replica that is being recovered of a term that it had reached.
func (g *Group) RaiseTerm(term uint64) { g.term = max(g.term, term) }

// maxPreviousTermCount bounds what encodePreviousTerm adds to a record.
const maxPreviousTermCount = 16

// encodePreviousTerm writes the term at previousIndex, which precedes a leader's entry, and that term's first index.
// The same follows for the terms before it.
func (g *Group) encodePreviousTerm(w *wire.Writer, previousIndex uint64) {
	for range maxPreviousTermCount {
		term := g.GetTermAt(previousIndex)
		firstIndex := uint64(sort.Search(int(previousIndex), func(index int) bool { return g.GetTermAt(uint64(index)) >= term }))
		w.PutUint(term)
		w.PutUint(firstIndex)
		if firstIndex == 0 || g.GetTermAt(firstIndex-1) == 0 {
			return
		}
		previousIndex = firstIndex - 1
	}
}

// PlanRecovery returns the checkpoint from which a new replica on node becomes the group's only voter. It
// treats every entry of g as committed, so g must be discarded. knownTerm is the highest term that anyone has
// seen, which is above g's if g predates an earlier recovery.
func (g *Group) PlanRecovery(node ids.Node, incarnation ids.Incarnation, knownTerm uint64) (Member, *Checkpoint) {
	g.CommitAll()
	id := max(g.membership.NextID, ReplicaID(knownTerm)) + generationLength
	self := Member{ID: id, Node: node, Incarnation: incarnation, IsVoter: true}
	checkpoint := g.buildCheckpoint()
	checkpoint.Membership = &Membership{Index: g.commit, NextID: id + 1, Members: []Member{self}}
	return self, checkpoint
}

// SkipTermsAfterRecovery moves a recovered replica past knownTerm and the terms of its lost majority.
func (g *Group) SkipTermsAfterRecovery(knownTerm uint64) { g.term = GetRecoveredTerm(knownTerm) }

// ContradictsCommitted reports whether a current leader's message has another term at an index that this replica
// has committed. Step would take those entries for equal.
func (g *Group) ContradictsCommitted(message *Message) bool {
	isDifferent := func(index, term uint64) bool {
		own := g.GetTermAt(index)
		return index <= g.commit && own != term && own != 0 && term != 0 // a trimmed term is 0
	}
	switch {
	case message.Term < g.term:
	case message.Kind == MessageCheckpoint:
		index := min(g.commit, message.Checkpoint.Index)
		return isDifferent(index, message.Checkpoint.TermStarts.GetTermAt(index))
	case message.Kind == MessageAppend && message.Index <= g.commit:
		// Logs that agree at an index agree before it.
		if count := min(uint64(len(message.Entries)), g.commit-message.Index); count > 0 {
			return isDifferent(message.Index+count, message.Entries[count-1].Term)
		}
		return isDifferent(message.Index, message.LogTerm)
	}
	return false
}

package raft

import (
	"math"
	"slices"
	"sort"
	"time"

	"pacelog/internal/ids"
	"pacelog/internal/wire"
)

// generationLength is added to the replica IDs and the term of a recovered group, which puts them above
// anything that the lost majority can have issued. Terms stay Kafka leader epochs for 32,767 generations.
const generationLength = 1 << 16

// abandonedIDCount replica IDs are skipped by RemoveMember. Every later membership thereby tells the removed replica, at
// any cluster version, that the group may have given up records which it holds.
const abandonedIDCount = 1 << 8

// MayHaveAbandoned reports whether RemoveMember may have run between two values of Membership.NextID in one generation.
func MayHaveAbandoned(earlierID, laterID ReplicaID) bool {
	return earlierID+abandonedIDCount <= laterID && laterID < earlierID+generationLength
}

// GetGeneration returns a number that grows with each recovery of the group that has reached term.
func GetGeneration(term uint64) uint64 { return term / generationLength }

// GetFirstTerm returns the lowest term of generation.
func GetFirstTerm(generation uint64) uint64 { return generation * generationLength }

// GetRecoveredTerm returns the first term of a group that is recovered after knownTerm.
func GetRecoveredTerm(knownTerm uint64) uint64 { return knownTerm + generationLength }

// clockTermInterval is the time per term of GetClockTerm. It is longer than elections take on average.
const clockTermInterval = 2 * time.Second

// maxClockTerm leaves half of the terms from which a group can be recovered. A correct clock reaches it in 2043.
const maxClockTerm = math.MaxInt32 / 4

var clockTermOrigin = time.Date(2026, time.January, 1, 0, 0, 0, 0, time.UTC)

// GetClockTerm returns the lowest known term of a recovery at wallTime. Of two recoveries that know nothing of each
// other, the later one thereby gets the higher term and replica IDs. The result is in the first half of a generation,
// so that elections do not reach the next one. It is 0 if wallTime is out of range.
func GetClockTerm(wallTime time.Time) uint64 {
	const usedLength = generationLength / 2
	intervalCount := uint64(max(0, wallTime.Sub(clockTermOrigin)/clockTermInterval))
	if term := GetFirstTerm(intervalCount/usedLength) + intervalCount%usedLength; term <= maxClockTerm {
		return term
	}
	return 0
}

// IsRecoveredSince reports whether m descends from a recovery that earlier does not. Two recoveries of one log can
// reach the same generation, but they share no member.
func (m *Membership) IsRecoveredSince(earlier *Membership) bool {
	generation := GetGeneration(uint64(m.NextID))
	sharesMember := slices.ContainsFunc(m.Members, func(member Member) bool {
		other, isFound := earlier.FindMember(member.ID)
		return isFound && other.Node == member.Node
	})
	return generation > GetGeneration(uint64(earlier.NextID)) || generation > 0 && !sharesMember ||
		MayHaveAbandoned(earlier.NextID, m.NextID)
}

// DiscardUncommitted removes the entries above the commit index, from a replica that is being recovered.
func (g *Group) DiscardUncommitted() { g.truncateFrom(g.commit + 1) }

// CommitAll commits every entry of a replica that is being recovered.
func (g *Group) CommitAll() { g.commitThrough(g.GetLastIndex()) }

// CommitStoredEntries commits the entries of a salvaged replica through index. Its segments prove that commit.
func (g *Group) CommitStoredEntries(index uint64) { g.commitThrough(index) }

// NoteLostWrite precedes the first SalvageRecord after a damaged WAL write, which may have replaced the uncommitted entries.
func (g *Group) NoteLostWrite() {
	if !g.hasUnverifiedEntries {
		g.hasUnverifiedEntries, g.generationBeforeLoss, g.lostWriteCount = true, GetGeneration(g.term), 0
	}
	g.lostWriteCount++
}

// electionAssumption is that a term of which a salvaged WAL has no entry had no leader.
type electionAssumption struct {
	isEnabled             bool
	terms, confirmedTerms []uint64
}

// AssumeNoLostElection keeps the uncommitted entries before a lost write if the next leader's entry continues them,
// even if terms lie between. The caller checks the result against GetAssumedTerms.
func (g *Group) AssumeNoLostElection() { g.assumption.isEnabled = true }

// GetAssumedTerms returns the terms whose preceding entries were kept only by AssumeNoLostElection.
func (g *Group) GetAssumedTerms() []uint64 { return g.assumption.terms }

// IsTermConfirmed reports whether the WAL record of the start of term names the terms of the entries that were kept before it.
func (g *Group) IsTermConfirmed(term uint64) bool {
	return slices.Contains(g.assumption.confirmedTerms, term)
}

// SalvageRecord is Replay for a WAL that may have lost earlier records. Entries that do not continue the log are
// ignored unless canSkip, which commits the log and moves its end to them. The replica is then fit only for a recovery.
func (g *Group) SalvageRecord(r *wire.Reader, canSkip bool, hooks SalvageHooks) (hasSkipped bool, err error) {
	header := *r
	if kind := header.GetByte(); kind == recordCheckpoint {
		r.GetByte()
		return false, g.salvageCheckpoint(r, hooks)
	} else if kind != recordEntries {
		return false, g.Replay(r)
	}
	commitIndex, previousIndex := header.GetUint(), header.GetUint()
	entries := decodeEntries(&header, previousIndex, nil)
	if trial := g.dictionaries; len(trial.expandEntries(entries, math.MaxInt)) < len(entries) {
		g.NoteLostWrite() // every copy of the dictionary is lost
		return false, header.Err
	}
	if len(entries) == 0 && g.hasUnverifiedEntries {
		return false, header.Err // a commit index alone names no term
	}
	if !canSkip && len(entries) > 0 {
		if GetGeneration(entries[0].Term) > GetGeneration(g.term) {
			g.term = entries[0].Term // shows that the log predates a recovery
		}
		if g.IsSuccessorRecord(*r) {
			return false, header.Err
		}
	}
	previousTerms := decodePreviousTerms(header, previousIndex)
	// The entries that were applied to pass an earlier gap can be replaced too.
	provenIndex := g.GetProvenCommitIndex()
	if len(entries) > 0 && provenIndex <= previousIndex && provenIndex <= g.salvage.assumedCommit && canSkip {
		keptIndex := previousIndex
		if g.hasUnverifiedEntries && len(previousTerms) > 0 {
			keptIndex = g.findConfirmedIndex(previousTerms)
		}
		if keptIndex <= g.commit && keptIndex < g.GetLastIndex() {
			g.revertEntries(keptIndex, entries[0].Term, true, hooks)
			if !g.hasUnverifiedEntries { // the term at previousIndex may be unknown, but no election is lost
				return false, g.replaySalvaged(r, commitIndex)
			}
		}
	}
	isElectionLost := len(entries) > 0 && g.mayLackElection(&entries[0])
	if g.hasUnverifiedEntries && entries[0].Kind == EntryLeader {
		if isElectionLost && g.assumption.isEnabled && previousIndex <= g.GetLastIndex() {
			isElectionLost, g.assumption.terms = false, append(g.assumption.terms, entries[0].Term)
		}
		// Without canSkip, a removal also loses all later entries. Only replaced records are worth that.
		if replaced := g.listReplacedEntries(header, previousIndex); len(replaced) > 0 && (canSkip || slices.ContainsFunc(replaced, hooks.HasRecords)) {
			g.truncateFrom(replaced[0].Index)
		}
		if g.findConfirmedIndex(previousTerms) >= min(previousIndex, g.GetLastIndex()) {
			isElectionLost, g.assumption.confirmedTerms = false, append(g.assumption.confirmedTerms, entries[0].Term)
		}
	}
	if g.commit <= previousIndex && previousIndex <= g.GetLastIndex() && !isElectionLost {
		g.hasUnverifiedEntries = false
		return false, g.replaySalvaged(r, commitIndex)
	}
	if !canSkip || len(entries) == 0 {
		return false, header.Err
	}
	next := &entries[0]
	// The leader of a lost election may have replaced the uncommitted entries, unless no other replica can lead.
	if isElectionLost && !g.isProvenSoleVoter() {
		keptIndex := max(g.GetProvenCommitIndex(), min(g.findConfirmedIndex(previousTerms), g.GetLastIndex()))
		g.noteDiscardedTail(next.Term)
		g.AssumeCommitted(keptIndex, hooks)
		g.revertEntries(keptIndex, next.Term, false, hooks)
	}
	g.AssumeCommitted(min(previousIndex, g.GetLastIndex()), hooks)
	g.DiscardUncommitted()
	if isElectionLost && next.Kind != EntryLeader && previousIndex > g.commit {
		g.salvage.lostStarts = append(g.salvage.lostStarts, TermStart{Term: next.Term, Index: previousIndex})
	}
	g.salvage.skippedWriteCount += min(g.lostWriteCount, previousIndex-min(previousIndex, g.commit))
	g.noteSkippedEntries(SkippedEntries{g.commit + 1, previousIndex, next.Term})
	g.salvage.Prefixes, g.salvage.assumedCommit = append(g.salvage.Prefixes, previousTerms...), previousIndex
	g.tail, g.commit, g.hasUnverifiedEntries = tail{baseIndex: previousIndex, baseTerm: next.Term}, previousIndex, false
	return true, g.replaySalvaged(r, commitIndex)
}

// SkippedEntries is a range of indexes in which SalvageRecord has skipped entries, so GetTermStarts may lack starts.
type SkippedEntries struct {
	FirstIndex, LastIndex uint64
	NextTerm              uint64 // of the entry after LastIndex
}

// GetSkippedEntries returns one range per NextTerm.
func (g *Group) GetSkippedEntries() []SkippedEntries { return slices.Clone(g.skippedEntries) }

func (g *Group) noteSkippedEntries(skipped SkippedEntries) {
	if count := len(g.skippedEntries); count > 0 && g.skippedEntries[count-1].NextTerm == skipped.NextTerm {
		g.skippedEntries[count-1].LastIndex = skipped.LastIndex
	} else {
		g.skippedEntries = append(g.skippedEntries, skipped)
	}
}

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

// listReplacedEntries returns the uncommitted entries from the first that contradicts what encodePreviousTerm wrote.
// Release 0.3.0 wrote nothing.
func (g *Group) listReplacedEntries(r wire.Reader, previousIndex uint64) (replaced []Entry) {
	for endIndex := previousIndex + 1; len(r.Buffer) > 0 && r.Err == nil; {
		term, firstIndex := r.GetUint(), r.GetUint()
		for index := max(firstIndex, g.commit+1); r.Err == nil && index < endIndex && index <= g.GetLastIndex(); index++ {
			if g.GetTermAt(index) != term {
				replaced = g.tail.getFrom(index)
				break
			}
		}
		endIndex = firstIndex
	}
	return replaced
}

// mayLackElection reports whether another term may have begun between this log and next.
func (g *Group) mayLackElection(next *Entry) bool {
	index := min(next.Index-1, g.GetLastIndex())
	if next.Kind == EntryLeader {
		return g.hasUnverifiedEntries && index > g.commit && next.Term > g.GetTermAt(index)+1
	}
	return next.Term != g.GetTermAt(index)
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
func (g *Group) SkipTermsAfterRecovery(knownTerm uint64) { g.term = knownTerm + generationLength }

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

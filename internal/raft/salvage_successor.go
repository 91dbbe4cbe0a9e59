package raft

import (
	"slices"

	"pacelog/internal/wire"
)

// A replica never leaves its generation. A WAL record of a later one therefore belongs to a successor whose base is lost.
// The recovery between the two may have reused the offsets even of committed entries. Equal terms do not exclude that,
// because its source may have skipped those entries.

// IsSuccessorRecord reports whether record belongs to a later replica that may have another log than this salvaged one.
func (g *Group) IsSuccessorRecord(record wire.Reader) bool {
	return g.isSuccessorRecord(record, g.hasSuccessor)
}

// MayPrecedeSuccessor reports whether a successor exists of which record is no proof, so that it may start in a later lost write.
func (g *Group) MayPrecedeSuccessor(record wire.Reader) bool {
	return g.hasSuccessor && !g.isSuccessorRecord(record, false)
}

func (g *Group) isSuccessorRecord(record wire.Reader, hasSuccessor bool) bool {
	if !g.hasUnverifiedEntries || g.self.ID == 0 && g.GetLastIndex() == 0 {
		return false
	}
	var term uint64
	switch record.GetByte() {
	case recordCheckpoint:
		if checkpoint := decodeCheckpoint(&record); record.Err == nil {
			if term = checkpoint.TermStarts.GetTermAt(checkpoint.Index); hasSuccessor && g.mayStartSuccessor(term, checkpoint.listPrefixes()) {
				return true
			}
		}
	case recordEntries:
		_, previousIndex := record.GetUint(), record.GetUint()
		entries := decodeEntries(&record, previousIndex, nil)
		previousTerms := decodePreviousTerms(record, previousIndex)
		if len(entries) > 0 && (g.omitsCommittedTerm(entries[0].Term, previousTerms) || hasSuccessor && g.mayStartSuccessor(entries[0].Term, previousTerms)) {
			return true
		}
		if len(entries) > 0 && !g.isOwnRecoveryEntry(&entries[0], previousTerms) {
			term = entries[0].Term
		}
	}
	return GetGeneration(term) > max(g.generationBeforeLoss, GetGeneration(g.GetLastTerm()))
}

// NoteSuccessor tells a salvaged replica that a later one has replaced it, so a lost write may hold that one's base.
func (g *Group) NoteSuccessor() { g.hasSuccessor = true }

// mayStartSuccessor reports whether nextTerm follows a recovery without previousTerms that link it to this log.
func (g *Group) mayStartSuccessor(nextTerm uint64, previousTerms []LeaderPrefix) bool {
	lastTerm, committedTerm := g.GetLastTerm(), g.getCommittedTerm()
	return GetGeneration(nextTerm) > 0 && nextTerm != lastTerm && !slices.ContainsFunc(previousTerms, func(previous LeaderPrefix) bool {
		return previous.Term != 0 && (previous.Term == lastTerm || previous.Term == committedTerm)
	})
}

// getCommittedTerm returns the last term of which this salvaged log has a provably committed entry, or 0.
func (g *Group) getCommittedTerm() uint64 {
	index := g.GetProvenCommitIndex()
	if index == 0 {
		return 0
	}
	// The entry after a lost start has its term.
	return max(g.termStarts.GetTermAt(index), g.salvage.lostStarts.GetTermAt(index-1))
}

// omitsCommittedTerm reports whether the previousTerms of an entry of nextTerm skip the term of this log's proven commit.
// No later leader lacks that term, so the entry follows an independent recovery that has reached the same generation.
func (g *Group) omitsCommittedTerm(nextTerm uint64, previousTerms []LeaderPrefix) bool {
	committedTerm := g.getCommittedTerm()
	generation := GetGeneration(committedTerm)
	if generation == 0 || generation != GetGeneration(nextTerm) || nextTerm <= committedTerm {
		return false
	}
	index := slices.IndexFunc(previousTerms, func(previous LeaderPrefix) bool { return previous.Term <= committedTerm })
	return index >= 0 && previousTerms[index].Term != committedTerm && previousTerms[index].Term != 0 // 0 is a trimmed term
}

// isOwnRecoveryEntry reports whether entry, of a later generation, directly follows this log. Only the source of a recovery
// saves that entry; all other replicas start after it. Release 0.3.0 wrote no previousTerms.
func (g *Group) isOwnRecoveryEntry(entry *Entry, previousTerms []LeaderPrefix) bool {
	return entry.Kind == EntryLeader && entry.Index == g.GetLastIndex()+1 && (len(previousTerms) == 0 || previousTerms[0].Term == g.GetLastTerm())
}

// IsCheckpointRecord reports whether record holds a checkpoint.
func IsCheckpointRecord(record wire.Reader) bool { return record.GetByte() == recordCheckpoint }

// RevertAssumedEntries removes the entries above GetProvenCommitIndex, because the segments continue with nextTerm.
func (g *Group) RevertAssumedEntries(nextTerm uint64, hooks SalvageHooks) {
	g.revertEntries(g.GetProvenCommitIndex(), nextTerm, true, hooks)
}

// SkipToStoredTerm raises the last term of a salvaged log to storedTerm, of which only the segments have batches. They are
// committed, so the copy outranks every log that ends in an earlier term. A later generation also takes one skipped index.
func (g *Group) SkipToStoredTerm(storedTerm, currentTerm uint64) {
	if g.DiscardUncommitted(); GetGeneration(storedTerm) > GetGeneration(g.GetLastTerm()) {
		g.commit++
		g.noteSkippedEntries(SkippedEntries{g.commit, g.commit, storedTerm})
	}
	g.tail, g.term = tail{baseIndex: g.commit, baseTerm: storedTerm}, max(storedTerm, currentTerm)
}

// InsertGenerationStart adds the start of a generation that the salvage has skipped at offset, to a replica that is being
// recovered. Its entries would otherwise count as those of the abandoned generation.
func (g *Group) InsertGenerationStart(offset int64) {
	for _, skipped := range g.skippedEntries {
		start := TermStart{GetFirstTerm(GetGeneration(skipped.NextTerm)), skipped.FirstIndex, offset}
		if previous := g.termStarts.GetTermAt(start.Index); previous == 0 || previous >= start.Term {
			continue
		}
		if slices.Contains(g.salvage.lostStarts, TermStart{Term: skipped.NextTerm, Index: start.Index}) {
			start.Term = skipped.NextTerm
		}
		index := g.termStarts.countThrough(start.Index)
		start.Offset = max(offset, g.termStarts[index-1].Offset)
		g.termStarts = slices.Insert(g.termStarts, index, start)
	}
}

func (t TermStarts) countThrough(index uint64) (count int) {
	for count < len(t) && t[count].Index <= index {
		count++
	}
	return count
}

package replica

import (
	"slices"

	"pacelog/internal/raft"
)

// An entry of another copy belongs to a log only with one of three proofs:
//   - A WAL record or a segment of that copy shows it as committed. What a salvage has applied does not count.
//   - Both logs are prefixes of the log of one leader through its index.
//   - Both copies accepted it in its own term, and they are a quorum, so every later leader holds it.
//
// Each holds only within a generation. An entry of an earlier one must also lie below the known start offset of the next.
// The absence of a fork is no proof, because a salvage may have skipped the start of a term.

// LogPosition is the offset after the entries through Index.
type LogPosition struct {
	Index     uint64
	EndOffset int64
}

// maxBatchEndCount bounds History.BatchEnds. Later batches are shared only up to the end of a term or of the log.
const maxBatchEndCount = 4096

// LimitCommitOffset returns the proven part of the commitOffset that the copy reports.
func (h *History) LimitCommitOffset(commitOffset int64) int64 {
	if h.ProvenCommit != nil {
		return min(commitOffset, h.ProvenCommit.EndOffset)
	}
	return commitOffset
}

// findProvenTerm returns the term of the entry at index, or 0 if it is unknown.
func (h *History) findProvenTerm(index uint64) uint64 {
	start, _ := h.findTermAt(index)
	term := start.Term
	for _, skipped := range h.Skipped {
		if skipped.LastIndex < index {
			term = max(term, skipped.NextTerm)
		} else if skipped.FirstIndex <= index && skipped.NextTerm != term {
			if next, _ := h.findTermAt(skipped.LastIndex + 1); next.Term != term+1 {
				return 0
			}
		}
	}
	return term
}

func (h *History) listPrefixes() []raft.LeaderPrefix {
	prefixes := slices.Clone(h.Prefixes)
	addPrefix := func(index uint64) {
		prefixes = append(prefixes, raft.LeaderPrefix{Term: h.findProvenTerm(index), Index: index})
	}
	for _, term := range h.Terms {
		addPrefix(max(term.Index, 1) - 1)
	}
	for _, skipped := range h.Skipped {
		addPrefix(min(skipped.FirstIndex-1, skipped.LastIndex))
	}
	addPrefix(h.LastIndex)
	return prefixes
}

// findMatchEnd returns the offset below which the terms of the two logs prove that they have the same entries.
func (h *History) findMatchEnd(other *History) (end int64) {
	prefixes := h.listPrefixes()
	// To vote for a leader without an entry, and then to receive that entry from another leader, takes two terms.
	if other.CurrentTerm <= other.findProvenTerm(other.LastIndex)+1 {
		for _, discarded := range h.DiscardedTails {
			if slices.Contains(discarded.QuorumPeers, other.Replica) {
				prefixes = append(prefixes, discarded.LeaderPrefix)
			}
		}
	}
	matchIndex := raft.FindMatchIndex(prefixes, other.listPrefixes())
	if matchIndex >= other.LastIndex {
		return other.EndOffset
	}
	if len(h.Skipped) == 0 && len(h.Terms) > 0 && other.LastIndex < h.Terms[0].Index {
		return min(other.EndOffset, h.Terms[0].Offset) // below the log start, where terms are trimmed
	}
	for _, term := range slices.Concat(h.Terms, other.Terms) {
		// The offset of a recovery's term can include records without entries.
		if term.Index <= matchIndex+1 && raft.GetGeneration(term.Term) <= other.getGeneration() {
			end = max(end, term.Offset)
		}
	}
	return min(other.EndOffset, max(end, findEndOffset(other.BatchEnds, matchIndex)))
}

// hasConflictingElection reports whether a term number stands for different elections in the two logs.
func (h *History) hasConflictingElection(other *History) bool {
	return slices.ContainsFunc(h.Terms, func(a Term) bool {
		return slices.ContainsFunc(other.Terms, func(b Term) bool {
			b.Offset = a.Offset
			return a.Term == b.Term && (a.Index != b.Index || a.ElectionTime != 0 && b.ElectionTime != 0 && a != b)
		})
	})
}

// findEndOffset returns the offset of the last of positions at or below index, or 0.
func findEndOffset(positions []LogPosition, index uint64) int64 {
	for _, position := range slices.Backward(positions) {
		if position.Index <= index {
			return position.EndOffset
		}
	}
	return 0
}

func appendBatchEnds(positions []LogPosition, entries []raft.Entry) []LogPosition {
	for i := range entries {
		if data := GetBatch(&entries[i]); data != nil {
			positions = append(positions, LogPosition{entries[i].Index, data.GetNextOffset()})
		}
	}
	return positions
}

// addEvidence sets the fields of history that only a recovery compares.
func (r *Replica) addEvidence(history *History) {
	history.Skipped, history.SalvageEvidence = r.consensus.GetSkippedEntries(), r.consensus.GetSalvageEvidence()
	history.Replica, history.CurrentTerm = r.GetSelf().ID, r.GetTerm()
	commitIndex := r.consensus.GetProvenCommitIndex()
	positions := append(slices.Clone(r.salvage.assumedEnds), LogPosition{r.GetCommitIndex(), r.state.NextOffset})
	if commitIndex < r.GetCommitIndex() {
		commitOffset := findEndOffset(positions, commitIndex)
		if written := r.localCoverage.coverage.Written; len(written) > 0 {
			commitOffset = max(commitOffset, written[len(written)-1].End)
		}
		history.ProvenCommit = &LogPosition{commitIndex, commitOffset}
	}
	history.BatchEnds = []LogPosition{{commitIndex, findEndOffset(positions, commitIndex)}}
	for _, position := range appendBatchEnds(positions, r.GetUncommittedEntries()) {
		if position.Index > commitIndex && len(history.BatchEnds) < maxBatchEndCount {
			history.BatchEnds = append(history.BatchEnds, position)
		}
	}
	history.DiscardedRanges = slices.Clone(r.salvage.discardedRanges)
}

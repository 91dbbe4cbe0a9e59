package replica

import (
	"math"
	"slices"

	"pacelog/internal/ids"
	"pacelog/internal/raft"
	"pacelog/internal/storage/segment"
	"pacelog/internal/wire"
)

// Term is a term of a log. A disk that was rolled back can vote twice in one term, so the election is part of
// its identity.
type Term struct {
	raft.TermStart
	Leader       ids.Node
	ElectionTime int64 // 0 if the election is no longer known
}

// History identifies a log without its records.
type History struct {
	Terms     []Term // ordered by index; early ones may be missing
	LastIndex uint64
	EndOffset int64

	// Only GetWholeHistory sets the other fields. Encode and older releases omit them.
	Replica     raft.ReplicaID `json:",omitempty"`
	CurrentTerm uint64         `json:",omitempty"`
	// BatchEnds locates the proven commit index and the batches above it.
	BatchEnds []LogPosition `json:",omitempty"`
	// ProvenCommit is nil unless a salvage has applied entries above it, which the copy then reports as committed.
	ProvenCommit *LogPosition          `json:",omitempty"`
	Skipped      []raft.SkippedEntries `json:",omitempty"`
	raft.SalvageEvidence
	// DiscardedRanges are intact in the WAL, but the leader of a lost election may have replaced them.
	DiscardedRanges []segment.Range `json:",omitempty"`
}

func (r *Replica) getHistory(starts raft.TermStarts) History {
	history := History{LastIndex: r.consensus.GetCommitIndex(), EndOffset: r.state.NextOffset}
	for _, start := range starts {
		term := Term{TermStart: start}
		for _, change := range r.state.LeaderChanges {
			if change.Term == start.Term {
				term.Leader, term.ElectionTime = change.Node, change.Time
			}
		}
		history.Terms = append(history.Terms, term)
	}
	return history
}

// GetRecentHistory describes the last few terms of the committed log.
func (r *Replica) GetRecentHistory() History {
	starts := r.consensus.GetTermStarts()
	return r.getHistory(starts[max(0, len(starts)-leaderHistoryLength):])
}

// GetWholeHistory describes the log with its uncommitted entries.
func (r *Replica) GetWholeHistory() History {
	history := r.getHistory(r.consensus.GetTermStarts())
	r.addEvidence(&history)
	for _, entry := range r.consensus.GetUncommittedEntries() {
		history.LastIndex = entry.Index
		if data := GetBatch(&entry); data != nil {
			history.EndOffset = data.GetNextOffset()
		} else if entry.Kind == raft.EntryLeader {
			var state State
			state.applyLeaderChange(&entry)
			start := raft.TermStart{Term: entry.Term, Index: entry.Index, Offset: history.EndOffset}
			history.Terms = append(history.Terms, Term{start, state.LeaderChanges[0].Node, entry.Time})
		}
	}
	// A start with the offset from before skipped entries would appear as a fork at that offset.
	for i, term := range history.Terms {
		history.Terms[i].Offset = max(term.Offset, r.salvage.startOffsets[term.Term])
	}
	return history
}

func (h *History) findTermAt(index uint64) (Term, bool) {
	for _, term := range slices.Backward(h.Terms) {
		if term.Index <= index {
			return term, index <= h.LastIndex
		}
	}
	return Term{}, false
}

// FindFork returns the first offset from which the two logs are known to differ.
func (h *History) FindFork(other *History) (offset int64, isForked bool) {
	return h.findForkOffset(other, func(start Term) int64 { return start.Offset })
}

// findForkOffset returns the lowest getOffset of the term starts at which the two logs differ.
func (h *History) findForkOffset(other *History, getOffset func(Term) int64) (offset int64, isForked bool) {
	for _, start := range slices.Concat(h.Terms, other.Terms) {
		a, isKnown := h.findTermAt(start.Index)
		b, isOtherKnown := other.findTermAt(start.Index)
		isDifferent := a.TermStart != b.TermStart || a.ElectionTime != 0 && b.ElectionTime != 0 && a != b
		if isKnown && isOtherKnown && isDifferent && (!isForked || getOffset(start) < offset) {
			offset, isForked = getOffset(start), true
		}
	}
	return offset, isForked
}

// FindSharedEnd returns the offset below which the records of other, which is committed up to
// otherCommitOffset, belong to this log too.
func (h *History) FindSharedEnd(other *History, otherCommitOffset int64) int64 {
	otherCommitOffset = other.LimitCommitOffset(otherCommitOffset)
	matchEnd := h.findMatchEnd(other)
	end := max(min(otherCommitOffset, other.EndOffset), matchEnd)
	completed := h.completeTerms(other, func(term Term) bool { return term.Offset < end })
	mayLackOffsets := len(h.Skipped)+len(other.Skipped) > 0 && !h.hasConflictingElection(other)
	getOffset := func(start Term) int64 {
		// A start after skipped entries can have the offset from before them, so its index locates it in other.
		if mayLackOffsets && len(h.Skipped) > 0 && h.Skipped[0].LastIndex < start.Index {
			return max(start.Offset, findEndOffset(other.BatchEnds, start.Index-1))
		}
		return start.Offset
	}
	if offset, isForked := completed.findForkOffset(completed.completeOtherTerms(other), getOffset); isForked {
		end = min(end, offset)
	}
	// A salvage lacks term starts or their offsets, so the fork may appear earlier than it is.
	if mayLackOffsets {
		end = max(end, matchEnd)
	}
	// Segments that have outlived their WAL have no terms to compare, and a recovery reuses offsets.
	return min(end, h.findGenerationEnd(other, otherCommitOffset))
}

// findGenerationEnd returns an offset below which no recovery that only one of the two logs descends from has reused any.
func (h *History) findGenerationEnd(other *History, otherCommitOffset int64) int64 {
	generation, end := h.findOtherGeneration(other), int64(math.MaxInt64)
	if h == other {
		return end
	}
	for _, term := range h.Terms {
		if raft.GetGeneration(term.Term) > generation {
			// A recovery from a salvage can record a term start too late, so equal terms confirm no uncommitted entry.
			end = min(end, term.Offset, otherCommitOffset)
		}
	}
	// Logs that share a generation descend from the same earlier ones.
	isMissed := func(next uint64) bool { return h.lacksGeneration(next) && h.lacksGeneration(max(next, generation)) }
	return min(end, h.findOffsetBeforeSkip(func(next uint64) bool { return next > generation }), other.findOffsetBeforeSkip(isMissed))
}

// findOffsetBeforeSkip returns an offset below all skipped entries after which the log has a generation that matches.
func (h *History) findOffsetBeforeSkip(matches func(generation uint64) bool) int64 {
	for _, skipped := range h.Skipped {
		if matches(raft.GetGeneration(skipped.NextTerm)) {
			previous, _ := h.findTermAt(skipped.FirstIndex - 1)
			return previous.Offset
		}
	}
	return math.MaxInt64
}

func (h *History) lacksGeneration(generation uint64) bool {
	return generation > 0 && !slices.ContainsFunc(h.Terms, func(term Term) bool { return raft.GetGeneration(term.Term) == generation }) &&
		!slices.ContainsFunc(h.Skipped, func(skipped raft.SkippedEntries) bool { return raft.GetGeneration(skipped.NextTerm) == generation })
}

// MayHaveReusedOffsets reports whether an earlier salvage has left this log without term starts between logStart and a
// generation after that of other. Another recovery may then have reused any of those offsets.
func (h *History) MayHaveReusedOffsets(other *History, logStart int64) bool {
	return len(h.Terms) > 0 && h.Terms[0].Offset > logStart && raft.GetGeneration(h.Terms[0].Term) > h.findOtherGeneration(other)
}

func (h *History) getGeneration() uint64 {
	last, _ := h.findTermAt(h.LastIndex)
	return raft.GetGeneration(last.Term)
}

// findOtherGeneration returns the generation of other. If its salvage has lost the term starts, the entries after the
// skipped ones show it, unless this log has another term there: independent recoveries can reach the same generation.
// An older release that skips beyond the generation of its base may have joined an abandoned replica to its successor, so the
// earlier one counts.
func (h *History) findOtherGeneration(other *History) uint64 {
	if h.omitsCommittedTerm(other) {
		return 0
	}
	generation := other.getGeneration()
	for _, skipped := range other.Skipped {
		// The skip goes backwards if the abandoned log is the longer one.
		previous := other.findProvenTerm(min(skipped.FirstIndex-1, skipped.LastIndex))
		if previous == 0 && len(other.Terms) > 0 && other.Terms[0].Index > skipped.LastIndex {
			previous = other.Terms[0].Term
		}
		if previous != 0 && raft.GetGeneration(max(previous, uint64(other.Replica))) < raft.GetGeneration(skipped.NextTerm) && !other.isRestoredAfter(previous) {
			return raft.GetGeneration(previous)
		}
		if !h.contradictsNextTerm(other, skipped) {
			generation = max(generation, raft.GetGeneration(skipped.NextTerm))
		}
	}
	return generation
}

// omitsCommittedTerm reports whether other has committed a term of this log's generation that precedes this log's first term of
// that generation, whose start the salvage has skipped. No later leader lacks a committed term, so the recoveries were independent.
func (h *History) omitsCommittedTerm(other *History) bool {
	firstTerm := h.findSkippedFirstTerm()
	isSameGeneration := raft.GetGeneration(firstTerm) == raft.GetGeneration(other.findProvenTerm(other.LastIndex+1))
	return isSameGeneration && slices.ContainsFunc(other.listCommittedTerms(), func(term uint64) bool {
		return term < firstTerm && raft.GetGeneration(term) == raft.GetGeneration(firstTerm)
	})
}

// findSkippedFirstTerm returns the first term of this log's generation if only the previous terms of a WAL record show it, or 0.
func (h *History) findSkippedFirstTerm() uint64 {
	generation := raft.GetGeneration(h.findProvenTerm(h.LastIndex + 1))
	if h.Replica != 0 {
		return 0
	}
	// Only the previous terms of one record descend in Prefixes, and they omit no term.
	for i := 1; i < len(h.Prefixes); i++ {
		next, previous := h.Prefixes[i-1], h.Prefixes[i]
		if raft.GetGeneration(next.Term) == generation && previous.Term != 0 && raft.GetGeneration(previous.Term) < generation && previous.Index < next.Index {
			return next.Term
		}
	}
	return 0
}

// listCommittedTerms returns terms of which the copy has a provably committed entry.
func (h *History) listCommittedTerms() (terms []uint64) {
	if len(h.BatchEnds) == 0 {
		return nil
	}
	commitIndex := h.BatchEnds[0].Index
	for _, start := range h.Terms {
		if start.Index <= commitIndex {
			terms = append(terms, start.Term)
		}
	}
	for _, skipped := range h.Skipped {
		if skipped.LastIndex < commitIndex || h.isStoredTerm(skipped) {
			terms = append(terms, skipped.NextTerm)
		}
	}
	return terms
}

// isRestoredAfter reports whether this replica started from a backup that includes term. Its ID does not show that
// generation, but only a restore forgets recent elections.
func (h *History) isRestoredAfter(term uint64) bool {
	recent := h.Terms[max(0, len(h.Terms)-leaderHistoryLength):]
	return h.Replica != 0 && raft.GetGeneration(uint64(h.Replica)) == 0 &&
		slices.ContainsFunc(recent, func(start Term) bool { return start.Term == term }) &&
		!slices.ContainsFunc(recent, func(start Term) bool { return start.Term <= term && start.ElectionTime != 0 })
}

// isStoredTerm reports whether no entry follows skipped. Its NextTerm is then that of a stored batch, whose index is unknown.
func (h *History) isStoredTerm(skipped raft.SkippedEntries) bool {
	return skipped.LastIndex == h.LastIndex
}

// contradictsNextTerm reports whether the term after the skipped entries of other cannot belong to this log.
func (h *History) contradictsNextTerm(other *History, skipped raft.SkippedEntries) bool {
	switch term := h.findProvenTerm(skipped.LastIndex + 1); {
	case term == 0 || term == skipped.NextTerm:
		return false
	case skipped.LastIndex < min(h.LastIndex, other.LastIndex):
		// The entries at that index differ, as they do if other has the tail of a deposed leader of this log.
		return !slices.Contains(h.listKnownTerms(), skipped.NextTerm)
	case other.isStoredTerm(skipped) && skipped.NextTerm < term && other.EndOffset > h.EndOffset:
		return true // terms never decrease with the offset
	}
	return !h.mayHaveTerm(skipped.NextTerm)
}

// MayBeRecoveredIndependently reports whether the two logs end in one recovered generation, without a known common term of it.
func (h *History) MayBeRecoveredIndependently(other *History) bool {
	generation, otherTerms := raft.GetGeneration(h.findProvenTerm(h.LastIndex+1)), other.listKnownTerms()
	return generation > 0 && generation == h.findOtherGeneration(other) && !slices.ContainsFunc(h.listKnownTerms(), func(term uint64) bool {
		return raft.GetGeneration(term) == generation && slices.Contains(otherTerms, term)
	})
}

func (h *History) listKnownTerms() []uint64 {
	terms := []uint64{h.findProvenTerm(h.LastIndex + 1)}
	for _, prefix := range h.listPrefixes() {
		terms = append(terms, prefix.Term)
	}
	return terms
}

// mayHaveTerm reports whether this log has the start of term, or may have lost it with skipped entries or the end of its WAL.
func (h *History) mayHaveTerm(term uint64) bool {
	mayStartAfter := func(index, maxTerm uint64) bool {
		previous, _ := h.findTermAt(index)
		return previous.Term < term && term <= maxTerm && raft.GetGeneration(term) == raft.GetGeneration(maxTerm)
	}
	return slices.ContainsFunc(h.Terms, func(start Term) bool { return start.Term == term }) ||
		slices.ContainsFunc(h.Skipped, func(skipped raft.SkippedEntries) bool { return mayStartAfter(skipped.FirstIndex-1, skipped.NextTerm) }) ||
		mayStartAfter(h.LastIndex, h.CurrentTerm) && !h.lacksGeneration(raft.GetGeneration(term))
}

// Encode appends the history to w.
func (h *History) Encode(w *wire.Writer) {
	w.PutUint(h.LastIndex)
	w.PutInt(h.EndOffset)
	w.PutCount(len(h.Terms))
	for _, term := range h.Terms {
		term.Encode(w)
		w.PutInt(int64(term.Leader))
		w.PutInt(term.ElectionTime)
	}
}

// DecodeRecentHistory reads what Encode wrote for GetRecentHistory.
func DecodeRecentHistory(r *wire.Reader) History {
	h := History{LastIndex: r.GetUint(), EndOffset: r.GetInt()}
	count := r.GetCount()
	if count > leaderHistoryLength {
		r.Fail()
	}
	for ; count > 0 && r.Err == nil; count-- {
		h.Terms = append(h.Terms, Term{raft.DecodeTermStart(r), ids.Node(r.GetInt()), r.GetInt()})
	}
	return h
}

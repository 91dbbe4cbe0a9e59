package replica

import (
	"cmp"
	"slices"

	"pacelog/internal/raft"
)

// completeTerms returns h with the term starts that its salvage has lost, as far as other proves them. A start of other
// belongs to this log if other has also reached the term after the skipped entries, or has committed the start in that
// term's generation. needsCommit reports the latter, which proves nothing about the uncommitted entries of other.
func (h *History) completeTerms(other *History, isCommitted func(Term) bool) (completed History, needsCommit bool) {
	completed = *h
	completed.Terms = slices.Clone(h.Terms)
	for _, skipped := range h.Skipped {
		hasNextTerm := slices.ContainsFunc(other.Terms, func(term Term) bool {
			return term.Term == skipped.NextTerm && term.Index <= skipped.LastIndex+1
		})
		for _, term := range other.Terms {
			if term.Index < skipped.FirstIndex {
				continue
			}
			if index := slices.IndexFunc(completed.Terms, func(own Term) bool { return own.Term == term.Term }); index >= 0 {
				// Until the next batch, a salvage has the offset from before the skipped entries.
				if own := &completed.Terms[index]; own.Index == term.Index {
					own.Offset = max(own.Offset, term.Offset)
				}
			} else if term.Index <= skipped.LastIndex && term.Term <= skipped.NextTerm &&
				raft.GetGeneration(term.Term) == raft.GetGeneration(skipped.NextTerm) && (hasNextTerm || isCommitted(term)) {
				completed.Terms, needsCommit = append(completed.Terms, term), needsCommit || !hasNextTerm
			}
		}
	}
	slices.SortStableFunc(completed.Terms, func(a, b Term) int { return cmp.Compare(a.Index, b.Index) })
	return completed, needsCommit
}

// completeOtherTerms returns other with the term starts that its salvage has lost and h proves. The commit index of h
// is unknown, so the only proof is that h has reached the term after the skipped entries.
func (h *History) completeOtherTerms(other *History) *History {
	completed, _ := other.completeTerms(h, func(Term) bool { return false })
	return &completed
}

// mayHaveReplacedEntries reports whether an election that the salvage of h has skipped may have replaced uncommitted
// entries of other. FindFork misses that if neither history has the start of the election's term.
func (h *History) mayHaveReplacedEntries(other *History) bool {
	otherTerms := other.listTermNumbers()
	return slices.ContainsFunc(h.Skipped, func(skipped raft.SkippedEntries) bool {
		previous, _ := h.findTermAt(skipped.LastIndex)
		next, _ := h.findTermAt(skipped.LastIndex + 1)
		hasConsecutiveTerms := previous.Index < skipped.FirstIndex && next.Index > skipped.LastIndex && next.Term == previous.Term+1
		// Logs with entries of the same term are prefixes of the log of its leader.
		hasCommonTerm := slices.ContainsFunc(h.listTermNumbers(), func(term uint64) bool {
			return term >= skipped.NextTerm && slices.Contains(otherTerms, term)
		})
		return other.LastIndex >= skipped.FirstIndex && !hasConsecutiveTerms && !hasCommonTerm
	})
}

// listTermNumbers returns the terms in which the log is known to have entries, with or without their starts.
func (h *History) listTermNumbers() (terms []uint64) {
	for _, term := range h.Terms {
		terms = append(terms, term.Term)
	}
	for _, skipped := range h.Skipped {
		terms = append(terms, skipped.NextTerm)
	}
	return terms
}

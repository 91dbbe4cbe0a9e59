package replica

import (
	"cmp"
	"slices"

	"pacelog/internal/raft"
)

// completeTerms returns h with the term starts that its salvage has lost, as far as other proves them. A start of other
// belongs to this log if other has also reached the term after the skipped entries, or if the start is shared and in that
// term's generation.
func (h *History) completeTerms(other *History, isCommitted func(Term) bool) History {
	completed := *h
	completed.Terms = slices.Clone(h.Terms)
	// A replay without a base begins at offset 0, even if it skips no entry.
	for i, own := range h.Terms {
		if own.Offset != 0 || own.ElectionTime == 0 || h.Replica != 0 {
			continue
		}
		if term, _ := other.findTermAt(own.Index); term.Term == own.Term && term.ElectionTime == own.ElectionTime {
			completed.Terms[i].Offset = term.Offset
		}
	}
	for _, skipped := range h.Skipped {
		hasNextTerm := slices.ContainsFunc(other.Terms, func(term Term) bool {
			return term.Term == skipped.NextTerm && (term.Index <= skipped.LastIndex+1 || h.isStoredTerm(skipped))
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
				completed.Terms = append(completed.Terms, term)
			}
		}
	}
	slices.SortStableFunc(completed.Terms, func(a, b Term) int { return cmp.Compare(a.Index, b.Index) })
	return completed
}

// completeOtherTerms returns other with the term starts that its salvage has lost and h proves. The commit index of h
// is unknown, so the only proof is that h has reached the term after the skipped entries.
func (h *History) completeOtherTerms(other *History) *History {
	completed := other.completeTerms(h, func(Term) bool { return false })
	return &completed
}

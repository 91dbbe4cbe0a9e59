package replica

// MayHaveOtherEntries reports whether other may have committed, through otherCommitIndex, an entry that does not
// belong to this log. Unlike FindSharedEnd, it also covers the entries without records.
func (h *History) MayHaveOtherEntries(other *History, otherCommitIndex uint64) bool {
	committed := *h.completeOtherTerms(other)
	committed.LastIndex = otherCommitIndex
	if other.ProvenCommit != nil {
		otherCommitIndex = min(otherCommitIndex, other.ProvenCommit.Index)
	}
	completed := h.completeTerms(other, func(term Term) bool { return term.Index <= otherCommitIndex })
	_, isForked := completed.FindFork(&committed)
	// The files of a copy from before a recovery can be ahead of its WAL.
	return isForked || other.getGeneration() < h.getGeneration() || h.omitsCommittedTerm(other)
}

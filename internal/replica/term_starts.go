package replica

// A follower discards its uncommitted entries of the terms that a checkpoint does not list. Unlike a batch, an eviction
// is still needed below the log start, and that copy may be one of the majority's. A group with evicted producers
// therefore forgets a term only once every member durably holds an entry of a later one.

func (r *Replica) trimTermStarts() {
	offset := r.state.LogStart
	for _, start := range r.consensus.GetTermStarts() {
		if r.HasEvictedProducers() && start.Index > r.minDurableIndex {
			offset = min(offset, start.Offset)
			break
		}
	}
	r.consensus.TrimTermStarts(offset)
}

package replica

import (
	"pacelog/internal/raft"
	"pacelog/internal/wire"
)

// A follower discards its uncommitted entries of the terms that a checkpoint does not list. Unlike a batch, an eviction
// is still needed below the log start, and that copy may be one of the majority's. A group with evicted producers
// therefore forgets a term only once every member durably holds an entry of a later one.

// encodeMinDurableIndex ends a retention entry, which tells the followers what only the leader knows.
func (r *Replica) encodeMinDurableIndex(w *wire.Writer) {
	if r.HasEvictedProducers() {
		w.PutInt(noPurgeCandidate)
		w.PutUint(r.consensus.GetMinDurableIndex())
	}
}

func (r *Replica) applyRetention(entry *raft.Entry) {
	reader := wire.Reader{Buffer: entry.Data}
	if r.state.applyRetention(&reader, entry.Time); len(reader.Buffer) > 0 {
		r.minDurableIndex = reader.GetUint()
	}
	r.localCoverage.isStale = true
}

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

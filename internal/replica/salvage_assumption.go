package replica

import "slices"

// AssumeNoLostElection is raft.Group.AssumeNoLostElection.
func (r *Replica) AssumeNoLostElection() { r.consensus.AssumeNoLostElection() }

// CheckAssumedTerms precedes FinishSalvage. It returns false if the first batch after an assumed term's start does not
// continue the offsets before it: a lost leader's entry, which has no offsets, has then replaced a batch.
func (r *Replica) CheckAssumedTerms() (isConsistent bool) {
	for _, term := range r.consensus.GetAssumedTerms() {
		r.hasLostEntries = true // the digest is uncertain
		r.assumeAllCommitted()
		batches := r.recent.batches
		index := slices.IndexFunc(batches, func(b recentBatch) bool { return b.Data.GetLeaderEpoch() >= int32(term) })
		if index > 0 && batches[index-1].end != batches[index].start && !r.consensus.IsTermConfirmed(term) {
			return false
		}
	}
	return true
}

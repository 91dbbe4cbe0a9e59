package replica

import (
	"math"

	"pacelog/internal/raft"
	"pacelog/internal/storage/segment"
	"pacelog/internal/version"
)

// AdoptStoredRecords extends the log to the end of the store, which is ahead if the WAL has lost its newest
// records. A recovered group would otherwise assign those offsets again, and read the old records there.
// It is only for a replica that no longer takes part in its group.
func (r *Replica) AdoptStoredRecords() {
	if !r.isStoreAheadOfLog() {
		return
	}
	coverage, state := r.localCoverage.coverage, &r.state
	r.consensus.DiscardUncommitted()
	r.skipToOffset(coverage.Written[len(coverage.Written)-1].End)
	state.Digest = coverage.EndDigest
	state.CompactionPoint, state.PurgePoint = max(state.CompactionPoint, coverage.CompactedThrough), max(state.PurgePoint, coverage.PurgedThrough)
	r.RefreshGaps(coverage)
}

// ExtendToCompactionPoint appends a gap to a log without uncommitted entries, because compacted content is readable only
// in a log that reaches its compaction point. Before a plan, it would let the copy outrank one that holds more.
func (r *Replica) ExtendToCompactionPoint() {
	coverage := r.localCoverage.coverage
	if point := coverage.GetCompactionPoint(); point > r.state.NextOffset && len(r.consensus.GetUncommittedEntries()) == 0 {
		r.skipToOffset(point)
		r.state.Digest = segment.UnknownDigest
		r.RefreshGaps(coverage)
	}
}

// AdoptQuarantinedStore is AdoptStoredRecords for a salvaged replica, whose segments may be from a later leader or
// generation than its intact WAL records. storedTerm is the term of their last batch, or 0. That batch is committed, so the
// copy outranks every log that ends in an earlier term.
func (r *Replica) AdoptQuarantinedStore(storedTerm uint64) {
	walEnd := r.state.NextOffset
	if r.AdoptStoredRecords(); storedTerm <= r.GetLastTerm() {
		return
	}
	r.consensus.DiscardUncommitted()
	start := raft.TermStart{Term: storedTerm, Index: r.GetLastIndex() + 1, Offset: max(walEnd, r.state.NextOffset-1)}
	r.skipToIndex(start.Index, start, walEnd)
}

func (r *Replica) isStoreAheadOfLog() bool {
	coverage := r.localCoverage.coverage
	if len(coverage.Written) == 0 {
		return false
	}
	storedEnd := coverage.Written[len(coverage.Written)-1].End
	return storedEnd > r.state.NextOffset && !r.hasUncommittedPrefix(storedEnd, coverage.EndDigest)
}

// hasUncommittedPrefix reports whether the uncommitted entries reach offset with the expected digest.
func (r *Replica) hasUncommittedPrefix(offset int64, expectedDigest uint64) bool {
	digest := r.state.Digest
	for _, entry := range r.consensus.GetUncommittedEntries() {
		if data := GetBatch(&entry); data != nil {
			if digest = data.ExtendDigest(digest); data.GetNextOffset() == offset && digest == expectedDigest {
				return true
			}
		}
	}
	return false
}

// PlanRecovery returns a replica that starts from everything in r and states, as the only voter of the group, on
// the given node and after knownTerm. r must be discarded. The new replica uses r's segments.
func (r *Replica) PlanRecovery(host Host, node raft.Member, knownTerm uint64, states ...SharedState) (*Replica, error) {
	r.AdoptStoredRecords()
	r.consensus.CommitAll()
	r.ExtendToCompactionPoint()
	for _, state := range states {
		r.mergeState(state)
	}
	r.adoptScannedTransactions(states)
	if r.state.prepareRecovery(r.GetGaps()); r.firstUnappliedOffset != nil {
		r.state.unlistedLossEnd = nil // the skipped entries may have listed a loss
	}
	r.state.Placement = Placement{} // the lost entries may have held a newer one
	scanned := findGenerationStarts(states)
	knownTerm = max(knownTerm, r.consensus.GetTerm(), raft.GetFirstTerm(scanned.findGeneration(math.MaxInt64)))
	self, checkpoint := r.consensus.PlanRecovery(node.Node, node.Incarnation, knownTerm)
	recovered, err := New(host, self, checkpoint)
	if err != nil {
		return nil, err
	}
	recovered.consensus.SkipTermsAfterRecovery(knownTerm)
	recovered.inheritEvictions(r, scanned)
	recovered.recent = r.recent
	recovered.RewindFlush()
	return recovered, nil
}

// GetBatchesInMemory returns about maxBytes of consecutive batches from the start of offsets, uncommitted ones
// included. It returns none if memory lacks that offset.
func (r *Replica) GetBatchesInMemory(offsets segment.Range, maxBytes int) (batches []segment.Batch) {
	add := func(next segment.Batch) {
		if base, end := next.Data.GetBaseOffset(), next.Data.GetNextOffset(); maxBytes > 0 && base <= offsets.Start && offsets.Start < min(end, offsets.End) {
			batches, offsets.Start, maxBytes = append(batches, next), end, maxBytes-len(next.Data)
		}
	}
	for _, committed := range r.recent.getFrom(offsets.Start) {
		add(committed.Batch)
	}
	digest := r.state.Digest
	for _, entry := range r.consensus.GetUncommittedEntries() {
		if data := GetBatch(&entry); data != nil {
			add(segment.Batch{Data: data, AppendTime: entry.Time, DigestBefore: digest})
			digest = data.ExtendDigest(digest)
		}
	}
	return batches
}

// RemoveMember is raft.Group.RemoveMember.
func (r *Replica) RemoveMember(id raft.ReplicaID) {
	r.consensus.RemoveMember(id, r.host.GetWallTime().UnixMilli(), r.proposedClusterVersion >= version.Cluster5)
}

// GetProtectedEnd is raft.Group.GetProtectedEnd.
func (r *Replica) GetProtectedEnd() raft.LogEnd { return r.consensus.GetProtectedEnd() }

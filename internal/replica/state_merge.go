package replica

import (
	"cmp"
	"slices"
)

// A replica that is being recovered can hold records whose entries it never applied: its WAL has lost them, and
// its segments or another survivor supply the records. The state that those entries produced comes from the
// other survivors.

// StateRequest asks a survivor for the replicated state that a replica being recovered may lack.
type StateRequest struct {
	History History // of the requester
	// FirstUnappliedOffset is where the requester's state stops reflecting every entry.
	FirstUnappliedOffset int64
	GroupCount           Version // of the requester
	// Digest is the requester's at CommitOffset. It confirms entries of which the requester has only the records.
	CommitOffset int64
	Digest       uint64
	// Generation is what the requester's store shows. History lacks it if the WAL is lost.
	Generation uint64
	// KeptEnd is the offset below which the plan counts the survivor's records as the requester's, with or without a proof.
	KeptEnd int64 `json:",omitempty"`
}

// noteUnappliedEntries records that entries at or after offset were skipped.
func (r *Replica) noteUnappliedEntries(offset int64) {
	if r.firstUnappliedOffset == nil {
		r.firstUnappliedOffset, r.salvage.transactionsBeforeSkip = &offset, r.state.copyTransactions()
	}
}

// NewStateRequest returns nil if the replica has applied the entry of every record that it holds.
func (r *Replica) NewStateRequest() *StateRequest {
	offset := r.firstUnappliedOffset
	if offset == nil && r.isStoreAheadOfLog() {
		offset = &r.state.NextOffset
	}
	if offset == nil {
		return nil
	}
	return &StateRequest{
		History: r.GetWholeHistory(), FirstUnappliedOffset: *offset, GroupCount: r.state.GroupCount,
		CommitOffset: r.state.NextOffset, Digest: r.state.Digest,
	}
}

// findSharedEnd returns the offset below which the requester's log has the records of other.
func (s *StateRequest) findSharedEnd(other *History, otherCommitOffset int64) int64 {
	return max(s.History.FindSharedEnd(other, otherCommitOffset), min(s.KeptEnd, other.EndOffset))
}

// EncodeSharedState answers request with the state of the entries, uncommitted ones included, that belong to the
// requester's log too. namedSnapshot may be nil. It does not modify r.
func (r *Replica) EncodeSharedState(request *StateRequest, namedSnapshot []byte) ([]byte, error) {
	shared, err := r.decodeDetachedState(r.EncodeState())
	if err != nil {
		return nil, err
	}
	history := r.GetWholeHistory()
	sharedEnd := request.findSharedEnd(&history, r.state.NextOffset)
	if r.hasUncommittedPrefix(request.CommitOffset, request.Digest) {
		sharedEnd = max(sharedEnd, request.CommitOffset)
	}
	for _, entry := range r.consensus.GetUncommittedEntries() {
		// The append would displace a shared one from its producer's window.
		if data := GetBatch(&entry); data != nil && data.GetBaseOffset() >= sharedEnd {
			break
		}
		if term, isKnown := request.History.findTermAt(entry.Index); !isKnown || term.Term != entry.Term {
			// The requester's WAL may have lost the start of the term. The records still fill its gaps.
			if shared.state.NextOffset >= sharedEnd {
				break
			}
		}
		shared.Apply(&entry)
	}
	if r.state.NextOffset > sharedEnd {
		shared.state = State{MaxExpiredProducerID: -1} // it results from another history
	}
	shared.producers.addUnwrittenProducers(&shared.evicted)
	shared.producers.addUnwrittenProducers(&r.evicted)
	needsPreviousAppends := request.GroupCount.IsBefore(shared.state.GroupCount)
	var producers producerTable
	for _, p := range shared.producers.list {
		r.salvage.truncateWindow(p, sharedEnd)
		if !needsPreviousAppends {
			p.beforeGroupCount = nil
		}
		if p.windowCount > 0 && (p.window[0].offset >= request.FirstUnappliedOffset || p.beforeGroupCount != nil) {
			*producers.getOrCreate(p.key) = *p
		}
	}
	shared.producers = producers
	SharedState{replica: shared}.AddNamedSnapshot(namedSnapshot, request, false)
	return shared.EncodeState(), nil
}

// decodeDetachedState returns a replica that has only the encoded state, and no consensus.
func (r *Replica) decodeDetachedState(encoded []byte) (*Replica, error) {
	detached := newReplica(r.host)
	install, err := detached.DecodeState(encoded)
	if err == nil {
		install()
	}
	return detached, err
}

// SharedState is a survivor's answer to a StateRequest.
type SharedState struct {
	replica *Replica
	scan    *producerScan // nil unless the state is from AddStoredBlock
}

// DecodeSharedState reads what EncodeSharedState returned.
func (r *Replica) DecodeSharedState(encoded []byte) (SharedState, error) {
	detached, err := r.decodeDetachedState(encoded)
	return SharedState{replica: detached}, err
}

// mergeState adds shared to a replica that has committed its whole log.
func (r *Replica) mergeState(shared SharedState) {
	state, other := &r.state, &shared.replica.state
	state.LogStart = max(state.LogStart, min(other.LogStart, state.NextOffset))
	state.CompactionPoint = max(state.CompactionPoint, min(other.CompactionPoint, state.NextOffset))
	state.PurgePoint = max(state.PurgePoint, min(other.PurgePoint, state.CompactionPoint))
	state.MaxExpiredProducerID = max(state.MaxExpiredProducerID, other.MaxExpiredProducerID)
	state.evictions.mergeState(other.evictions)
	if state.Settings.Data == "" || state.Settings.Version.IsBefore(other.Settings.Version) { // a restore stores them without a version
		state.Settings = other.Settings
	}
	hasNewerGroupCount := state.GroupCount.IsBefore(other.GroupCount)
	if hasNewerGroupCount {
		state.GroupCount = other.GroupCount
	}
	for _, p := range shared.replica.producers.list {
		if p.truncateWindow(state.NextOffset); p.windowCount == 0 {
			continue
		}
		own := r.producers.getOrCreate(p.key)
		beforeGroupCount := own.beforeGroupCount
		if hasNewerGroupCount {
			beforeGroupCount = p.beforeGroupCount
		}
		*own = mergeProducers(*own, *p)
		own.beforeGroupCount = beforeGroupCount
	}
}

// floorCheck marks a named producer's element that is no append: any sequence up to its own may be in the log, at or
// below its offset.
const floorCheck = 0xf100

// truncateWindow forgets the appends at or after endOffset. If they are a named producer's whole window, a floor
// stands for the earlier ones.
func (p *producer) truncateWindow(endOffset int64) {
	if p.key.name != "" && p.windowCount > 0 && endOffset > 0 {
		oldest := &p.window[p.windowCount-1]
		switch {
		case oldest.offset < endOffset:
		case oldest.check == floorCheck:
			oldest.offset = endOffset - 1
		case p.windowCount == windowLength && oldest.sequence > 0:
			*oldest = rememberedAppend{oldest.sequence - 1, floorCheck, endOffset - 1}
		}
	}
	for p.windowCount > 0 && p.window[0].offset >= endOffset {
		if p.key.name == "" {
			p.sequenceCount -= p.getLastOffsetCount()
		}
		p.windowCount = copy(p.window[:], p.window[1:p.windowCount])
	}
	if p.windowCount > 0 && p.beforeGroupCount != nil && p.beforeGroupCount.offset >= endOffset {
		p.savePreviousAppend()
	}
}

// mergeProducers combines two states of one producer that result from different entries of one log.
func mergeProducers(newer, older producer) producer {
	if newer.windowCount == 0 || newer.window[0].offset < older.window[0].offset {
		newer, older = older, newer
	}
	if older.windowCount > 0 && newer.owner == unknownOwner {
		newer.owner = older.owner
	}
	if older.windowCount == 0 || older.epoch != newer.epoch || !older.isOwnedBy(newer.owner) {
		return newer
	}
	appends := slices.Concat(newer.window[:newer.windowCount], older.window[:older.windowCount])
	// An append at or above a floor's sequence makes the floor redundant.
	for _, stored := range slices.Clone(appends) {
		if newer.key.name != "" && stored.check != floorCheck {
			appends = slices.DeleteFunc(appends, func(a rememberedAppend) bool { return a.check == floorCheck && a.sequence <= stored.sequence })
		}
	}
	// Of two checks of one append, the higher has a fingerprint.
	slices.SortFunc(appends, func(a, b rememberedAppend) int {
		return cmp.Or(cmp.Compare(a.offset, b.offset), cmp.Compare(b.check, a.check))
	})
	// record forgets what precedes a batch that neither has, so the retry of a lost batch is no duplicate.
	merged := newer
	merged.windowCount, merged.sequenceCount = 0, 0
	for _, next := range slices.CompactFunc(appends, func(a, b rememberedAppend) bool { return a.offset == b.offset }) {
		if merged.windowCount > 0 && merged.key.name == "" && next.offset < merged.getLastOffset()+merged.getLastOffsetCount() {
			continue // a part of the previous batch, which compaction has split
		}
		merged.record(&producerSequence{newer.key, newer.owner, newer.epoch, next.sequence, next.check}, next.offset, newer.lastTime)
		for _, part := range []*producer{&newer, &older} {
			if part.window[0].offset == next.offset {
				merged.sequenceCount = max(merged.sequenceCount, part.sequenceCount)
			}
		}
	}
	return merged
}

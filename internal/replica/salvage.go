package replica

import (
	"slices"

	"pacelog/internal/raft"
	"pacelog/internal/storage/segment"
	"pacelog/internal/wire"
)

type salvageState struct {
	assumedEnds     []LogPosition                      // before and after each batch that was applied without a proof of its commit
	discardedRanges []segment.Range                    // see History.DiscardedRanges
	lostStarts      raft.TermStarts                    // raft.Group.GetLostTermStarts with offsets
	assumedAppends  map[producerKey][]rememberedAppend // the named appends of assumedEnds, oldest first
	startOffsets    map[uint64]int64                   // by term; see findStartOffsets
	// predecessorBatches precede resetToSuccessor, oldest first.
	predecessorBatches []recentBatch
}

func (s *salvageState) noteAssumedAppend(entry *raft.Entry) {
	if entry.Kind != entryNamedBatch {
		return
	}
	if s.assumedAppends == nil {
		s.assumedAppends = map[producerKey][]rememberedAppend{}
	}
	data, incoming := decodeBatchEntry(entry)
	s.assumedAppends[incoming.key] = append(s.assumedAppends[incoming.key], rememberedAppend{incoming.sequence, incoming.check, data.GetBaseOffset()})
}

// truncateWindow is producer.truncateWindow with a floor below all the assumed appends that it forgets.
func (s *salvageState) truncateWindow(p *producer, endOffset int64) {
	if p.truncateWindow(endOffset); p.windowCount == 0 || p.window[0].check != floorCheck {
		return
	}
	for _, assumed := range s.assumedAppends[p.key] {
		if assumed.offset >= endOffset {
			p.window[0].sequence = min(p.window[0].sequence, max(0, assumed.sequence-1))
		}
	}
}

func (r *Replica) getSalvageHooks() raft.SalvageHooks {
	return raft.SalvageHooks{
		HasRecords: func(entry raft.Entry) bool { return GetBatch(&entry) != nil },
		NoteAssumedEntries: func(entries []raft.Entry) {
			r.salvage.assumedEnds = appendBatchEnds(append(r.salvage.assumedEnds, LogPosition{r.GetCommitIndex(), r.state.NextOffset}), entries)
			for i := range entries {
				r.salvage.noteAssumedAppend(&entries[i])
			}
		},
		RevertEntries: r.revertBatches,
	}
}

// revertBatches implements raft.SalvageHooks.RevertEntries.
func (r *Replica) revertBatches(lastIndex uint64, isReplaced bool) {
	s := &r.salvage
	reverted := segment.Range{Start: r.state.NextOffset}
	reverted.End = max(r.state.NextOffset, findEndOffset(appendBatchEnds(nil, r.GetUncommittedEntries()), r.GetLastIndex()))
	if lastIndex < r.GetCommitIndex() {
		reverted.Start = findEndOffset(s.assumedEnds, lastIndex)
		r.state.NextOffset = reverted.Start
		s.assumedEnds = slices.DeleteFunc(s.assumedEnds, func(position LogPosition) bool { return position.Index > lastIndex })
		r.recent.batches = slices.DeleteFunc(r.recent.batches, func(b recentBatch) bool { return b.end > reverted.Start })
		var producers producerTable
		for _, p := range r.producers.list {
			if s.truncateWindow(p, reverted.Start); p.windowCount > 0 {
				*producers.getOrCreate(p.key) = *p
			}
			if appends := s.assumedAppends[p.key]; appends != nil {
				s.assumedAppends[p.key] = slices.DeleteFunc(appends, func(a rememberedAppend) bool { return a.offset >= reverted.Start })
			}
		}
		r.producers = producers
	}
	if !isReplaced && reverted.Start < reverted.End {
		s.discardedRanges = append(s.discardedRanges, reverted)
	}
}

func (r *Replica) assumeAllCommitted() {
	r.consensus.AssumeCommitted(r.GetLastIndex(), r.getSalvageHooks())
}

// SalvageRecord applies a record of a WAL that may have lost earlier ones; see raft.Group.SalvageRecord. The
// batches of skipped entries become a gap. FinishSalvage follows the last record.
func (r *Replica) SalvageRecord(record *wire.Reader, canSkip bool) error {
	if (canSkip || raft.IsCheckpointRecord(*record)) && r.consensus.IsSuccessorRecord(*record) {
		mayPrecedeSuccessor := r.consensus.MayPrecedeSuccessor(*record)
		if r.resetToSuccessor(); mayPrecedeSuccessor {
			r.NoteSuccessor()
		}
	}
	offset := r.state.NextOffset
	hasSkipped, err := r.consensus.SalvageRecord(record, canSkip, r.getSalvageHooks())
	if hasSkipped {
		r.hasLostEntries = true
		r.noteUnappliedEntries(offset)
	}
	return err
}

// finishPredecessor ends the salvage of r, and returns the batches that a later base may confirm by their terms. A recovery
// can record a term start too late, so those of an earlier generation also need a proven commit.
func (r *Replica) finishPredecessor(isEarlierGeneration bool) []recentBatch {
	provenEnd := r.state.NextOffset
	if index := r.consensus.GetProvenCommitIndex(); index < r.GetCommitIndex() {
		provenEnd = findEndOffset(r.salvage.assumedEnds, index)
	}
	r.consensus.CommitAll()
	r.FinishSalvage()
	batches := slices.DeleteFunc(slices.Clone(r.recent.batches), func(b recentBatch) bool { return isEarlierGeneration && b.end > provenEnd })
	return slices.Concat(r.salvage.predecessorBatches, batches)
}

// resetToSuccessor makes r an empty replica without a base. Only a later base can confirm the batches that it had.
func (r *Replica) resetToSuccessor() {
	batches := r.finishPredecessor(true)
	salvage := salvageState{
		discardedRanges:    slices.Concat(r.salvage.discardedRanges, r.recent.ranges),
		predecessorBatches: batches,
	}
	*r = *newReplica(r.host)
	r.consensus, _ = raft.NewGroup(r.host, r, raft.Member{}, NewFirstCheckpoint(&raft.Membership{})) // always well formed
	r.salvage = salvage
}

// NoteSuccessor is raft.Group.NoteSuccessor.
func (r *Replica) NoteSuccessor() { r.consensus.NoteSuccessor() }

// InheritBatches gives a replica that was decoded from a base the committed batches of the WAL records before
// that base, from which earlier was salvaged: the newest, up to maxBytes. earlier must be discarded.
func (r *Replica) InheritBatches(earlier *Replica, maxBytes int) {
	inherited, size := earlier.finishPredecessor(raft.GetGeneration(earlier.GetLastTerm()) < raft.GetGeneration(r.GetLastTerm())), 0
	for _, b := range inherited {
		size += len(b.Data)
	}
	for ; size > maxBytes; inherited = inherited[1:] {
		size -= len(inherited[0].Data)
	}
	inherited = slices.DeleteFunc(inherited, func(b recentBatch) bool {
		isCommitted := b.end <= r.state.NextOffset && b.Data.GetLeaderEpoch() == int32(r.consensus.GetTermStarts().GetTermAtOffset(b.start))
		// Below the purge point, a record could outlive its tombstone.
		return !isCommitted || b.end <= max(r.state.LogStart, r.state.PurgePoint)
	})
	r.recent.batches = append(inherited, r.recent.batches...) //nolint:gocritic // earlier is discarded.
}

// FinishSalvage makes the batches in memory consistent. Of two that overlap, the one that was saved later stays.
func (r *Replica) FinishSalvage() {
	// The base of a log that was recovered from segments alone has offsets but no index, so its loss skips no entry.
	entries := r.GetUncommittedEntries()
	if index := slices.IndexFunc(entries, r.getSalvageHooks().HasRecords); index >= 0 && GetBatch(&entries[index]).GetBaseOffset() > r.state.NextOffset {
		r.hasLostEntries = true
		r.noteUnappliedEntries(r.state.NextOffset)
	}
	if r.hasLostEntries {
		r.assumeAllCommitted()
		r.state.Digest = segment.UnknownDigest
	}
	var kept []segment.Batch
	end := r.state.NextOffset
	for _, current := range slices.Backward(r.recent.batches) {
		if r.hasLostEntries {
			current.DigestBefore = segment.UnknownDigest
		}
		if current.end <= end {
			kept, end = append(kept, current.Batch), current.start
		}
	}
	r.recent, r.localCoverage.isStale = recentBatches{}, true
	for _, current := range slices.Backward(kept) {
		r.recent.add(current)
	}
	r.salvage.startOffsets = r.findStartOffsets()
	r.salvage.lostStarts = r.consensus.GetLostTermStarts()
	for i := range r.salvage.lostStarts {
		start := &r.salvage.lostStarts[i]
		start.Offset = r.state.NextOffset
		if index := slices.IndexFunc(r.recent.batches, func(b recentBatch) bool { return b.Data.GetLeaderEpoch() >= int32(start.Term) }); index >= 0 {
			start.Offset = r.recent.batches[index].start
		}
	}
}

// findStartOffsets returns, by term, the offsets of the term starts after skipped entries that a later batch proves.
// The starts themselves have the offset from before the skipped entries.
func (r *Replica) findStartOffsets() map[uint64]int64 {
	offsets, skipped := map[uint64]int64{}, r.consensus.GetSkippedEntries()
	for _, start := range r.consensus.GetTermStarts() {
		if len(skipped) == 0 || start.Index <= skipped[0].LastIndex {
			continue
		}
		index := slices.IndexFunc(r.recent.batches, func(b recentBatch) bool { return b.Data.GetLeaderEpoch() >= int32(start.Term) })
		if index >= 0 && !slices.ContainsFunc(skipped, func(s raft.SkippedEntries) bool {
			return s.LastIndex >= start.Index && int32(s.NextTerm) <= r.recent.batches[index].Data.GetLeaderEpoch()
		}) {
			offsets[start.Term] = r.recent.batches[index].start
		}
	}
	return offsets
}

// GetRecentRanges returns the offsets of the committed batches in memory.
func (r *Replica) GetRecentRanges() []segment.Range { return r.recent.ranges }

package replica

import (
	"maps"
	"slices"

	"pacelog/internal/raft"
	"pacelog/internal/storage/segment"
)

// salvageState is what a replica that is being recovered has skipped or assumed. It is zero in any other.
type salvageState struct {
	hasSkipped       bool
	skipCount        int
	lastSkippedIndex uint64
	skippedRanges    []segment.Range   // see History.SkippedRanges
	lastIndexes      map[uint64]uint64 // see History.LastIndexes
	// batchEnds is nil unless entries were applied without a proof of their commit. See History.BatchEnds.
	batchEnds      []LogPosition
	assumedAppends map[producerKey][]rememberedAppend // the named appends among those entries, oldest first
	truncatedEnd   int64                              // see History.TruncatedEnd
	unproven       []raft.Entry                       // see History.UnprovenBatches
	// transactionsBeforeSkip is the transactions at Replica.firstUnappliedOffset, if that is set.
	transactionsBeforeSkip *State
	begins                 map[int64][]salvagedBegin // by producer ID, since its last marker
}

func (s *salvageState) addTerm(term, lastIndex uint64) {
	if s.lastIndexes == nil {
		s.lastIndexes = map[uint64]uint64{}
	}
	s.lastIndexes[term] = max(s.lastIndexes[term], lastIndex)
}

func (s *salvageState) addPreviousTerms(starts raft.TermStarts, lastIndex uint64) {
	for _, start := range slices.Backward(starts) {
		s.addTerm(start.Term, lastIndex)
		lastIndex = max(start.Index, 1) - 1
	}
}

func (s *salvageState) noteAssumedEntry(entry *raft.Entry) {
	if s.batchEnds = appendBatchEnd(s.batchEnds, entry); entry.Kind != entryNamedBatch {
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

// noteSkip precedes every change that passes over entries. It records the terms that the log provably has so far.
func (r *Replica) noteSkip() {
	r.noteUnappliedEntries(r.state.NextOffset)
	r.salvage.skipCount++
	r.salvage.lastIndexes, r.salvage.hasSkipped = r.listLastIndexes(), true
}

// listLastIndexes returns History.LastIndexes for the committed entries.
func (r *Replica) listLastIndexes() map[uint64]uint64 {
	known := salvageState{lastIndexes: maps.Clone(r.salvage.lastIndexes)}
	lastIndex := r.GetCommitIndex()
	for _, start := range slices.Backward(r.GetTermStarts()) {
		if known.addTerm(start.Term, lastIndex); r.salvage.hasSkipped && start.Index <= r.salvage.lastSkippedIndex+1 {
			break // noteSkip has recorded the earlier terms, which may have ended among the skipped entries
		}
		lastIndex = max(start.Index, 1) - 1
	}
	return known.lastIndexes
}

// skipToOffset turns the offsets from the log's end to offset into a gap.
func (r *Replica) skipToOffset(offset int64) {
	if offset > r.state.NextOffset {
		r.noteSkip()
		r.salvage.skippedRanges = append(r.salvage.skippedRanges, segment.Range{Start: r.state.NextOffset, End: offset})
		r.state.NextOffset, r.localCoverage.isStale = offset, true
	}
}

// skipToIndex passes over the entries through index, which began at firstOffset. start is the latest possible one of the
// term that they end with.
func (r *Replica) skipToIndex(index uint64, start raft.TermStart, firstOffset int64) {
	if lastTerm := r.GetLastTerm(); start.Term <= lastTerm {
		start = raft.TermStart{}
	} else if lastTerm != 0 && raft.GetGeneration(start.Term) > raft.GetGeneration(lastTerm) {
		start.Offset = firstOffset // the offsets before it count as those of the earlier generation, so it must not be late
	}
	r.noteSkip()
	r.salvage.lastSkippedIndex = index
	r.consensus.SkipTo(index, start)
}

// skipToEntries moves the log's end to the entry before next[0]. The first batch that follows without a loss shows its offset.
func (r *Replica) skipToEntries(next []salvagedEntry) {
	first, firstOffset := &next[0], r.state.NextOffset
	for i := 0; i < len(next) && next[i].Index == next[0].Index+uint64(i); i++ {
		if r.skipToOffset(getBatchRange(&next[i].Entry).Start); isBatchKind(next[i].Kind) {
			break
		}
	}
	start := raft.TermStart{Term: first.Term, Index: first.Index, Offset: r.state.NextOffset}
	if first.Kind == raft.EntryLeader { // it records its own start
		start.Term, start.Index = first.previousTerms.GetTermAt(first.Index-1), first.Index-1
	}
	r.skipToIndex(first.Index-1, start, firstOffset)
}

// forgetDigests follows a skip. A digest that omits a batch would contradict the blocks that fill its gap.
func (r *Replica) forgetDigests() {
	r.state.Digest = segment.UnknownDigest
	for i := range r.recent.batches {
		r.recent.batches[i].DigestBefore = segment.UnknownDigest
	}
}

// rebuildRecent restores the order and the totals of the batches in memory, and removes repeated ones.
func (r *Replica) rebuildRecent() {
	batches := r.recent.batches
	slices.SortStableFunc(batches, compareBatchStarts)
	r.recent, r.localCoverage.isStale = recentBatches{}, true
	var end int64
	for _, b := range batches {
		if end <= b.start && b.end <= r.state.NextOffset {
			r.recent.add(b.Batch)
			end = b.end
		}
	}
}

// KeepUnproven adds the batches of History.UnprovenBatches that are listed in kept to the log, with their producers.
func (r *Replica) KeepUnproven(kept []segment.Range) {
	if len(kept) == 0 {
		return
	}
	r.consensus.CommitAll()
	added := r.NewStoredState(0)
	for i := range r.salvage.unproven {
		if entry := &r.salvage.unproven[i]; slices.Contains(kept, getBatchRange(entry)) {
			added.replica.Apply(entry)
			r.skipToOffset(getBatchRange(entry).End)
		}
	}
	r.recent.batches = append(r.recent.batches, added.replica.recent.batches...)
	r.mergeState(added)
	r.forgetDigests()
	r.rebuildRecent()
	r.RefreshGaps(nil)
}

// GetRecentRanges returns the offsets of the committed batches in memory.
func (r *Replica) GetRecentRanges() []segment.Range { return r.recent.ranges }

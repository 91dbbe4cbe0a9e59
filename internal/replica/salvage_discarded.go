package replica

import (
	"slices"

	"pacelog/internal/raft"
	"pacelog/internal/storage/segment"
)

// DiscardedEntry locates a batch that the leader of a lost election may have replaced.
type DiscardedEntry struct {
	raft.LeaderPrefix
	Offsets segment.Range
}

type discardedBatch struct {
	DiscardedEntry
	batch segment.Batch
	named *producerSequence // nil unless it is a named append
}

// keepDiscardedBatches saves the batches above lastIndex. Of two that overlap, the later one stays.
func (r *Replica) keepDiscardedBatches(lastIndex uint64) {
	s := &r.salvage
	addBatch := func(index uint64, b segment.Batch) {
		offsets := segment.Range{Start: b.Data.GetBaseOffset(), End: b.Data.GetNextOffset()}
		for len(s.discarded) > 0 && s.discarded[len(s.discarded)-1].Offsets.End > offsets.Start {
			s.discarded = s.discarded[:len(s.discarded)-1]
		}
		entry := DiscardedEntry{raft.LeaderPrefix{Term: uint64(b.Data.GetLeaderEpoch()), Index: index}, offsets}
		s.discarded = append(s.discarded, discardedBatch{entry, segment.Batch{Data: b.Data, AppendTime: b.AppendTime}, s.namedByEntry[entry.LeaderPrefix]})
	}
	indexByEnd := map[int64]uint64{} // the lowest index is that of the batch
	for _, position := range slices.Backward(s.assumedEnds) {
		indexByEnd[position.EndOffset] = position.Index
	}
	for _, b := range r.recent.batches {
		if index := indexByEnd[b.end]; index > lastIndex {
			addBatch(index, b.Batch)
		}
	}
	for _, entry := range r.GetUncommittedEntries() {
		if data := GetBatch(&entry); data != nil {
			s.noteNamedEntry(&entry)
			addBatch(entry.Index, segment.Batch{Data: data, AppendTime: entry.Time})
		}
	}
}

// ListConfirmedRanges returns the offsets of the discarded batches of other that belong to this log.
func (h *History) ListConfirmedRanges(other *History) (ranges []segment.Range) {
	for _, entry := range other.DiscardedEntries {
		if raft.GetGeneration(entry.Term) == raft.GetGeneration(h.findProvenTerm(h.LastIndex+1)) && !h.hasConflictingElection(other) &&
			raft.FindMatchIndex(h.listPrefixes(), []raft.LeaderPrefix{entry.LeaderPrefix}) == entry.Index {
			ranges = append(ranges, entry.Offsets)
		}
	}
	return ranges
}

// GetSalvagedBatches is GetBatchesInMemory, and otherwise returns the discarded batch at the start of offsets.
func (r *Replica) GetSalvagedBatches(offsets segment.Range, maxBytes int) []segment.Batch {
	batches := r.GetBatchesInMemory(offsets, maxBytes)
	for _, d := range r.salvage.discarded {
		if len(batches) == 0 && d.Offsets.Start <= offsets.Start && offsets.Start < d.Offsets.End {
			batches = append(batches, d.batch)
		}
	}
	return batches
}

func (s *salvageState) noteNamedEntry(entry *raft.Entry) {
	if entry.Kind != entryNamedBatch {
		return
	}
	if s.namedByEntry == nil {
		s.namedByEntry = map[raft.LeaderPrefix]*producerSequence{}
	}
	_, incoming := decodeBatchEntry(entry)
	s.namedByEntry[raft.LeaderPrefix{Term: entry.Term, Index: entry.Index}] = &incoming
}

// addConfirmedAppends adds the discarded named appends in confirmedRanges to producers. Kafka batches have their own sequences.
func (s *salvageState) addConfirmedAppends(producers *producerTable, confirmedRanges []segment.Range) {
	for _, d := range s.discarded {
		if d.named != nil && slices.Contains(confirmedRanges, d.Offsets) {
			confirmed, known := new(producerTable).getOrCreate(d.named.key), producers.getOrCreate(d.named.key)
			confirmed.record(d.named, d.Offsets.Start, d.batch.AppendTime)
			*known = mergeProducers(*known, *confirmed)
		}
	}
}

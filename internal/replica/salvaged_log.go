package replica

import (
	"math"
	"slices"

	"pacelog/internal/raft"
	"pacelog/internal/storage/segment"
	"pacelog/internal/version"
)

// SalvagedLog is a sequence of intact WAL records that provably belong to one log.
type SalvagedLog struct {
	// Replica lacks the entries until Finish. It is then fit only for a recovery.
	Replica *Replica
	// StoreID identifies the copy. Without a base it is 0 for the last log, and its number for an earlier one.
	StoreID uint64

	entries     []salvagedEntry // after those of Replica, by index; lost indexes are missing
	commitIndex uint64
	lastTerm    uint64   // of the last entry or checkpoint that was read
	ownTerms    []uint64 // that the replica provably reached itself, even without an entry
}

type salvagedEntry struct {
	raft.Entry
	previousTerms raft.TermStarts // raft.Record.PreviousTerms if this is the record's first entry
}

func (l *SalvagedLog) getLastIndex() uint64 {
	if len(l.entries) == 0 {
		return l.Replica.GetLastIndex()
	}
	return l.entries[len(l.entries)-1].Index
}

func (l *SalvagedLog) countEntriesThrough(index uint64) int {
	count := len(l.entries)
	for count > 0 && l.entries[count-1].Index > index {
		count--
	}
	return count
}

func (l *SalvagedLog) truncateFrom(index uint64) {
	l.entries = l.entries[:l.countEntriesThrough(index-1)]
}

func (l *SalvagedLog) appendEntries(entries []raft.Entry, previousTerms raft.TermStarts) {
	s := &l.Replica.salvage
	for _, entry := range entries {
		l.entries, previousTerms = append(l.entries, salvagedEntry{entry, previousTerms}), nil
		if data := GetBatch(&entry); data != nil { // it replaces the batches at or above its offset
			s.unproven = slices.DeleteFunc(s.unproven, func(earlier raft.Entry) bool { return getBatchRange(&earlier).End > data.GetBaseOffset() })
		}
	}
}

// sharesLineage reports whether no recovery can separate this log from one that has previousTerms and then nextTerm.
// Before cluster version 5, two recoveries could reach one generation, so an earlier log needs a common term.
func (l *SalvagedLog) sharesLineage(nextTerm uint64, previousTerms raft.TermStarts) bool {
	generation := raft.GetGeneration(nextTerm)
	if l.lastTerm == 0 || l.lastTerm == nextTerm || l.hasTerm(nextTerm) ||
		generation == raft.GetGeneration(l.lastTerm) && (generation == 0 || l.hasSerializedRecoveries()) {
		return true
	}
	return slices.ContainsFunc(previousTerms, func(previous raft.TermStart) bool {
		return raft.GetGeneration(previous.Term) == generation && l.hasTerm(previous.Term)
	})
}

// hasSerializedRecoveries reports whether the log has reached version.Cluster5, after which each recovery takes a new generation.
func (l *SalvagedLog) hasSerializedRecoveries() bool {
	return l.Replica.state.GetClusterVersion() >= version.Cluster5 || slices.ContainsFunc(l.entries, func(entry salvagedEntry) bool {
		return entry.Kind == entryClusterVersion && decodeClusterVersion(&entry.Entry) >= version.Cluster5
	})
}

// MatchesStore reports whether segments whose last batch has storedTerm, or that have none, provably belong to this log.
func (l *SalvagedLog) MatchesStore(storedTerm uint64) bool {
	return storedTerm == 0 || l.sharesLineage(storedTerm, nil)
}

// hasTerm also accepts the election that directly follows one of ownTerms, such as the first after the replica's own recovery.
func (l *SalvagedLog) hasTerm(term uint64) bool {
	isTerm := func(start raft.TermStart) bool { return start.Term == term }
	return slices.Contains(l.ownTerms, term) || slices.Contains(l.ownTerms, term-1) ||
		slices.ContainsFunc(l.Replica.GetTermStarts(), isTerm) || slices.ContainsFunc(l.entries, func(entry salvagedEntry) bool {
		return entry.Term == term || slices.ContainsFunc(entry.previousTerms, isTerm)
	})
}

// countConfirmedEntries returns the length of the prefix of l.entries that is committed, or ends with a match of isConfirmed.
func (l *SalvagedLog) countConfirmedEntries(isConfirmed func(*salvagedEntry) bool) int {
	count := len(l.entries)
	for count > 0 && l.entries[count-1].Index > l.commitIndex && !isConfirmed(&l.entries[count-1]) {
		count--
	}
	return count
}

// removeUnconfirmedEntries keeps the entries that the leader of nextTerm provably has.
func (l *SalvagedLog) removeUnconfirmedEntries(nextTerm uint64, previousTerms raft.TermStarts) {
	count := l.countConfirmedEntries(func(entry *salvagedEntry) bool {
		return entry.Term == nextTerm || entry.Term == previousTerms.GetTermAt(entry.Index)
	})
	l.removeEntriesAfter(count, previousTerms)
}

// removeEntriesAfter keeps count entries. The other batches are unproven, unless laterTerms has another term at their index.
func (l *SalvagedLog) removeEntriesAfter(count int, laterTerms raft.TermStarts) {
	for _, entry := range l.entries[count:] {
		if isBatchKind(entry.Kind) && laterTerms.GetTermAt(entry.Index) == 0 {
			l.Replica.salvage.unproven = append(l.Replica.salvage.unproven, entry.Entry)
		}
	}
	l.entries = l.entries[:count]
}

func (l *SalvagedLog) installCheckpoint(checkpoint *raft.Checkpoint) (isReplaced bool, err error) {
	r := l.Replica
	if count := l.countConfirmedEntries(func(entry *salvagedEntry) bool {
		return entry.Index <= checkpoint.Index && entry.Term == checkpoint.TermStarts.GetTermAt(entry.Index)
	}); count > 0 {
		l.commitIndex = max(l.commitIndex, l.entries[count-1].Index)
	}
	if l.commitIndex >= checkpoint.Index {
		return false, nil
	}
	l.applyEntries(l.commitIndex)
	if err := r.consensus.InstallCheckpoint(checkpoint); err != nil {
		return false, err
	}
	r.salvage, r.firstUnappliedOffset = salvageState{unproven: r.salvage.unproven}, nil // the checkpoint's state is complete
	l.entries, l.commitIndex, l.lastTerm = nil, checkpoint.Index, r.GetLastTerm()
	r.consensus.RaiseTerm(l.lastTerm)
	return true, nil
}

// applyEntries moves the entries through lastIndex to the replica, and commits them there.
func (l *SalvagedLog) applyEntries(lastIndex uint64) {
	r, count := l.Replica, l.countEntriesThrough(lastIndex)
	for i := range count {
		entry := &l.entries[i]
		if entry.Index > r.GetLastIndex()+1 {
			r.skipToEntries(l.entries[i:])
		}
		// A log that was recovered from segments alone has offsets without indexes.
		r.skipToOffset(getBatchRange(&entry.Entry).Start)
		r.salvage.addPreviousTerms(entry.previousTerms, entry.Index-1)
		r.consensus.AppendEntries(entry.Entry)
		r.consensus.CommitAll()
	}
	if l.entries = l.entries[count:]; r.salvage.hasSkipped {
		r.forgetDigests()
	}
}

// listConfirmedBatches returns the batches whose terms the later base has at their offsets. l must be discarded.
func (l *SalvagedLog) listConfirmedBatches(base *Replica) []recentBatch {
	r := l.Replica
	l.applyEntries(l.commitIndex)
	committedCount := len(r.recent.batches)
	l.applyEntries(math.MaxUint64)
	for _, entry := range r.salvage.unproven {
		r.recent.add(segment.Batch{Data: GetBatch(&entry), AppendTime: entry.Time, DigestBefore: segment.UnknownDigest})
	}
	var confirmed []recentBatch
	for index, b := range r.recent.batches {
		term := base.GetTermStarts().GetTermAtOffset(b.start)
		// A recovery from a damaged WAL records a lost term start too late, so an earlier generation also needs the commit.
		isConfirmed := b.Data.GetLeaderEpoch() == int32(term) && base.GetTermStarts().GetTermAtOffset(b.end-1) == term &&
			(index < committedCount || raft.GetGeneration(term) == raft.GetGeneration(base.GetTerm()))
		// Below the purge point, a record could outlive its tombstone.
		if isConfirmed && b.end <= base.state.NextOffset && b.end > max(base.state.LogStart, base.state.PurgePoint) {
			confirmed = append(confirmed, b)
		}
	}
	return confirmed
}

// TruncateAtGap precedes Finish. It ends a log that has a base before the first lost entries whose offsets its segments, which
// end at storedEnd, do not hold either.
func (l *SalvagedLog) TruncateAtGap(storedEnd int64) {
	r := l.Replica
	endOffset, runStart := max(r.state.NextOffset, storedEnd), 0
	for i := 0; i < len(l.entries) && r.GetSelf().ID != 0; i++ {
		if i > 0 && l.entries[i].Index > l.entries[i-1].Index+1 {
			runStart = i
		}
		offsets := getBatchRange(&l.entries[i].Entry)
		if offsets.Start > endOffset {
			for _, entry := range l.entries[i:] {
				r.salvage.truncatedEnd = max(r.salvage.truncatedEnd, getBatchRange(&entry.Entry).End)
			}
			l.entries = l.entries[:runStart]
			l.commitIndex = min(l.commitIndex, l.getLastIndex())
		}
		endOffset = max(endOffset, offsets.End)
	}
}

// Finish completes the replica. Its segments end at storedEnd with a batch of storedTerm; both are 0 if they are not read.
func (l *SalvagedLog) Finish(storedEnd int64, storedTerm uint64) {
	l.compareWithStore(storedEnd, storedTerm)
	r := l.Replica
	l.applyEntries(l.commitIndex)
	// The consensus log has no gap above its commit index, so the entries after a loss are applied without that proof.
	firstBatchIndex := slices.IndexFunc(l.entries, func(entry salvagedEntry) bool { return isBatchKind(entry.Kind) })
	if r.salvage.hasSkipped || l.getLastIndex() != r.GetLastIndex()+uint64(len(l.entries)) ||
		firstBatchIndex >= 0 && getBatchRange(&l.entries[firstBatchIndex].Entry).Start > r.state.NextOffset {
		r.salvage.batchEnds = []LogPosition{{r.GetCommitIndex(), r.state.NextOffset}}
		for i := range l.entries {
			r.salvage.noteAssumedEntry(&l.entries[i].Entry)
		}
		l.applyEntries(math.MaxUint64)
	}
	for _, entry := range l.entries {
		r.consensus.AppendEntries(entry.Entry)
	}
	r.rebuildRecent()
}

// compareWithStore treats the last stored batch as one more intact record. Segments hold only committed batches.
func (l *SalvagedLog) compareWithStore(storedEnd int64, storedTerm uint64) {
	isStored := func(entry salvagedEntry) bool {
		return isBatchKind(entry.Kind) && getBatchRange(&entry.Entry).Start < storedEnd
	}
	for _, entry := range l.entries[:l.countConfirmedEntries(func(entry *salvagedEntry) bool { return entry.Term == storedTerm })] {
		if isStored(entry) {
			l.commitIndex = max(l.commitIndex, entry.Index)
		}
	}
	count := l.countEntriesThrough(l.commitIndex)
	if tail := l.entries[count:]; len(tail) > 0 && (tail[len(tail)-1].Term < storedTerm || slices.ContainsFunc(tail, isStored)) {
		l.removeEntriesAfter(count, nil)
	}
	// Terms never decrease with the offset.
	l.Replica.salvage.unproven = slices.DeleteFunc(l.Replica.salvage.unproven, func(entry raft.Entry) bool {
		return entry.Term < storedTerm && getBatchRange(&entry).End >= storedEnd
	})
}

// GetHost returns the host that Salvage.CreateReplica has chosen.
func (l *SalvagedLog) GetHost() Host { return l.Replica.host }

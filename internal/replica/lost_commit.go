package replica

import (
	"slices"

	"pacelog/internal/raft"
	"pacelog/internal/storage/segment"
	"pacelog/internal/version"
	"pacelog/internal/wire"
)

// A transaction whose marker is in a lost range stays open, and the later records of its producer count as its own. Only
// those before every lost range from its first offset on certainly are.

// The tags of an entryBegin, from version.Cluster6.
const (
	// tagCommittedEnd makes it replace the producer's open transaction. The records of that below the field's offset are
	// committed, and the others pass to the new one.
	tagCommittedEnd = 1
	// tagAbortedEnd aborts those of the others that lie below its offset.
	tagAbortedEnd = 2
)

// listLostRangesWithin returns the lost ranges that may have held the marker of open.
func (s *State) listLostRangesWithin(open *OpenTransaction) []segment.Range {
	return slices.DeleteFunc(slices.Clone(s.lostRanges), func(lost segment.Range) bool {
		return lost.End <= open.firstOffset || open.successor != nil && lost.Start >= open.successor.firstOffset
	})
}

// HasSuccessor reports that a recovery has found where a later transaction of the producer starts.
func (t *OpenTransaction) HasSuccessor() bool { return t.successor != nil }

// MayHaveLaterRecords reports whether the records of an open transaction may include some of its producer's later ones.
func (r *Replica) MayHaveLaterRecords(open *OpenTransaction) bool {
	return open.successor != nil || len(r.state.listLostRangesWithin(open)) > 0
}

// MayHaveOngoingRecords reports whether an abort of open could hide records of a transaction that its coordinator may still
// commit: a later one, or the very one whose entryBegin a recovery has lost. A restore also removes the IDs, but loses no entry.
func (r *Replica) MayHaveOngoingRecords(open *OpenTransaction) bool {
	followsLoss := open.firstOffset < r.state.getUnlistedLossEnd() ||
		slices.ContainsFunc(r.state.lostRanges, func(lost segment.Range) bool { return open.firstOffset <= lost.End })
	return r.MayHaveLaterRecords(open) || open.ID == "" && followsLoss
}

// ProposeSplit commits the records that certainly belong to the producer's open transaction, whose commit marker is lost. Its other
// records pass to next, which must be the only one of the producer's later transactions that is not known to be
// committed, or have no ID. It requires CanPropose and MayHaveLaterRecords, and does nothing before version.Cluster6.
func (r *Replica) ProposeSplit(next Transaction) (isProposed bool) {
	if r.proposedClusterVersion < version.Cluster6 {
		return false
	}
	committedEnd := r.proposedOffset
	for _, lost := range r.state.listLostRangesWithin(r.FindProposedTransaction(next.ProducerID)) {
		committedEnd = min(committedEnd, lost.End)
	}
	r.proposeReplacement(next, committedEnd, committedEnd)
	return true
}

// ProposeSuccessor ends open, whose marker is lost, where the recovery has found the producer's next transaction, and opens
// that. next is as for ProposeSplit. It requires CanPropose, and does nothing without a successor, or if a page of
// State.Aborted is in the way.
func (r *Replica) ProposeSuccessor(open *OpenTransaction, isCommit bool, next Transaction) (isProposed bool) {
	successor := open.successor
	if successor == nil {
		return false
	}
	committedEnd := successor.firstOffset
	switch lostRanges := r.state.listLostRangesWithin(open); {
	case !isCommit:
		committedEnd = open.firstOffset
	case len(lostRanges) > 1 && next != successor.Transaction: // an aborted transaction may lie between two of them
		for _, lost := range lostRanges {
			committedEnd = min(committedEnd, lost.End)
		}
	}
	if trial := r.state.Aborted; committedEnd < successor.firstOffset && (r.proposedTransactions.pageIndex > r.consensus.GetCommitIndex() ||
		!trial.TryInsertTransaction(open.ProducerID, committedEnd, successor.firstOffset-1)) {
		return false
	}
	r.proposeReplacement(successor.Transaction, committedEnd, successor.firstOffset)
	return true
}

func (r *Replica) proposeReplacement(next Transaction, committedEnd, abortedEnd int64) {
	var w wire.Writer
	next.Encode(&w)
	w.PutField(tagCommittedEnd, func(field *wire.Writer) { field.PutInt(committedEnd) })
	if abortedEnd > committedEnd {
		w.PutField(tagAbortedEnd, func(field *wire.Writer) { field.PutInt(abortedEnd) })
	}
	entry := raft.Entry{Kind: entryBegin, Data: w.Buffer}
	r.proposedTransactions.applyBegin(&entry)
	r.consensus.Propose(entry)
}

func (s *State) encodeSuccessors(w *wire.Writer) {
	for _, open := range s.open.list {
		if open.successor != nil {
			open.successor.Encode(w)
			w.PutInt(open.successor.firstOffset)
		}
	}
}

// decodeSuccessors follows decodeOpenTransactions.
func (s *State) decodeSuccessors(r *wire.Reader) {
	for len(r.Buffer) > 0 {
		successor := &OpenTransaction{Transaction: DecodeTransaction(r), firstOffset: r.GetInt()}
		if open := s.open.findTransaction(successor.ProducerID); open != nil {
			open.successor = successor
		} else {
			r.Fail()
		}
	}
}

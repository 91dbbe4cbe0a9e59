package replica

import (
	"cmp"
	"slices"

	"pacelog/internal/batch"
	"pacelog/internal/storage/segment"
	"pacelog/internal/version"
)

// An entryBegin has no effect while its producer has an open transaction, as after a lost marker. A salvage therefore
// lists those that follow a skip. They show exactly where the producer's later transactions start.

// salvagedBegin is such an entry. Its firstOffset is that of the producer's next batch, unless a skip precedes that.
type salvagedBegin struct {
	OpenTransaction
	entryOffset int64 // at most the log end at the entry
	skipCount   int   // at the entry
}

func (s *salvageState) noteBegin(transaction Transaction, logEnd int64) {
	if s.begins == nil {
		s.begins = map[int64][]salvagedBegin{}
	}
	added := salvagedBegin{OpenTransaction{Transaction: transaction, firstOffset: noOffset}, logEnd, s.skipCount}
	s.begins[transaction.ProducerID] = append(s.begins[transaction.ProducerID], added)
}

func (s *salvageState) noteTransactionalBatch(data batch.Batch) {
	switch begins := s.begins[data.GetProducerID()]; {
	case data.IsControl():
		delete(s.begins, data.GetProducerID())
	case len(begins) > 0 && begins[len(begins)-1].skipCount == s.skipCount:
		last := &begins[len(begins)-1]
		last.firstOffset = min(last.firstOffset, data.GetBaseOffset())
	}
}

// applySalvagedBegins corrects a transaction that scan has left open.
func (r *Replica) applySalvagedBegins(open *OpenTransaction, scan *transactionScan) {
	if open.firstOffset == noOffset {
		return
	}
	entryOffset := open.firstOffset
	if earlier := r.getTransactionsBeforeSkip().open.findTransaction(open.ProducerID); earlier != nil && earlier.Transaction == open.Transaction {
		entryOffset = min(entryOffset, scan.startOffset)
	}
	for _, begin := range r.salvage.begins[open.ProducerID] {
		switch {
		case begin.firstOffset == open.firstOffset || begin.Transaction == open.Transaction:
			open.Transaction, entryOffset = begin.Transaction, begin.entryOffset
		case begin.firstOffset != noOffset && begin.firstOffset > open.firstOffset && r.state.GetClusterVersion() >= version.Cluster6:
			open.successor = &begin.OpenTransaction // the last one stays, because only it can still be ongoing
		}
	}
	// A range that is lost between the entry and the first intact batch may have held the whole transaction, with its marker.
	gaps := r.GetGaps()
	if index := slices.IndexFunc(gaps, func(gap segment.Range) bool { return gap.End > entryOffset }); index >= 0 {
		open.firstOffset = min(open.firstOffset, max(gaps[index].Start, entryOffset, scan.compactionPoint))
	}
}

func (r *Replica) getTransactionsBeforeSkip() *State {
	return cmp.Or(r.salvage.transactionsBeforeSkip, &r.state)
}

package replica

import (
	"math"
	"slices"

	"pacelog/internal/batch"
	"pacelog/internal/version"
)

// A replica that is being recovered may hold batches whose entries it has not applied, and it has applied the later
// entries without them. Its transactions are therefore rebuilt from its state before the first such entry, and all
// batches from there on.

// transactionScan is that rebuild.
type transactionScan struct {
	state                   State // only its transactions
	startOffset, nextOffset int64
	// compactionPoint bounds the transactions that had ended, and whose markers may be purged.
	compactionPoint int64
	recent          []batch.Batch // the transactional ones in memory that remain to be applied
}

// copyTransactions returns a state that has only the transactions of s.
func (s *State) copyTransactions() *State {
	copied := &State{open: openTable{slices.Clone(s.open.list), s.open.firstOffset}, Aborted: s.Aborted}
	copied.Aborted.Entries = slices.Clip(s.Aborted.Entries)
	return copied
}

// NewLostState is NewStoredState for a scan from request.FirstUnappliedOffset. It also rebuilds the transactions.
func (r *Replica) NewLostState(keptCount int, request *StateRequest) SharedState {
	start := r.getTransactionsBeforeSkip()
	scan := &transactionScan{
		state: State{Aborted: start.copyTransactions().Aborted}, startOffset: request.FirstUnappliedOffset, nextOffset: request.FirstUnappliedOffset,
		compactionPoint: max(r.state.CompactionPoint, r.localCoverage.coverage.MaxPassPoint),
	}
	for _, open := range start.open.list {
		if open.firstOffset >= scan.compactionPoint {
			scan.state.open.addTransaction(open)
		}
	}
	scan.recent = r.listTransactionalBatches(scan.nextOffset)
	state := r.NewStoredState(keptCount)
	state.scan.transactions = scan
	return state
}

func (r *Replica) listTransactionalBatches(startOffset int64) (batches []batch.Batch) {
	for _, committed := range r.recent.batches {
		if committed.start >= startOffset && committed.Data.IsTransactional() {
			batches = append(batches, committed.Data)
		}
	}
	return batches
}

// addStoredBatch takes the store's batches in order.
func (s *transactionScan) addStoredBatch(data batch.Batch) {
	s.applyRecentBelow(data.GetBaseOffset())
	s.applyBatch(data)
}

func (s *transactionScan) applyRecentBelow(offset int64) {
	for ; len(s.recent) > 0 && s.recent[0].GetBaseOffset() < offset; s.recent = s.recent[1:] {
		s.applyBatch(s.recent[0])
	}
}

// applyBatch needs no record below the compaction point, because a marker names its transaction's first offset.
func (s *transactionScan) applyBatch(data batch.Batch) {
	if data.GetBaseOffset() < s.nextOffset {
		return
	}
	if s.nextOffset = data.GetNextOffset(); data.IsTransactional() && (data.IsControl() || data.GetBaseOffset() >= s.compactionPoint) {
		s.endEarlierTransaction(data)
		s.state.applyTransactionalBatch(data)
	}
}

// endEarlierTransaction precedes a batch. If that ends a transaction which began after the producer's open one, the
// marker of the open one is lost. Its records count as aborted, unless the batch proves that the lost marker was a commit.
func (s *transactionScan) endEarlierTransaction(data batch.Batch) {
	open := s.state.open.findTransaction(data.GetProducerID())
	if open == nil || !data.IsControl() {
		return
	}
	marker := data.DecodeMarker()
	start := data.GetBaseOffset() - marker.OffsetCount
	if open.firstOffset < start && (marker.HasNoAbortSince(open.firstOffset, data.GetBaseOffset()) ||
		marker.IsCommit && s.state.Aborted.TryInsertTransaction(open.ProducerID, open.firstOffset, start-1)) {
		s.state.open.addBatch(data)
	}
}

// adoptScannedTransactions follows the merge of states into a replica that has committed its whole log.
func (r *Replica) adoptScannedTransactions(states []SharedState) {
	index := slices.IndexFunc(states, func(shared SharedState) bool { return shared.scan != nil && shared.scan.transactions != nil })
	if index < 0 {
		return
	}
	scan, s := states[index].scan.transactions, &r.state
	scan.recent = r.listTransactionalBatches(scan.nextOffset)
	scan.applyRecentBelow(math.MaxInt64)
	// Only an entryBegin names the coordinator, which may have committed the transaction. Without one it is aborted.
	namedTables := []*openTable{&s.open}
	for _, shared := range states {
		namedTables = append(namedTables, &shared.replica.state.open)
	}
	var adopted openTable
	for _, open := range scan.state.open.list {
		for _, table := range namedTables {
			if named := table.findTransaction(open.ProducerID); open.ID == "" && named != nil && named.firstOffset == open.firstOffset {
				open.Transaction = named.Transaction
			}
		}
		r.applySalvagedBegins(&open, scan)
		adopted.addTransaction(open)
	}
	s.open, s.Aborted = adopted, scan.state.Aborted
	s.Aborted.DropBelow(max(s.LogStart, s.PurgePoint))
	// A survivor's points may rest on a marker that this log lacks.
	s.CompactionPoint = min(s.CompactionPoint, s.GetMaxCompactionPoint())
	s.PurgePoint = min(s.PurgePoint, s.CompactionPoint)
	if len(s.open.list) > 0 || len(s.Aborted.Entries) > 0 {
		s.clusterVersion = max(s.clusterVersion, version.Cluster5) // A salvaged WAL may lack that entry.
	}
}

// GetLossEnd returns an offset from which no recovery has given up a record.
func (s *State) GetLossEnd() int64 {
	end := max(s.LastRecovery.Offset, s.getUnlistedLossEnd())
	for _, lost := range s.lostRanges {
		end = max(end, lost.End)
	}
	return end
}

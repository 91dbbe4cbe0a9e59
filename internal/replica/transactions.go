package replica

import (
	"cmp"
	"errors"
	"math"
	"slices"
	"time"

	"pacelog/internal/aborted"
	"pacelog/internal/batch"
	"pacelog/internal/raft"
	"pacelog/internal/version"
	"pacelog/internal/wire"
)

// A transaction opens in a group with an entryBegin, which the leader proposes once the coordinator has durably
// listed the group. The leader takes a transactional batch only for an open transaction. A marker ends it. Both
// carry the coordinator's serial number of the transaction, so a delayed one cannot affect the producer's next
// transaction, even within one epoch. A leader may have gaps, so all of this is in the replicated state.

const (
	// MaxTransactionalIDBytes bounds Transaction.ID.
	MaxTransactionalIDBytes = 512
	// maxOpenTransactionCount bounds the state of one group.
	maxOpenTransactionCount = 4096
	// noOffset is the first offset of a transaction without records. It is above all others.
	noOffset = math.MaxInt64
)

// Errors of transactions. The attempt that got one wrote nothing.
var (
	ErrTransactionState    = errors.New("the producer's transaction is not in a state that allows the request")
	ErrTooManyTransactions = errors.New("the group has reached its limit of open transactions")
)

// Transaction identifies one transaction of a producer.
type Transaction struct {
	ID         string // the transactional ID
	ProducerID int64
	Epoch      int16
	// Serial grows with each transaction of the ID. It is 0, and ID is empty, if the transaction must be aborted without
	// its coordinator: a recovery has lost the entryBegin, or the group is restored.
	Serial uint64
}

// Encode is also the format in the coordinator's records and calls.
func (t Transaction) Encode(w *wire.Writer) {
	w.PutString(t.ID)
	w.PutInt(t.ProducerID)
	w.PutInt(int64(t.Epoch))
	w.PutUint(t.Serial)
}

// DecodeTransaction reads what Transaction.Encode wrote.
func DecodeTransaction(r *wire.Reader) Transaction {
	return Transaction{ID: r.GetString(), ProducerID: r.GetInt(), Epoch: int16(r.GetInt()), Serial: r.GetUint()}
}

// OpenTransaction is a transaction without a marker in the group.
type OpenTransaction struct {
	Transaction
	firstOffset int64
	isVerified  bool // in a leader's view: the coordinator has confirmed it in this term
	// successor, unless nil, is a later transaction of the producer that a recovery has found. It is never modified.
	successor *OpenTransaction
}

// GetFirstOffset returns -1 if the transaction has no record in the group.
func (t *OpenTransaction) GetFirstOffset() int64 {
	if t.firstOffset == noOffset {
		return -1
	}
	return t.firstOffset
}

// openTable is sorted by producer ID.
type openTable struct {
	list []OpenTransaction
	// firstOffset is the lowest in list, unless that is empty.
	firstOffset int64
}

func (t *openTable) findIndex(producerID int64) (index int, isFound bool) {
	return slices.BinarySearchFunc(t.list, producerID, func(open OpenTransaction, id int64) int { return cmp.Compare(open.ProducerID, id) })
}

func (t *openTable) findTransaction(producerID int64) *OpenTransaction {
	if index, isFound := t.findIndex(producerID); isFound {
		return &t.list[index]
	}
	return nil
}

func (t *openTable) getFirstOffset() int64 {
	if len(t.list) == 0 {
		return noOffset
	}
	return t.firstOffset
}

// addTransaction does nothing if the producer has an open one.
func (t *openTable) addTransaction(open OpenTransaction) {
	if index, isFound := t.findIndex(open.ProducerID); !isFound {
		t.firstOffset = min(t.getFirstOffset(), open.firstOffset)
		t.list = slices.Insert(t.list, index, open)
	}
}

// addBatch takes a transactional batch. For a marker, it returns the first offset of the transaction that has ended.
func (t *openTable) addBatch(data batch.Batch) (endedOffset int64) {
	index, isFound := t.findIndex(data.GetProducerID())
	switch {
	case !data.IsControl() && !isFound:
		t.addTransaction(OpenTransaction{Transaction: Transaction{ProducerID: data.GetProducerID(), Epoch: data.GetProducerEpoch()}, firstOffset: data.GetBaseOffset()})
	case !data.IsControl():
		t.list[index].firstOffset = min(t.list[index].firstOffset, data.GetBaseOffset())
		t.firstOffset = min(t.firstOffset, data.GetBaseOffset())
	case isFound:
		return t.removeTransaction(index)
	}
	return noOffset
}

// removeTransaction returns the first offset of the transaction at index.
func (t *openTable) removeTransaction(index int) (firstOffset int64) {
	firstOffset = t.list[index].firstOffset
	if t.list = slices.Delete(t.list, index, index+1); firstOffset == t.firstOffset {
		t.firstOffset = noOffset
		for index := range t.list {
			t.firstOffset = min(t.firstOffset, t.list[index].firstOffset)
		}
	}
	return firstOffset
}

// applyBegin returns the offsets in which it aborts the records of the transaction that it replaces.
func (t *openTable) applyBegin(entry *raft.Entry) (begun Transaction, abortedOffsets aborted.Range) {
	r := wire.Reader{Buffer: entry.Data}
	added := OpenTransaction{Transaction: DecodeTransaction(&r), firstOffset: noOffset}
	for tag, field := range r.GetFields() {
		if index, isFound := t.findIndex(added.ProducerID); tag == tagCommittedEnd && isFound {
			added.firstOffset = max(t.removeTransaction(index), field.GetInt())
		} else if tag == tagAbortedEnd && added.firstOffset != noOffset {
			abortedOffsets = aborted.Range{Start: added.firstOffset, End: field.GetInt()}
			added.firstOffset = max(added.firstOffset, abortedOffsets.End)
		}
	}
	t.addTransaction(added)
	return added.Transaction, abortedOffsets
}

func (r *Replica) applyBegin(entry *raft.Entry) {
	begun, abortedOffsets := r.state.open.applyBegin(entry)
	if abortedOffsets.Start < abortedOffsets.End { // The leader has checked that the insertion succeeds.
		r.state.Aborted.TryInsertTransaction(begun.ProducerID, abortedOffsets.Start, abortedOffsets.End-1)
	}
	if r.firstUnappliedOffset != nil {
		r.salvage.noteBegin(begun, r.state.NextOffset)
	}
}

// proposedTransactions is the leader's view at the end of its log.
type proposedTransactions struct {
	open      openTable
	pageIndex uint64 // of the last marker with a page
	aborts    recentAborts
}

func (t *proposedTransactions) addBatch(data batch.Batch) {
	if t.open.addBatch(data); data.IsControl() && !data.IsCommitMarker() {
		t.aborts.addAbort(data.GetProducerID(), data.GetNextOffset())
	}
}

func (t *proposedTransactions) applyBegin(entry *raft.Entry) {
	if begun, abortedOffsets := t.open.applyBegin(entry); abortedOffsets.Start < abortedOffsets.End {
		t.aborts.addAbort(begun.ProducerID, abortedOffsets.End)
	}
}

func (r *Replica) resetProposedTransactions() {
	r.proposedTransactions = proposedTransactions{open: openTable{slices.Clone(r.state.open.list), r.state.open.firstOffset}, aborts: newRecentAborts(&r.state.Aborted)}
}

func (s *State) applyTransactionalBatch(data batch.Batch) {
	firstOffset := s.open.addBatch(data)
	if !data.IsControl() {
		return
	}
	marker := data.DecodeMarker()
	if len(marker.Page) > 0 {
		s.Aborted.AddPage(marker.Page, data.GetBaseOffset())
	}
	// The two offsets differ only in a recovery. If the open transaction is older, its own marker is lost. Its records
	// may be aborted, and the index cannot tell them from those of this one.
	declaredOffset := data.GetBaseOffset() - marker.OffsetCount
	if start := min(firstOffset, declaredOffset); start < data.GetBaseOffset() && (!marker.IsCommit || firstOffset < declaredOffset) {
		s.Aborted.AddTransaction(marker.ProducerID, start, data.GetBaseOffset())
	}
}

// GetStableEnd returns Kafka's last stable offset: every transaction with a record below it has its marker.
func (s *State) GetStableEnd() int64 {
	return max(s.LogStart, s.GetMaxCompactionPoint())
}

// GetMaxCompactionPoint is GetStableEnd, but stays at a batch boundary if retention has passed an open transaction.
func (s *State) GetMaxCompactionPoint() int64 { return min(s.NextOffset, s.open.getFirstOffset()) }

// ListLostOffsets returns the lost ranges for a search of s.Aborted.
func (s *State) ListLostOffsets() (ranges []aborted.Range) {
	for _, lost := range s.lostRanges {
		ranges = append(ranges, aborted.Range(lost))
	}
	return ranges
}

// ListOpenTransactions returns the committed state, sorted by producer ID. The caller neither modifies nor keeps it.
func (s *State) ListOpenTransactions() []OpenTransaction { return s.open.list }

func (s *State) encodeOpenTransactions(w *wire.Writer) {
	for _, open := range s.open.list {
		open.Encode(w)
		w.PutInt(open.GetFirstOffset())
	}
}

func (s *State) decodeOpenTransactions(r *wire.Reader) {
	for len(r.Buffer) > 0 {
		open := OpenTransaction{Transaction: DecodeTransaction(r), firstOffset: r.GetInt()}
		if open.firstOffset < 0 {
			open.firstOffset = noOffset
		}
		s.open.addTransaction(open)
	}
}

func (s *State) encodeAborted(w *wire.Writer) { s.Aborted.Encode(w) }

func (s *State) decodeAborted(r *wire.Reader) { s.Aborted = aborted.DecodeIndex(r) }

// FindProposedTransaction returns the producer's open transaction at the end of the leader's log, or nil. The result
// is valid until the next proposal.
func (r *Replica) FindProposedTransaction(producerID int64) *OpenTransaction {
	return r.proposedTransactions.open.findTransaction(producerID)
}

// SupportsTransactions reports whether the leader may propose the entries of transactions.
func (r *Replica) SupportsTransactions() bool { return r.proposedClusterVersion >= version.Cluster5 }

// ProposeBegin opens a transaction that lists the group at its coordinator, and whose marker is not in the log. It
// requires CanPropose and SupportsTransactions. pageLength is as in MarkerProposal.
func (r *Replica) ProposeBegin(transaction Transaction, pageLength int) error {
	switch open := r.FindProposedTransaction(transaction.ProducerID); {
	case open == nil && len(r.proposedTransactions.open.list) >= maxOpenTransactionCount:
		return ErrTooManyTransactions
	case open == nil:
	case open.Transaction == transaction:
		open.isVerified = true
		return nil
	case open.Serial >= transaction.Serial:
		return ErrTransactionState
	default: // The coordinator has finished the earlier transactions that it knows, so a recovery has left this one.
		r.proposeMarkerBatch(batch.Marker{ProducerID: open.ProducerID, ProducerEpoch: open.Epoch}, pageLength)
	}
	var w wire.Writer
	transaction.Encode(&w)
	r.consensus.Propose(raft.Entry{Kind: entryBegin, Data: w.Buffer})
	r.proposedTransactions.open.addTransaction(OpenTransaction{Transaction: transaction, firstOffset: noOffset, isVerified: true})
	return nil
}

// MarkerProposal ends a transaction in one group.
type MarkerProposal struct {
	Transaction
	IsCommit         bool
	CoordinatorEpoch int32
	// PageLength is the number of entries from which a level of State.Aborted moves to a page.
	PageLength int
	Deadline   time.Duration
	Completer  Completer
}

// ProposeMarker completes once the transaction has ended in the committed log. It may be repeated at any later time.
// It requires CanPropose and SupportsTransactions.
func (r *Replica) ProposeMarker(p *MarkerProposal) {
	marker := batch.Marker{ProducerID: p.ProducerID, ProducerEpoch: p.Epoch, CoordinatorEpoch: p.CoordinatorEpoch, IsCommit: p.IsCommit}
	open := r.FindProposedTransaction(p.ProducerID)
	if open != nil && open.Serial < p.Serial {
		marker.IsCommit = false // see ProposeBegin
	}
	if open == nil || open.Serial <= p.Serial {
		r.proposeMarkerBatch(marker, p.PageLength)
	}
	r.waiters = append(r.waiters, waiter{index: r.GetLastIndex(), term: r.GetTerm(), deadline: p.Deadline, completer: p.Completer})
}

func (r *Replica) proposeMarkerBatch(marker batch.Marker, pageLength int) {
	if r.proposedTransactions.pageIndex <= r.consensus.GetCommitIndex() {
		marker.Page = r.state.Aborted.PlanPage(pageLength)
	}
	if open := r.FindProposedTransaction(marker.ProducerID); open != nil {
		marker.OffsetCount = max(0, r.proposedOffset-open.firstOffset)
	}
	if r.proposedClusterVersion >= version.Cluster6 {
		marker.AbortDistance = max(0, r.proposedOffset-r.proposedTransactions.aborts.getEnd(marker.ProducerID)+1)
	}
	data := batch.BuildMarker(marker, r.host.GetWallTime().UnixMilli())
	data.SetPosition(r.proposedOffset, int32(r.GetTerm()))
	index := r.consensus.Propose(raft.Entry{Kind: entryBatch, Time: r.host.GetAppendTime().UnixMilli(), Data: data})
	if marker.Page != nil {
		r.proposedTransactions.pageIndex = index
	}
	incoming := newProducerSequence(data, 0, nil, 0)
	r.recordPending(data, &incoming, index)
}

// ListProposedTransactions is State.ListOpenTransactions at the end of the leader's log.
func (r *Replica) ListProposedTransactions() []OpenTransaction {
	return r.proposedTransactions.open.list
}

// CheckTransaction reports whether the leader may take a transactional batch without asking its coordinator. It asks
// once in each term, because a recovery may have lost the marker of the transaction that it finds open.
func (r *Replica) CheckTransaction(transactionalID string, data batch.Batch) (isOpen bool, err error) {
	open := r.FindProposedTransaction(data.GetProducerID())
	switch {
	case open == nil || !open.isVerified || open.ID != transactionalID:
		return false, nil
	case data.GetProducerEpoch() < open.Epoch:
		return false, ErrFencedEpoch
	}
	return data.GetProducerEpoch() == open.Epoch, nil
}

// DeduplicateTransactional is Deduplicate for a batch that has passed CheckTransaction. Only a batch of the open
// transaction has a retry, since an earlier one may have been aborted. For the same reason no batch replaces another.
func (r *Replica) DeduplicateTransactional(p *Proposal) Deduplication {
	p.AllowsForgetting = true // A producer is dropped only after days, which no transaction lasts.
	result := r.Deduplicate(p)
	outcome, firstOffset := &result.outcome, r.FindProposedTransaction(p.Batch.GetProducerID()).firstOffset
	switch {
	case outcome.IsDuplicate && outcome.BaseOffset < firstOffset, errors.Is(outcome.Err, ErrDuplicate) && outcome.BaseOffset <= firstOffset:
		return classifyUnproposed(Outcome{Err: ErrTransactionState}, false)
	case errors.Is(outcome.Err, ErrSequenceReused):
		return classifyUnproposed(Outcome{Err: ErrSequenceConflict}, result.isPending)
	}
	return result
}

// ActiveProducer is a Kafka producer that the group has in memory.
type ActiveProducer struct {
	ID           int64
	Epoch        int16
	LastSequence int32 // -1 if it has none
	LastTime     int64 // Unix milliseconds, or -1
	// TransactionOffset is the first of its open transaction, or -1.
	TransactionOffset int64
}

// ListActiveProducers omits the evicted producers, unless they have an open transaction.
func (r *Replica) ListActiveProducers() (producers []ActiveProducer) {
	for _, open := range r.state.open.list {
		active := ActiveProducer{ID: open.ProducerID, Epoch: open.Epoch, LastSequence: -1, LastTime: -1, TransactionOffset: open.GetFirstOffset()}
		if p := r.producers.byKey.findProducer(producerKey{id: open.ProducerID}); p != nil && p.epoch == int64(open.Epoch) {
			active.LastSequence, active.LastTime = int32((p.getNextSequence()-1)&sequenceMask), p.lastTime
		}
		producers = append(producers, active)
	}
	for _, p := range r.producers.list {
		if p.key.name == "" && r.state.open.findTransaction(p.key.id) == nil {
			producers = append(producers, ActiveProducer{p.key.id, int16(p.epoch), int32((p.getNextSequence() - 1) & sequenceMask), p.lastTime, -1})
		}
	}
	return producers
}

package httpapi

import "pacelog/internal/batch"

// Committed reads end at the first open transaction. An index reads the rest of the log without isolation: a plain record
// counts at once, and those of a transaction at its commit marker. The committed reads pass the same offsets again later,
// so this state can be dropped whenever they are ahead.

// pendingTransactionBytes is charged for each pendingTransaction besides its entries.
const pendingTransactionBytes = 256

// unstableKeys is what an index knows of the offsets from its committed read to nextOffset.
type unstableKeys struct {
	nextOffset   int64
	transactions map[int64]*pendingTransaction // by producer ID
	// omittedEnd follows the last record that a committed transaction had left out.
	omittedEnd int64
}

// pendingTransaction holds the keys of a transaction whose marker the index has not read.
type pendingTransaction struct {
	firstOffset   int64
	entries       map[uint64]keyEntry
	reservedBytes int64
	omittedEnd    int64 // follows the last record that was left out for lack of memory
}

// pendingRecord names a transaction by one of its records.
type pendingRecord struct{ producerID, offset int64 }

func (x *keyIndex) resetUnstableKeys() {
	for _, transaction := range x.unstable.transactions {
		x.server.keyIndexes.usedBytes.Add(-transaction.reservedBytes)
	}
	x.unstable = unstableKeys{nextOffset: x.nextOffset}
}

func (x *keyIndex) addUnstableBatch(stored batch.Batch) error {
	if !stored.IsTransactional() {
		return stored.VisitKeys(x.addRecord)
	}
	u := &x.unstable
	transaction := u.transactions[stored.GetProducerID()]
	if stored.IsControl() {
		if transaction != nil {
			x.endTransaction(transaction, stored)
		}
		return nil
	}
	if transaction == nil {
		if transaction = (&pendingTransaction{firstOffset: stored.GetBaseOffset(), reservedBytes: pendingTransactionBytes}); u.transactions == nil {
			u.transactions = map[int64]*pendingTransaction{}
		}
		x.server.keyIndexes.usedBytes.Add(pendingTransactionBytes) // The group bounds their number.
		u.transactions[stored.GetProducerID()] = transaction
	}
	return stored.VisitKeys(func(record batch.KeyedRecord) {
		if record.Key != nil {
			x.addPendingEntry(transaction, x.hashKey(record.Key), newKeyEntry(record.Offset, record.IsTombstone))
		}
	})
}

// addPendingEntry leaves the last quarter of the memory to committed keys.
func (x *keyIndex) addPendingEntry(transaction *pendingTransaction, hash uint64, entry keyEntry) {
	if _, isIndexed := transaction.entries[hash]; !isIndexed {
		if !x.server.reserveKeyIndexBytes(indexedKeyBytes, x.server.config.Limits.KeyIndexBytes/4*3) {
			transaction.omittedEnd = entry.getOffset() + 1
			return
		}
		if transaction.reservedBytes += indexedKeyBytes; transaction.entries == nil {
			transaction.entries = map[uint64]keyEntry{}
		}
	}
	transaction.entries[hash] = entry
}

func (x *keyIndex) endTransaction(transaction *pendingTransaction, markerBatch batch.Batch) {
	marker := markerBatch.DecodeMarker()
	delete(x.unstable.transactions, marker.ProducerID)
	x.server.keyIndexes.usedBytes.Add(-transaction.reservedBytes)
	// As in the replica, records before the marker's own transaction are aborted if their lost marker may have been an abort.
	offset, committedStart := markerBatch.GetBaseOffset(), transaction.firstOffset
	if !marker.IsCommit {
		return
	}
	if !marker.HasNoAbortSince(transaction.firstOffset, offset) {
		committedStart = offset - marker.OffsetCount
	}
	x.unstable.omittedEnd = max(x.unstable.omittedEnd, transaction.omittedEnd)
	for hash, entry := range transaction.entries {
		if entry.getOffset() >= committedStart {
			x.offsets.addEntry(hash, entry)
		}
	}
}

// listPendingRecords returns the transactions without a marker that may have a record with hash after offset.
func (u *unstableKeys) listPendingRecords(hash uint64, offset int64) (records []pendingRecord) {
	for producerID, transaction := range u.transactions {
		if entry, isIndexed := transaction.entries[hash]; isIndexed && entry.getOffset() > offset || transaction.omittedEnd > offset+1 {
			records = append(records, pendingRecord{producerID, transaction.firstOffset})
		}
	}
	return records
}

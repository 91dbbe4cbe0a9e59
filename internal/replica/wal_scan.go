package replica

import (
	"pacelog/internal/batch"
	"pacelog/internal/raft"
	"pacelog/internal/wire"
)

// BatchScanner lists every batch in the WAL records of one group. Unlike Salvage, it does not ask which log a batch
// belongs to, so it also finds replaced ones and those of removed replicas.
type BatchScanner struct{ decoder raft.RecordDecoder }

// ListBaseBatches returns the batches of a base. They alias the buffer of reader.
func (*BatchScanner) ListBaseBatches(reader *wire.Reader) (batches []batch.Batch, err error) {
	r, err := DecodeBase(nil, reader)
	if err != nil {
		return nil, err
	}
	for _, committed := range r.recent.batches {
		batches = append(batches, committed.Data)
	}
	return appendBatches(batches, r.GetUncommittedEntries()), nil
}

// ListRecordBatches returns the batches of a record that follows a base. They alias the buffer of reader.
func (s *BatchScanner) ListRecordBatches(reader *wire.Reader) ([]batch.Batch, error) {
	record, err := decodeRecord(&s.decoder, reader)
	if err != nil {
		return nil, err
	}
	return appendBatches(nil, record.Entries), nil
}

func appendBatches(batches []batch.Batch, entries []raft.Entry) []batch.Batch {
	for i := range entries {
		if data := GetBatch(&entries[i]); data != nil {
			batches = append(batches, data)
		}
	}
	return batches
}

package coordinator

import (
	"context"
	"errors"
	"fmt"
	"time"

	"pacelog/internal/batch"
	"pacelog/internal/node"
)

const loadReadBytes = 1 << 20

// readLog replaces memory with the content of the log. Nothing else uses memory before isLoaded is set.
func (s *shard) readLog() error {
	if err := s.settleEarlierWrites(); err != nil {
		return err
	}
	position, err := s.confirmTerm(s.ctx)
	if err != nil {
		return err
	}
	s.groups, s.usedBytes = map[string]*group{}, 0
	s.transactions = openTransactions{byProducer: map[int64]map[pendingKey]committedOffset{}}
	offset := position.LogStart
	// Below the stable end, compaction may have purged the markers, so the node must leave out the aborted batches. A
	// read that passes the first stable end ends at a later one.
	for offset < position.StableEnd && err == nil {
		offset, err = s.replayBatches(offset, true)
	}
	for offset < position.LogEnd && err == nil {
		offset, err = s.replayBatches(offset, false)
	}
	s.knownLogEnd = offset
	return err
}

// replayBatches applies one read from offset on, and returns the offset at which to continue.
func (s *shard) replayBatches(offset int64, isCommittedOnly bool) (int64, error) {
	read, err := s.readBatches(s.ctx, logRead{offset: offset, maxBytes: loadReadBytes, maxWait: tickInterval, isCommittedOnly: isCommittedOnly})
	if err != nil {
		return 0, err
	}
	return max(offset, read.NextOffset), visitChunks(read.Chunks, func(b batch.Batch) error {
		if b.IsControl() || b.IsTransactional() && !isCommittedOnly {
			return s.replayTransactionalBatch(b, offset)
		}
		return visitBatch(b, offset, s.replayRecord)
	})
}

type logRead struct {
	offset          int64
	maxBytes        int
	maxWait         time.Duration
	isCommittedOnly bool
}

func (s *shard) readBatches(ctx context.Context, read logRead) (node.GroupRead, error) {
	groups := []node.GroupRead{{Group: s.logGroup, Offset: read.offset, MaxBytes: read.maxBytes, Term: int64(s.term)}}
	if _, err := node.Await(ctx, func(done func(struct{})) {
		s.node.Read(&node.ReadRequest{
			Groups: groups, Consistency: node.Linearizable, MinBytes: 1, MaxBytes: read.maxBytes, MaxWait: read.maxWait,
			IsCommittedOnly: read.isCommittedOnly, Done: func() { done(struct{}{}) },
		})
	}); err != nil {
		return node.GroupRead{}, err
	}
	return groups[0], groups[0].Err
}

// readRecords visits about maxBytes of records from offset on, whatever the outcome of their transactions.
func (s *shard) readRecords(ctx context.Context, offset int64, maxBytes int, visit func(*batch.Record) error) error {
	read, err := s.readBatches(ctx, logRead{offset: offset, maxBytes: maxBytes, maxWait: tickInterval})
	if err != nil {
		return err
	}
	return visitChunks(read.Chunks, func(b batch.Batch) error { return visitBatch(b, offset, visit) })
}

func visitChunks(chunks [][]byte, visit func(batch.Batch) error) error {
	for _, chunk := range chunks {
		for b := range batch.Split(chunk) {
			if err := visit(b); err != nil {
				return fmt.Errorf("%w before offset %d: %w", errBadRecord, b.GetNextOffset(), err)
			}
		}
	}
	return nil
}

func visitBatch(b batch.Batch, firstOffset int64, visit func(*batch.Record) error) error {
	var visitErr error
	err := b.VisitRecords(func(record *batch.Record) bool {
		if record.Offset >= firstOffset {
			visitErr = visit(record)
		}
		return visitErr == nil
	})
	return errors.Join(err, visitErr)
}

package coordinator

import (
	"context"
	"errors"
	"fmt"
	"time"

	"pacelog/internal/batch"
	"pacelog/internal/node"
	"pacelog/internal/retry"
)

const loadReadBytes = 1 << 20

// readLog replaces memory with the content of the log. Nothing else uses memory before isLoaded is set.
func (p *offsetsPartition) readLog() error {
	if err := p.settleEarlierWrites(); err != nil {
		return err
	}
	position, err := p.confirmTerm(p.ctx)
	if err != nil {
		return err
	}
	p.groups, p.usedBytes, p.metadataBytes = map[string]*group{}, 0, 0
	p.transactions = openTransactions{byProducer: map[int64]*pendingOffsets{}}
	offset := position.LogStart
	// Below the stable end, compaction may have purged the markers, so the node must leave out the aborted batches. A
	// read that passes the first stable end ends at a later one.
	for offset < position.StableEnd && err == nil {
		offset, err = p.replayBatches(offset, true)
	}
	for offset < position.LogEnd && err == nil {
		offset, err = p.replayBatches(offset, false)
	}
	if p.knownLogEnd = offset; errors.Is(err, errMissingMarker) {
		p.awaitStableEnd(position.LogEnd)
	}
	return err
}

// awaitStableEnd lets the next load read the records below offset as committed ones. The timeouts of their transactions bound it.
func (p *offsetsPartition) awaitStableEnd(offset int64) {
	for {
		if position, err := p.confirmTerm(p.ctx); err != nil || position.StableEnd >= offset || !retry.Sleep(p.ctx, tickInterval) {
			return
		}
	}
}

// replayBatches applies one read from offset on, and returns the offset at which to continue.
func (p *offsetsPartition) replayBatches(offset int64, isCommittedOnly bool) (int64, error) {
	read, err := p.readBatches(p.ctx, logRead{offset: offset, maxBytes: loadReadBytes, maxWait: tickInterval, isCommittedOnly: isCommittedOnly})
	if err != nil {
		return 0, err
	}
	return max(offset, read.NextOffset), visitChunks(read.Chunks, func(b batch.Batch) error {
		if b.IsControl() || b.IsTransactional() && !isCommittedOnly {
			return p.replayTransactionalBatch(b, offset)
		}
		return visitBatch(b, offset, p.replayRecord)
	})
}

type logRead struct {
	offset          int64
	maxBytes        int
	maxWait         time.Duration
	isCommittedOnly bool
}

func (p *offsetsPartition) readBatches(ctx context.Context, read logRead) (node.GroupRead, error) {
	groups := []node.GroupRead{{Group: p.logGroup, Offset: read.offset, MaxBytes: read.maxBytes, Term: int64(p.term)}}
	if _, err := node.Await(ctx, func(done func(struct{})) {
		p.node.Read(&node.ReadRequest{
			Groups: groups, Consistency: node.Linearizable, MinBytes: 1, MaxBytes: read.maxBytes, MaxWait: read.maxWait,
			IsCommittedOnly: read.isCommittedOnly, Done: func() { done(struct{}{}) },
		})
	}); err != nil {
		return node.GroupRead{}, err
	}
	return groups[0], groups[0].Err
}

// readRecords visits about maxBytes of records from offset on, whatever the outcome of their transactions.
func (p *offsetsPartition) readRecords(ctx context.Context, offset int64, maxBytes int, visit func(*batch.Record) error) error {
	read, err := p.readBatches(ctx, logRead{offset: offset, maxBytes: maxBytes, maxWait: tickInterval})
	if err != nil {
		return err
	}
	return visitChunks(read.Chunks, func(b batch.Batch) error { return visitBatch(b, offset, visit) })
}

func visitChunks(chunks [][]byte, visit func(batch.Batch) error) error {
	for _, chunk := range chunks {
		for b := range batch.Split(chunk) {
			if err := visit(b); errors.Is(err, errMissingMarker) {
				return err
			} else if err != nil {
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

package coordinator

import (
	"errors"
	"sync/atomic"
	"time"

	"pacelog/internal/batch"
	"pacelog/internal/node"
)

// termWrites tracks a node's writes to one log group in one term. An offsets partition inherits it from a predecessor of the same
// term, whose writes no election has fenced.
type termWrites struct {
	term      uint64
	lastWrite chan struct{} // closed once every write so far has its result, and is applied unless its offsets partition has closed
	// lastTransactionalWrite is the same for transactional writes, which may wait for another node and must delay no other.
	lastTransactionalWrite chan struct{}
	hasUnknownOutcome      *atomic.Bool // a write has timed out, and may still commit
}

func newTermWrites(term uint64) termWrites {
	writes := termWrites{term: term, lastWrite: make(chan struct{}), hasUnknownOutcome: new(atomic.Bool)}
	close(writes.lastWrite)
	writes.lastTransactionalWrite = writes.lastWrite
	return writes
}

// settleEarlierWrites returns nil once no write of a predecessor can commit later.
func (p *offsetsPartition) settleEarlierWrites() error {
	for _, lastWrite := range []chan struct{}{p.lastWrite, p.lastTransactionalWrite} {
		if _, isDone := await(p.ctx, p, lastWrite); !isDone {
			return p.ctx.Err()
		}
	}
	if !p.hasUnknownOutcome.Load() {
		return nil
	}
	// Entries commit in order. The barrier is a tombstone for the empty ID, which no consumer group has.
	barrier := batch.Build([]batch.Record{{Key: encodeGroupKey(""), Timestamp: time.Now().UnixMilli()}})
	result, err := node.Await(p.ctx, func(done func(node.AppendResult)) {
		p.node.Append(&node.AppendRequest{Group: p.logGroup, Batch: barrier, RequiredTerm: p.term, Timeout: appendTimeout, UsesDiskReserve: true, Done: done})
	})
	if err = errors.Join(err, result.Err); err == nil {
		p.hasUnknownOutcome.Store(false)
	}
	return err
}

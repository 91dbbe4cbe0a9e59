package coordinator

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"

	"pacelog/internal/batch"
	"pacelog/internal/retry"
)

// markerWait bounds one long poll of the marker reader.
const markerWait = time.Second

// openTransactions holds the offsets whose transaction has no marker yet. Transactional records reach memory only by
// reading the log, during the load and then in readMarkers, so a record always precedes its marker.
type openTransactions struct {
	byProducer   map[int64]*pendingOffsets
	unreadWrites []*transactionalWrite
	// Memory reflects every transactional record and marker below readOffset.
	readOffset int64
	// progress is closed and replaced after each read. It is nil while no marker reader runs.
	progress chan struct{}
}

// pendingOffsets is what a producer has written since its last marker.
type pendingOffsets struct {
	firstRecordOffset int64
	byKey             map[pendingKey]committedOffset
}

// errMissingMarker reports records whose transaction has ended without a marker in the log: compaction has purged it, or a
// recovery has lost it. Only a committed read tells their outcome.
var errMissingMarker = errors.New("a transaction has ended without a marker")

type pendingKey struct {
	group *group
	topicPartition
}

// replayTransactionalBatch holds back the offsets of a transactional batch, or ends them at a marker.
func (p *offsetsPartition) replayTransactionalBatch(b batch.Batch, firstOffset int64) error {
	producerID := b.GetProducerID()
	pending := p.transactions.byProducer[producerID]
	if b.IsControl() {
		if pending == nil {
			return nil
		}
		if start := b.GetBaseOffset() - b.DecodeMarker().OffsetCount; pending.firstRecordOffset < start {
			return fmt.Errorf("%w: producer %d has a record at offset %d, and its next marker covers those from %d", errMissingMarker, producerID, pending.firstRecordOffset, start)
		}
		for key, offset := range pending.byKey {
			key.group.addUnstableOffset(key.topicPartition, offset, -1)
			if b.IsCommitMarker() {
				key.group.setOffsetIfNewer(key.topicPartition, offset, offset.recordOffset)
			}
		}
		delete(p.transactions.byProducer, producerID)
		return nil
	}
	return visitBatch(b, firstOffset, func(record *batch.Record) error {
		g, key, offset, err := p.decodeOffset(record)
		if err != nil {
			return err
		}
		if pending == nil {
			pending = &pendingOffsets{record.Offset, map[pendingKey]committedOffset{}}
			p.transactions.byProducer[producerID] = pending
		}
		if replaced, exists := pending.byKey[pendingKey{g, key}]; exists {
			g.addUnstableOffset(key, replaced, -1)
		}
		pending.byKey[pendingKey{g, key}] = offset.evictLargeMetadata()
		g.addUnstableOffset(key, offset, 1)
		return nil
	})
}

// startMarkerReader requires the mutex. It must precede a transactional append, whose offset is then at least knownLogEnd.
func (p *offsetsPartition) startMarkerReader() {
	if p.transactions.progress == nil && p.hasOpenTransactions() {
		p.transactions.readOffset = max(p.transactions.readOffset, p.knownLogEnd)
		p.transactions.progress = make(chan struct{})
		go p.readMarkers(p.transactions.readOffset)
	}
}

func (p *offsetsPartition) hasOpenTransactions() bool {
	return len(p.transactions.byProducer)+len(p.transactions.unreadWrites) > 0
}

// readMarkers follows the log until no offset is unstable. It closes the partition, which is then loaded again, if memory
// cannot follow the log.
func (p *offsetsPartition) readMarkers(offset int64) {
	for isRunning := true; isRunning; {
		read, err := p.readBatches(p.ctx, logRead{offset: offset, maxBytes: loadReadBytes, maxWait: markerWait})
		if err != nil {
			isRunning = retry.Sleep(p.ctx, tickInterval)
			continue
		}
		p.mutex.Lock()
		err = visitChunks(read.Chunks, func(b batch.Batch) error {
			if !b.IsTransactional() {
				return nil // its writer applies it
			}
			return p.replayTransactionalBatch(b, offset)
		})
		offset = max(offset, read.NextOffset)
		if offset >= read.Position.LogEnd {
			err = errors.Join(err, p.checkForPurgedMarkers(read.Position.StableEnd))
		}
		if err != nil {
			p.logger.Warn("loading consumer groups again", "group", p.logGroup, "error", err)
			p.cancel()
		}
		p.transactions.readOffset = offset
		p.releaseReadWrites()
		close(p.transactions.progress)
		p.transactions.progress = nil
		if isRunning = err == nil && p.hasOpenTransactions(); isRunning {
			p.transactions.progress = make(chan struct{})
		}
		p.mutex.Unlock()
	}
}

// checkForPurgedMarkers returns errMissingMarker or nil. The reader must be at the log end.
func (p *offsetsPartition) checkForPurgedMarkers(stableEnd int64) error {
	for producerID, pending := range p.transactions.byProducer {
		if pending.firstRecordOffset < stableEnd {
			return fmt.Errorf("%w: producer %d has a record at offset %d, below the stable end %d", errMissingMarker, producerID, pending.firstRecordOffset, stableEnd)
		}
	}
	return nil
}

// awaitMarkers returns 0 once memory reflects the markers below logEnd, or an error code. It releases the mutex meanwhile.
func (p *offsetsPartition) awaitMarkers(ctx context.Context, logEnd int64) int16 {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	for p.transactions.progress != nil && p.transactions.readOffset < logEnd {
		progress := p.transactions.progress
		p.mutex.Unlock()
		_, isDone := await(ctx, p, progress)
		p.mutex.Lock()
		if !isDone {
			return kerr.CoordinatorLoadInProgress.Code
		}
	}
	return 0
}

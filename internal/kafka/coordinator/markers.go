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
	byProducer   map[int64]map[pendingKey]committedOffset
	unreadWrites []*transactionalWrite
	// Memory reflects every transactional record and marker below readOffset.
	readOffset int64
	// progress is closed and replaced after each read. It is nil while no marker reader runs.
	progress chan struct{}
}

type pendingKey struct {
	group *group
	topicPartition
}

// replayTransactionalBatch holds back the offsets of a transactional batch, or ends them at a marker.
func (s *shard) replayTransactionalBatch(b batch.Batch, firstOffset int64) error {
	producerID := b.GetProducerID()
	if b.IsControl() {
		for key, offset := range s.transactions.byProducer[producerID] {
			key.group.addUnstableOffset(key.topicPartition, offset, -1)
			if b.IsCommitMarker() {
				key.group.setOffsetIfNewer(key.topicPartition, offset, offset.recordOffset)
			}
		}
		delete(s.transactions.byProducer, producerID)
		return nil
	}
	return visitBatch(b, firstOffset, func(record *batch.Record) error {
		g, key, offset, err := s.decodeOffset(record)
		if err != nil {
			return err
		}
		pending := s.transactions.byProducer[producerID]
		if pending == nil {
			pending = map[pendingKey]committedOffset{}
			s.transactions.byProducer[producerID] = pending
		}
		if replaced, exists := pending[pendingKey{g, key}]; exists {
			g.addUnstableOffset(key, replaced, -1)
		}
		pending[pendingKey{g, key}] = offset.evictLargeMetadata()
		g.addUnstableOffset(key, offset, 1)
		return nil
	})
}

// startMarkerReader requires the mutex. It must precede a transactional append, whose offset is then at least knownLogEnd.
func (s *shard) startMarkerReader() {
	if s.transactions.progress == nil && s.hasOpenTransactions() {
		s.transactions.readOffset = max(s.transactions.readOffset, s.knownLogEnd)
		s.transactions.progress = make(chan struct{})
		go s.readMarkers(s.transactions.readOffset)
	}
}

func (s *shard) hasOpenTransactions() bool {
	return len(s.transactions.byProducer)+len(s.transactions.unreadWrites) > 0
}

// readMarkers follows the log until no offset is unstable. It closes the partition, which is then loaded again, if memory
// cannot follow the log.
func (s *shard) readMarkers(offset int64) {
	for isRunning := true; isRunning; {
		read, err := s.readBatches(s.ctx, logRead{offset: offset, maxBytes: loadReadBytes, maxWait: markerWait})
		if err != nil {
			isRunning = retry.Sleep(s.ctx, tickInterval)
			continue
		}
		s.mutex.Lock()
		err = visitChunks(read.Chunks, func(b batch.Batch) error {
			if !b.IsTransactional() {
				return nil // its writer applies it
			}
			return s.replayTransactionalBatch(b, offset)
		})
		offset = max(offset, read.NextOffset)
		if offset >= read.Position.LogEnd {
			err = errors.Join(err, s.checkForPurgedMarkers(read.Position.StableEnd))
		}
		if err != nil {
			s.logger.Warn("loading consumer groups again", "group", s.logGroup, "error", err)
			s.cancel()
		}
		s.transactions.readOffset = offset
		s.releaseReadWrites()
		close(s.transactions.progress)
		s.transactions.progress = nil
		if isRunning = err == nil && s.hasOpenTransactions(); isRunning {
			s.transactions.progress = make(chan struct{})
		}
		s.mutex.Unlock()
	}
}

// checkForPurgedMarkers fails if a transaction has ended without a marker in the log: compaction purges markers after
// delete.retention.ms. The reader must be at the log end.
func (s *shard) checkForPurgedMarkers(stableEnd int64) error {
	for producerID, pending := range s.transactions.byProducer {
		for _, offset := range pending {
			if offset.recordOffset < stableEnd {
				return fmt.Errorf("the record of producer %d at offset %d is below the stable end %d, but has no marker", producerID, offset.recordOffset, stableEnd)
			}
			break // the records of one transaction are all on one side of stableEnd
		}
	}
	return nil
}

// awaitMarkers returns 0 once memory reflects the markers below logEnd, or an error code. It releases the mutex meanwhile.
func (s *shard) awaitMarkers(ctx context.Context, logEnd int64) int16 {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	for s.transactions.progress != nil && s.transactions.readOffset < logEnd {
		progress := s.transactions.progress
		s.mutex.Unlock()
		_, isDone := await(ctx, s, progress)
		s.mutex.Lock()
		if !isDone {
			return kerr.CoordinatorLoadInProgress.Code
		}
	}
	return 0
}

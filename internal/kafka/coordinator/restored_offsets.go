package coordinator

import (
	"context"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"

	"pacelog/internal/batch"
	"pacelog/internal/controller"
	"pacelog/internal/ids"
	"pacelog/internal/node"
)

// resumeTimeout bounds the time by which storeResumedOffsets delays a fetch.
const resumeTimeout = time.Second

// isResumed reports that a restored offset was raised and stored while its topic had a subscriber. That consumer has
// started from it, so the backup no longer explains a later log start above it. The mark is a commit time equal to the
// restore's end, negated for a fallback offset. A later restore therefore clears it.
func (o committedOffset) isResumed(restore controller.RestoreState) bool {
	return restore.FinishMillis > 0 && max(o.commitMillis, -o.commitMillis) == restore.FinishMillis
}

// raiseRestoredOffsets moves the offsets that come from a backup up to their log starts. A backup captures offsets before
// records, so retention may have passed one whose consumer never lagged. That consumer would reset to the log end.
// Only a resumed offset is served without its log start. The caller does not hold the mutex.
func (s *shard) raiseRestoredOffsets(ctx context.Context, groupID string, offsets map[topicPartition]committedOffset) int16 {
	restore := s.node.GetCatalog().Restore
	var keys []topicPartition
	var groups []ids.Group
	for key, committed := range offsets {
		if restore.HasGroup(committed.logGroup) && committed.offset >= 0 && (restore.HasTime(committed.commitMillis) || committed.isResumed(restore)) {
			keys, groups = append(keys, key), append(groups, committed.logGroup)
		}
	}
	if len(keys) == 0 {
		return 0
	}
	logStarts, err := node.Await(ctx, func(done func(map[ids.Group]int64)) { s.node.GetLogStarts(groups, done) })
	newlyResumed := map[topicPartition]committedOffset{}
	for _, key := range keys {
		committed := offsets[key]
		logStart, isKnown := logStarts[committed.logGroup]
		if err != nil || !isKnown && !committed.isResumed(restore) {
			return kerr.CoordinatorLoadInProgress.Code
		}
		if committed.offset < logStart {
			committed.offset, committed.leaderEpoch = logStart, -1
			offsets[key] = committed
		}
		if restore.FinishMillis > 0 && !committed.isResumed(restore) {
			newlyResumed[key] = committed
		}
	}
	if len(newlyResumed) > 0 {
		s.storeResumedOffsets(ctx, groupID, newlyResumed, restore.FinishMillis)
	}
	return 0
}

// storeResumedOffsets stores the raised offsets of subscribed topics. After a failure, the next fetch tries again.
func (s *shard) storeResumedOffsets(ctx context.Context, groupID string, offsets map[topicPartition]committedOffset, finishMillis int64) {
	ctx, cancel := context.WithTimeout(ctx, resumeTimeout)
	defer cancel()
	s.mutex.Lock()
	// The records must not follow a commit or a deletion that memory does not show yet.
	for g := s.groups[groupID]; g != nil && g.pendingWriteCount > 0; g = s.groups[groupID] {
		lastWrite := s.lastWrite
		s.mutex.Unlock()
		if _, isDone := await(ctx, s, lastWrite); !isDone || ctx.Err() != nil || s.ctx.Err() != nil {
			return
		}
		s.mutex.Lock()
	}
	var codes <-chan int16
	if g := s.groups[groupID]; g != nil && s.ctx.Err() == nil {
		codes = g.writeResumedOffsets(offsets, finishMillis)
	}
	s.mutex.Unlock()
	if codes != nil {
		await(ctx, s, codes)
	}
}

// writeResumedOffsets omits the offsets that have changed since they were selected. It returns nil if none remains.
func (g *group) writeResumedOffsets(offsets map[topicPartition]committedOffset, finishMillis int64) <-chan int16 {
	subscribedTopics, _ := g.getSubscribedTopics() // none while they are evicted, which a join ends
	var keys []topicPartition
	var records []batch.Record
	for key, offset := range offsets {
		stored := g.offsets[key]
		if !subscribedTopics[key.topic] || stored.logGroup != offset.logGroup || stored.recordOffset != offset.recordOffset {
			continue
		}
		if offset.commitMillis = finishMillis; stored.isFallback() {
			offset.commitMillis = -finishMillis
		}
		offsets[key] = offset
		keys, records = append(keys, key), append(records, encodeOffset(g.id, key, offset))
	}
	if len(records) == 0 {
		return nil
	}
	return g.write(records, func(code int16) {
		if code == 0 {
			for index, key := range keys {
				g.setOffset(key, offsets[key], records[index].Offset)
			}
		}
	})
}

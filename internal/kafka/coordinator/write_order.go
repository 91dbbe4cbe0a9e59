package coordinator

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/twmb/franz-go/pkg/kerr"
)

// writeOrder makes requests that change the same offset submit their writes in the order of their arrival. Their
// waits for the shard's load and for confirmations end in any order, and a client that has abandoned one request
// sends the next on another connection.
type writeOrder struct {
	mutex   sync.Mutex
	pending map[writeScope][]*orderedWrite

	lastArrivalSequence atomic.Uint64
	// deletionSequences has the arrival sequence of each scope's last deletion, if that is above evictedSequence.
	deletionSequences map[writeScope]uint64
	evictedSequence   uint64
}

// maxDeletionCount bounds writeOrder.deletionSequences.
const maxDeletionCount = 1024

// CommitStream is the state of one connection's commits, which are served one at a time. Commits that are still
// unread when the client closes the connection count as having arrived with the last request before them, so they
// do not undo what the client commits or deletes on its next connection.
type CommitStream struct {
	isClosedByClient func() bool // nil for a stream that never closes
	arrivalSequence  uint64      // was allocated before the client closed the connection, unless that close is delayed

	waitForDelayedClose func()
	id                  uint64 // the first sequence that was allocated for the stream
	openSequence        uint64 // precedes the opening of the connection
	previousSequence    uint64 // arrivalSequence before the current request
}

// NewCommitStream returns the stream of a connection that was opened after arrivalSequence was allocated.
func NewCommitStream(arrivalSequence uint64, isClosedByClient func() bool, waitForDelayedClose func()) CommitStream {
	return CommitStream{
		isClosedByClient: isClosedByClient, waitForDelayedClose: waitForDelayedClose,
		arrivalSequence: arrivalSequence, openSequence: arrivalSequence,
	}
}

// isClosed polls the connection. What precedes a false result also precedes every request that is sent after the close.
func (s *CommitStream) isClosed() bool { return s.isClosedByClient != nil && s.isClosedByClient() }

// detectDelayedClose waits for a close that follows the current request, which then counts as having been unread at
// that close. The caller holds no mutex.
func (s *CommitStream) detectDelayedClose() bool {
	if s.isClosedByClient == nil {
		return false
	}
	if s.waitForDelayedClose(); !s.isClosed() {
		return false
	}
	s.arrivalSequence = s.previousSequence
	return true
}

// rewindsOtherStream reports whether offset is below one that another connection has stored since s was opened.
// Arrival sequences cannot order the two, because a request before this commit may have been retransmitted with it.
func (s *CommitStream) rewindsOtherStream(offset int64, stored committedOffset) bool {
	return offset < stored.offset && stored.streamID != s.id && stored.arrivalSequence > s.openSequence
}

// AllocateArrivalSequence returns a sequence above those of all requests so far.
func (c *Coordinator) AllocateArrivalSequence() uint64 {
	return c.writeOrder.lastArrivalSequence.Add(1)
}

// AssignArrivalSequence precedes a delay of the stream's unread commits. It has no effect on a closed stream.
func (c *Coordinator) AssignArrivalSequence(stream *CommitStream) {
	c.writeOrder.assignSequence(stream)
}

func (o *writeOrder) assignSequence(stream *CommitStream) {
	sequence := o.lastArrivalSequence.Add(1)
	stream.id, stream.previousSequence = cmp.Or(stream.id, sequence), stream.arrivalSequence
	if !stream.isClosed() {
		stream.arrivalSequence = sequence
	}
}

// recordDeletion must precede the release of write, which deletes scope.
func (o *writeOrder) recordDeletion(write *orderedWrite, scope writeScope) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if o.deletionSequences == nil || len(o.deletionSequences) == maxDeletionCount {
		for _, sequence := range o.deletionSequences {
			o.evictedSequence = max(o.evictedSequence, sequence)
		}
		o.deletionSequences = map[writeScope]uint64{}
	}
	o.deletionSequences[scope] = max(o.deletionSequences[scope], write.arrivalSequence)
}

// mayBeDeletedAfter reports whether a deletion of the offset may have arrived after arrivalSequence.
func (o *writeOrder) mayBeDeletedAfter(groupID string, key topicPartition, arrivalSequence uint64) bool {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	offsetScope, groupScope := writeScope{groupID: groupID, key: key}, writeScope{groupID: groupID, isWholeGroup: true}
	return max(o.deletionSequences[offsetScope], o.deletionSequences[groupScope], o.evictedSequence) > arrivalSequence
}

// writeScope is one offset of a consumer group, or with isWholeGroup all of them.
type writeScope struct {
	groupID      string
	key          topicPartition
	isWholeGroup bool
}

// orderedWrite is a request from its arrival until it has submitted its write or failed.
type orderedWrite struct {
	predecessors map[chan struct{}]bool // their released channels
	released     chan struct{}
	release      func() // idempotent

	arrivalSequence uint64
}

// admitDeletion gives a registered deletion the sequence of its request, so that it supersedes no later commit of stream.
// It returns an error code for a closed stream, because a commit of the client's next connection may precede w.
func (w *orderedWrite) admitDeletion(stream *CommitStream) int16 {
	if stream.isClosed() {
		return kerr.RequestTimedOut.Code
	}
	w.arrivalSequence = stream.arrivalSequence
	return 0
}

func (w *orderedWrite) addPredecessors(writes []*orderedWrite) {
	for _, earlier := range writes {
		w.predecessors[earlier.released] = true
	}
}

// registerOffsets registers a request that changes the offsets of keys. The caller must release the result.
func (o *writeOrder) registerOffsets(groupID string, keys []topicPartition) *orderedWrite {
	scopes := make([]writeScope, len(keys))
	for index, key := range keys {
		scopes[index] = writeScope{groupID: groupID, key: key}
	}
	o.mutex.Lock()
	defer o.mutex.Unlock()
	write := o.registerScopes(scopes)
	write.addPredecessors(o.pending[writeScope{groupID: groupID, isWholeGroup: true}])
	return write
}

// registerGroup registers a request that changes every offset of groupID. The caller must release the result.
func (o *writeOrder) registerGroup(groupID string) *orderedWrite {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	write := o.registerScopes([]writeScope{{groupID: groupID, isWholeGroup: true}})
	for scope, writes := range o.pending {
		if scope.groupID == groupID && !scope.isWholeGroup {
			write.addPredecessors(writes)
		}
	}
	return write
}

// registerScopes requires the mutex. scopes may have duplicates.
func (o *writeOrder) registerScopes(scopes []writeScope) *orderedWrite {
	if o.pending == nil {
		o.pending = map[writeScope][]*orderedWrite{}
	}
	write := &orderedWrite{predecessors: map[chan struct{}]bool{}, released: make(chan struct{}), arrivalSequence: o.lastArrivalSequence.Add(1)}
	for _, scope := range scopes {
		if writes := o.pending[scope]; len(writes) == 0 || writes[len(writes)-1] != write {
			write.addPredecessors(writes)
			o.pending[scope] = append(writes, write)
		}
	}
	write.release = sync.OnceFunc(func() {
		o.mutex.Lock()
		defer o.mutex.Unlock()
		for _, scope := range scopes {
			o.pending[scope] = slices.DeleteFunc(o.pending[scope], func(other *orderedWrite) bool { return other == write })
			if len(o.pending[scope]) == 0 {
				delete(o.pending, scope)
			}
		}
		close(write.released)
	})
	return write
}

// awaitPredecessors returns 0 once every earlier request in write's scopes has submitted its write or failed, or an
// error code after requestTimeout. The caller does not hold the mutex.
func (s *shard) awaitPredecessors(ctx context.Context, write *orderedWrite) int16 {
	if len(write.predecessors) == 0 {
		return 0
	}
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	for released := range write.predecessors {
		if _, isDone := await(ctx, s, released); !isDone {
			return kerr.CoordinatorLoadInProgress.Code
		}
	}
	return 0
}

// awaitEarlierWrites is awaitPredecessors for a request that also needs their writes applied to memory.
func (s *shard) awaitEarlierWrites(ctx context.Context, write *orderedWrite) int16 {
	if code := s.awaitPredecessors(ctx, write); code != 0 {
		return code
	}
	s.mutex.Lock()
	lastWrite := s.lastWrite
	s.mutex.Unlock()
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	if _, isDone := await(ctx, s, lastWrite); !isDone {
		return kerr.NotCoordinator.Code
	}
	return 0
}

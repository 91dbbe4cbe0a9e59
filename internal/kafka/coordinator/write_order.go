package coordinator

import (
	"context"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"

	"pacelog/internal/ids"
)

// writeOrder makes requests that change the same offset submit their writes in the order of their arrival. Their
// waits for the offsets partition's load and for confirmations end in any order, and a client that has abandoned one request
// sends the next on another connection.
type writeOrder struct {
	mutex   sync.Mutex
	pending map[writeScope][]*orderedWrite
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
	write := &orderedWrite{predecessors: map[chan struct{}]bool{}, released: make(chan struct{})}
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
func (p *offsetsPartition) awaitPredecessors(ctx context.Context, write *orderedWrite) int16 {
	if len(write.predecessors) == 0 {
		return 0
	}
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	for released := range write.predecessors {
		if _, isDone := await(ctx, p, released); !isDone {
			return kerr.CoordinatorLoadInProgress.Code
		}
	}
	return 0
}

// awaitEarlierWrites is awaitPredecessors for a request that also needs their writes applied to memory.
func (p *offsetsPartition) awaitEarlierWrites(ctx context.Context, write *orderedWrite) int16 {
	if code := p.awaitPredecessors(ctx, write); code != 0 {
		return code
	}
	p.mutex.Lock()
	lastWrite := p.lastWrite
	p.mutex.Unlock()
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	if _, isDone := await(ctx, p, lastWrite); !isDone {
		return kerr.NotCoordinator.Code
	}
	return 0
}

// CommitArrival orders an OffsetCommit among those of other connections.
type CommitArrival struct {
	// Time, by the loop's clock, is when the request was read, or with IsAbandoned when it had reached this host at the latest.
	Time time.Duration
	// IsAbandoned means that the client had closed the connection by the time the request was read.
	IsAbandoned bool
}

// dropOvertakenOffsets removes the offsets of an abandoned commit that a commit or deletion with a waiting client has overtaken. They
// count as stored just before that one. All earlier writes must have been applied.
func (g *group) dropOvertakenOffsets(offsets map[topicPartition]committedOffset, arrival CommitArrival) {
	arrivalTime := max(arrival.Time, 0)
	deletions := slices.DeleteFunc(slices.Clone(g.partition.deletions), func(d recentDeletion) bool { return d.groupID != g.id || d.readTime <= arrivalTime })
	maps.DeleteFunc(offsets, func(key topicPartition, offset committedOffset) bool {
		stored := g.offsets.getOffset(key)
		return stored.logGroup == offset.logGroup && stored.awaitedCommitTime > arrivalTime ||
			slices.ContainsFunc(deletions, func(d recentDeletion) bool { return d.coversLogGroup(offset.logGroup) })
	})
}

// recentDeletion is a successful OffsetDelete, or with isWholeGroup the deletion of a consumer group.
type recentDeletion struct {
	groupID      string
	readTime     time.Duration // as CommitArrival.Time
	logGroups    []ids.Group   // sorted
	isWholeGroup bool
}

func (d recentDeletion) coversLogGroup(id ids.Group) bool {
	_, exists := slices.BinarySearch(d.logGroups, id)
	return exists || d.isWholeGroup
}

// These bound offsetsPartition.deletions, which holds the latest one at any size. An abandoned commit can undo one that it has evicted.
const (
	maxRecentDeletionCount = 1024
	maxDeletedOffsetCount  = 32 << 10
)

// noteDeletion requires the mutex. deletion.logGroups may be unsorted, and have duplicates.
func (p *offsetsPartition) noteDeletion(deletion recentDeletion) {
	slices.Sort(deletion.logGroups)
	deletion.groupID, deletion.logGroups = strings.Clone(deletion.groupID), slices.Clone(slices.Compact(deletion.logGroups))
	start, offsetCount := len(p.deletions), len(deletion.logGroups)
	for ; start > 0 && len(p.deletions)-start+1 < maxRecentDeletionCount; start-- {
		if offsetCount += len(p.deletions[start-1].logGroups); offsetCount > maxDeletedOffsetCount {
			break
		}
	}
	p.deletions = append(slices.Delete(p.deletions, 0, start), deletion)
}

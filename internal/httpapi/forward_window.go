package httpapi

import (
	"context"
	"fmt"
	"sync"

	"golang.org/x/sync/semaphore"

	"pacelog/internal/batch"
	"pacelog/internal/ids"
	"pacelog/internal/node"
	"pacelog/internal/transport"
)

// These bound the forwarded batches that have no answer yet.
const (
	// maxLiveAppendBytes applies to all connections that replication uses. Further batches use the Bulk lane.
	maxLiveAppendBytes = 256 << 10
	// maxNodeAppendBytes leaves room in a peer's Bulk queue for backfill, reads and reports.
	maxNodeAppendBytes = 3 * batch.MaxBytes
	// maxGroupAppendBytes keeps a stalled group from taking all of maxNodeAppendBytes.
	maxGroupAppendBytes = batch.MaxBytes
)

// byteWindows has a semaphore for each key that is in use.
type byteWindows[K comparable] struct {
	mutex   sync.Mutex
	windows map[K]*byteWindow
}

type byteWindow struct {
	*semaphore.Weighted
	userCount int
}

type replicaKey struct {
	node  ids.Node
	group ids.Group
}

// addUsers returns the window of key, and forgets it once it has no user.
func (w *byteWindows[K]) addUsers(key K, capacityBytes int64, count int) *byteWindow {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.windows == nil {
		w.windows = map[K]*byteWindow{}
	}
	window := w.windows[key]
	if window == nil {
		window = &byteWindow{Weighted: semaphore.NewWeighted(capacityBytes)}
		w.windows[key] = window
	}
	if window.userCount += count; window.userCount == 0 {
		delete(w.windows, key)
	}
	return window
}

func (w *byteWindows[K]) acquireBytes(ctx context.Context, key K, capacityBytes, byteCount int64) (release func(), err error) {
	window := w.addUsers(key, capacityBytes, 1)
	if err := window.Acquire(ctx, byteCount); err != nil {
		w.addUsers(key, capacityBytes, -1)
		return nil, err
	}
	return func() {
		window.Release(byteCount)
		w.addUsers(key, capacityBytes, -1)
	}, nil
}

// reserveLane keeps records from queuing ahead of Raft's messages. An append waits up to half its timeout.
func (s *Server) reserveLane(request *groupRequest, target ids.Node) (lane transport.Lane, release func(), err error) {
	batchBytes := int64(len(request.batch))
	if request.kind.isRead() { // Its first batch is returned whatever maxBytes is.
		return transport.Bulk, func() {}, nil
	}
	if s.liveAppendBytes.TryAcquire(batchBytes) {
		return transport.Live, func() { s.liveAppendBytes.Release(batchBytes) }, nil
	}
	ctx, cancel := context.WithTimeout(s.stopContext, request.timeout/2)
	defer cancel()
	if releaseGroup, err := s.groupWindows.acquireBytes(ctx, replicaKey{target, request.group}, maxGroupAppendBytes, batchBytes); err == nil {
		if releaseNode, err := s.nodeWindows.acquireBytes(ctx, target, maxNodeAppendBytes, batchBytes); err == nil {
			return transport.Bulk, func() { releaseNode(); releaseGroup() }, nil
		}
		releaseGroup()
	}
	return 0, nil, fmt.Errorf("%w: node %d has not answered the appends that this node forwarded earlier", node.ErrOverloaded, target)
}

package cli

import (
	"sync"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"
)

const (
	rateInterval         = time.Second
	minTransferBytes     = 512 << 10
	maxFetchBytes        = 50 << 20
	maxGroupFetchBytes   = 1 << 20
	maxRecordHeaderBytes = 16 // the lengths and deltas of a small record
	// stallTimeout is below the default --timeout, and above the time of minTransferBytes on a link of 250 kbit/s.
	stallTimeout = 20 * time.Second
)

// transferWindow limits the bytes in flight to those transferred in the last one to two rateIntervals. franz-go
// allows 10 s for a request of any size and repeats it unchanged, so an oversized request never succeeds.
type transferWindow struct {
	mutex                       sync.Mutex
	released                    sync.Cond
	intervalStart               time.Time
	currentBytes, previousBytes int
	pendingBytes                int // acquired in generation
	generation                  int // the number of stalls
}

func newTransferWindow() *transferWindow {
	w := &transferWindow{intervalStart: time.Now()}
	w.released.L = &w.mutex
	return w
}

// advanceInterval requires mutex.
func (w *transferWindow) advanceInterval() {
	elapsed := time.Since(w.intervalStart)
	if elapsed < rateInterval {
		return
	}
	if elapsed >= 2*rateInterval {
		w.currentBytes = 0
	}
	w.previousBytes, w.currentBytes = w.currentBytes, 0
	w.intervalStart = w.intervalStart.Add(elapsed.Truncate(rateInterval))
}

// computeLimit requires mutex.
func (w *transferWindow) computeLimit() int {
	w.advanceInterval()
	return max(minTransferBytes, w.previousBytes+w.currentBytes)
}

// acquireBytes blocks until size fits into the window. Any size fits into an empty window. After stallTimeout without
// a release, the pending bytes stop counting, so that an unavailable group does not block the others.
func (w *transferWindow) acquireBytes(size int) (generation int) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for w.pendingBytes > 0 && w.pendingBytes+size > minTransferBytes && w.pendingBytes+size > w.computeLimit() {
		timer := time.AfterFunc(stallTimeout, w.startGeneration)
		w.released.Wait()
		timer.Stop()
	}
	w.pendingBytes += size
	return w.generation
}

func (w *transferWindow) startGeneration() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.generation++
	w.pendingBytes = 0
	w.released.Signal()
}

// releaseBytes counts size bytes, acquired in generation, as transferred.
func (w *transferWindow) releaseBytes(size, generation int) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.advanceInterval()
	w.currentBytes += size
	if generation == w.generation {
		w.pendingBytes -= size
	}
	w.released.Signal()
}

// OnBrokerE2E implements kgo.HookBrokerE2E. It counts fetch responses with their size on the wire.
func (w *transferWindow) OnBrokerE2E(_ kgo.BrokerMetadata, key int16, exchange kgo.BrokerE2E) {
	if key == kmsg.Fetch.Int16() && exchange.Err() == nil {
		w.mutex.Lock()
		defer w.mutex.Unlock()
		w.advanceInterval()
		w.currentBytes += exchange.BytesRead
	}
}

// getFetchLimit divides the window among the concurrent fetches from nodeCount nodes.
func (w *transferWindow) getFetchLimit(nodeCount int) int32 {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return int32(min(w.computeLimit()/max(nodeCount, 1), maxFetchBytes))
}

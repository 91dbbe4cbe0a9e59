package httpapi

import (
	"fmt"
	"time"

	"pacelog/internal/node"
)

// A lookup asks each partition that no partitioner selects for its key, and such a partition usually has no misplaced key at all.
// If the memory is too small for a complete index of each, it gets an on-demand index. That holds only misplaced keys, and has a
// goroutine and a queue only while it has queries. Otherwise it is parked, and keyIndexes.mutex guards it.

const (
	// onDemandIndexBytes is charged for an on-demand index besides its entries.
	onDemandIndexBytes = 1 << 10
	// maxRunningOnDemandCount bounds the goroutines and queues, which are not charged.
	maxRunningOnDemandCount = 256
)

var errOnDemandIndexesBusy = fmt.Errorf("%w: the leader is searching %d other partitions for keys; retry", node.ErrUnavailable, maxRunningOnDemandCount)

// reserveSearchBytes is for what every search of the topic needs: an on-demand index, or a misplaced key. It may exceed the limit by the
// eighth that mustYield tolerates, so that full indexes do not fail the lookups of the keys that they hold.
func (k *keyOffsets) reserveSearchBytes(byteCount int64) bool {
	if !k.server.reserveKeyIndexBytes(byteCount, k.server.config.Limits.KeyIndexBytes/8*9) && !k.reserveWithinShare(byteCount) {
		return false
	}
	k.share.usedBytes.Add(byteCount)
	return true
}

func (k *keyOffsets) reserveOnDemandIndex() bool {
	k.isOnDemand = k.reserveSearchBytes(onDemandIndexBytes)
	return k.isOnDemand
}

// tryEndOnDemand charges a running on-demand index for its goroutine, which then stays.
func (x *keyIndex) tryEndOnDemand() bool {
	if !x.offsets.reserveBytes(keyIndexOverheadBytes-onDemandIndexBytes, false) {
		return false
	}
	indexes := &x.server.keyIndexes
	indexes.mutex.Lock()
	defer indexes.mutex.Unlock()
	indexes.runningOnDemandCount--
	x.offsets.isOnDemand = false
	return true
}

// tryPark ends the goroutine of an on-demand index, unless it has a query.
func (x *keyIndex) tryPark() bool {
	indexes := &x.server.keyIndexes
	indexes.mutex.Lock()
	defer indexes.mutex.Unlock()
	if len(x.queries) > 0 {
		return false
	}
	indexes.runningOnDemandCount--
	x.queries, x.removals = nil, removalTimes{} // No optional query uses the times.
	if x.expiryTimer == nil {
		x.expiryTimer = time.AfterFunc(contendedKeyIndexLifetime, x.dropIfParkedAndExpired)
	} else {
		x.expiryTimer.Reset(contendedKeyIndexLifetime)
	}
	return true
}

func (x *keyIndex) dropIfParkedAndExpired() {
	indexes := &x.server.keyIndexes
	indexes.mutex.Lock()
	defer indexes.mutex.Unlock()
	switch {
	case x.queries != nil || indexes.byGroup[x.group] != x:
	case x.isExpired() || x.server.stopContext.Err() != nil:
		x.releaseMemory()
	default:
		x.expiryTimer.Reset(contendedKeyIndexLifetime)
	}
}

package replica

import (
	"cmp"
	"slices"
)

// markFullWindow precedes the proposal of a Kafka producer's batch. If that is the last one that it may have in flight, its
// further records wait for the answer to the oldest, whose outcome therefore gets the time. known may be nil.
func (r *Replica) markFullWindow(known *producer) {
	const oldestIndex = windowLength - 2
	if known == nil || known.windowCount <= oldestIndex || known.window[oldestIndex].offset < r.state.NextOffset {
		return
	}
	// Waiting duplicates are out of order, and can only make this search miss.
	index, isFound := slices.BinarySearchFunc(r.waiters, known.window[oldestIndex].offset, func(w waiter, offset int64) int {
		return cmp.Compare(w.outcome.BaseOffset, offset)
	})
	if isFound {
		r.waiters[index].outcome.WindowFullTime = r.host.Now()
	}
}

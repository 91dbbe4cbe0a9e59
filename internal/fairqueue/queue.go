// Package fairqueue orders waiting flows so that their groups get equal numbers of bytes, and the flows of a group
// equal parts of those. It is self-clocked fair queueing: the flow with the lowest virtual finish time goes next, and
// sets the virtual time. An idle flow has no state.
//
// When clients time out before a round ends, fair shares alone would serve an arbitrary subset of them each time. The
// retries of a group therefore pool their shares, and take those turns in the order of their first attempts. The groups
// that are due then go in the order of their last service, however long their clients have been away.
package fairqueue

import "time"

const (
	// creditBytes is how much of its unused service a group keeps, for items that pass the queue.
	creditBytes = 16 << 10
	// goldenRatio, as a fraction of 2^16, generates evenly spread phases.
	goldenRatio = 40503
)

// Group is the flows that share one part of the service. The zero value is ready to use.
type Group[T any] struct {
	flowCount int // includes retries
	// overtakeTime is the virtual finish time of the last item that passed the queue, if that was in busyPeriod.
	overtakeTime int64
	busyPeriod   uint64

	retries Heap[*Flow[T]] // by the time of the first attempt
	// retryTurn is in the queue while there are retries. Its Value is the oldest. Each is charged after its service, so
	// that it needs no progress of its own: the next turn comes at nextRetryTime.
	retryTurn     Item[*Flow[T]]
	nextRetryTime int64
	// finishTime is when the group has earned all that it was served. If that has passed, it ranks the group among those that are due.
	finishTime int64
}

// Flow is one sender in one group. The queue knows only the size of its next item.
type Flow[T any] struct {
	Value T
	Group *Group[T]

	turn Item[*Flow[T]] // in Group.retries if isRetry, and otherwise in Queue.turns
	size int
	// remainingTime is the virtual time that the item still had to wait when it was removed, or 0.
	remainingTime      int64
	wasServed, isRetry bool
}

// IsQueued reports whether f is between a push and Serve or Remove.
func (f *Flow[T]) IsQueued() bool { return f.turn.IsInHeap() }

// Queue holds the waiting flows. The zero value is ready to use.
type Queue[T any] struct {
	turns       Heap[*Flow[T]] // by virtual finish time
	virtualTime int64          // bytes that a group would have received if it had always waited
	groupCount  int
	busyPeriod  uint64 // increases whenever the empty queue gets a flow
	phase       uint16
	hasTimeouts bool // an item has timed out, or a retry has arrived, since a service last emptied the queue
}

// GetGroupCount returns the number of groups with a queued flow.
func (q *Queue[T]) GetGroupCount() int { return q.groupCount }

// GetFirst returns the flow whose turn it is, or nil.
func (q *Queue[T]) GetFirst() *Flow[T] {
	if first := q.turns.GetFirst(); first != nil {
		return first.Value
	}
	return nil
}

func (g *Group[T]) getCost(size int) int64 { return int64(size) * int64(g.flowCount+1) }

func (q *Queue[T]) getOvertakeStart(group *Group[T]) int64 {
	if group.busyPeriod != q.busyPeriod {
		return q.virtualTime - creditBytes
	}
	return max(group.overtakeTime, q.virtualTime-creditBytes)
}

// CanOvertake reports whether an item of a new flow would finish before every queued one, given its group's credit.
func (q *Queue[T]) CanOvertake(group *Group[T], size int) bool {
	first := q.turns.GetFirst()
	return first == nil || q.getOvertakeStart(group)+group.getCost(size) <= max(first.key, q.virtualTime)
}

// RecordOvertaking charges an item that was served without being queued, so that such items starve no flow.
func (q *Queue[T]) RecordOvertaking(group *Group[T], size int) {
	if q.groupCount > 0 {
		group.overtakeTime, group.busyPeriod = q.getOvertakeStart(group)+int64(size), q.busyPeriod
	}
}

// Push queues a flow whose next item has size bytes. After Remove, the item keeps the progress that it had made.
func (q *Queue[T]) Push(flow *Flow[T], size int) {
	cost := flow.Group.getCost(size)
	switch {
	case q.hasTimeouts && flow.Group.flowCount == 0:
		// It would otherwise time out behind the retries, and its client may return much later.
		cost = min(cost, flow.Group.finishTime-q.virtualTime)
	case flow.remainingTime > 0:
		cost = min(cost, flow.remainingTime)
	case !flow.wasServed && flow.Group.flowCount == 0:
		// Equal items that arrive together would also finish together, and nothing could be served between them. Within
		// a group, the rising flowCount spreads them in the order of their arrival.
		q.phase += goldenRatio
		cost = 1 + cost*int64(q.phase)>>16
	}
	q.addFlow(flow, size, false)
	q.turns.SetKey(&flow.turn, q.virtualTime+cost)
}

// PushRetry queues a flow whose next item of size bytes has waited in vain, from firstAttemptTime.
func (q *Queue[T]) PushRetry(flow *Flow[T], size int, firstAttemptTime time.Duration) {
	q.addFlow(flow, size, true)
	q.hasTimeouts = true
	flow.Group.retries.SetKey(&flow.turn, int64(firstAttemptTime))
	q.updateRetryTurn(flow.Group)
}

// RecordTimeout notes that an item has waited in vain. Its client may send no retry, or none that is recognized as one.
func (q *Queue[T]) RecordTimeout() { q.hasTimeouts = true }

func (q *Queue[T]) addFlow(flow *Flow[T], size int, isRetry bool) {
	if q.groupCount == 0 {
		q.busyPeriod++
	}
	if flow.Group.flowCount == 0 {
		q.groupCount++
	}
	flow.Group.flowCount++
	flow.turn.Value, flow.size, flow.remainingTime, flow.isRetry = flow, size, 0, isRetry
}

func (q *Queue[T]) updateRetryTurn(group *Group[T]) {
	oldest := group.retries.GetFirst()
	if oldest == nil {
		q.turns.Remove(&group.retryTurn)
		group.retryTurn.Value = nil
		return
	}
	// By finishTime, the retries also get the shares that the group's other flows have not used before their timeouts.
	dueTime := max(group.nextRetryTime, q.virtualTime+1)
	if group.retryTurn.Value = oldest.Value; group.retryTurn.IsInHeap() {
		dueTime = max(group.nextRetryTime, group.retryTurn.key)
	}
	q.turns.SetKey(&group.retryTurn, min(dueTime, group.finishTime))
}

// Serve removes the first flow, whose item has been served.
func (q *Queue[T]) Serve(flow *Flow[T]) {
	q.virtualTime = max(q.virtualTime+1, q.turns.GetFirst().key) // equal items keep their order in the next round
	group := flow.Group
	if group.finishTime = max(group.finishTime, q.virtualTime) + int64(flow.size); flow.isRetry {
		group.nextRetryTime = q.virtualTime + int64(flow.size)*int64(group.flowCount)/int64(group.retries.GetLength())
	}
	q.turns.Remove(&group.retryTurn)
	q.Remove(flow)
	q.updateRetryTurn(group)
	q.hasTimeouts = q.hasTimeouts && q.groupCount > 0
	flow.remainingTime, flow.wasServed = 0, true
}

// Remove takes a queued flow out without serving it.
func (q *Queue[T]) Remove(flow *Flow[T]) {
	if flow.isRetry {
		flow.Group.retries.Remove(&flow.turn)
		q.updateRetryTurn(flow.Group)
	} else {
		q.turns.Remove(&flow.turn)
		flow.remainingTime = max(1, flow.turn.key-q.virtualTime)
	}
	if flow.Group.flowCount--; flow.Group.flowCount == 0 {
		q.groupCount--
	}
}

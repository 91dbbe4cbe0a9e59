// Package fairqueue orders waiting flows so that their groups get equal numbers of bytes, and the flows of a group
// equal parts of those. It is self-clocked fair queueing: the flow with the lowest virtual finish time goes next, and
// sets the virtual time. An idle flow has no state.
package fairqueue

import "container/heap"

const (
	// creditBytes is how much of its unused service a group keeps, for items that pass the queue.
	creditBytes = 16 << 10
	// goldenRatio, as a fraction of 2^16, generates evenly spread phases.
	goldenRatio = 40503
)

// Group is the flows that share one part of the service. The zero value is ready to use.
type Group struct {
	flowCount int
	// overtakeTime is the virtual finish time of the last item that passed the queue, if that was in busyPeriod.
	overtakeTime int64
	busyPeriod   uint64
}

// Flow is one sender in one group. The queue knows only the size of its next item.
type Flow[T any] struct {
	Value T
	Group *Group

	position   int // in the heap, from 1; 0 while the flow is not queued
	finishTime int64
	// remainingTime is the virtual time that the item still had to wait when it was removed, or 0.
	remainingTime int64
	wasServed     bool
}

// IsQueued reports whether f is between Push and Serve or Remove.
func (f *Flow[T]) IsQueued() bool { return f.position > 0 }

// Queue holds the waiting flows. The zero value is ready to use.
type Queue[T any] struct {
	flows       flowHeap[T]
	virtualTime int64 // bytes that a group would have received if it had always waited
	groupCount  int
	busyPeriod  uint64 // increases whenever the empty queue gets a flow
	phase       uint16
}

// GetGroupCount returns the number of groups with a queued flow.
func (q *Queue[T]) GetGroupCount() int { return q.groupCount }

// GetFirst returns the flow whose turn it is, or nil.
func (q *Queue[T]) GetFirst() *Flow[T] {
	if len(q.flows) == 0 {
		return nil
	}
	return q.flows[0]
}

func (g *Group) getCost(size int) int64 { return int64(size) * int64(g.flowCount+1) }

func (q *Queue[T]) getOvertakeStart(group *Group) int64 {
	if group.busyPeriod != q.busyPeriod {
		return q.virtualTime - creditBytes
	}
	return max(group.overtakeTime, q.virtualTime-creditBytes)
}

// CanOvertake reports whether an item of a new flow would finish before every queued one, given its group's credit.
func (q *Queue[T]) CanOvertake(group *Group, size int) bool {
	return len(q.flows) == 0 || q.getOvertakeStart(group)+group.getCost(size) <= q.flows[0].finishTime
}

// RecordOvertaking charges an item that was served without being queued, so that such items starve no flow.
func (q *Queue[T]) RecordOvertaking(group *Group, size int) {
	if len(q.flows) > 0 {
		group.overtakeTime, group.busyPeriod = q.getOvertakeStart(group)+int64(size), q.busyPeriod
	}
}

// Push queues a flow whose next item has size bytes. After Remove, the item keeps the progress that it had made.
func (q *Queue[T]) Push(flow *Flow[T], size int) {
	if len(q.flows) == 0 {
		q.virtualTime = 0
		q.busyPeriod++
	}
	cost := flow.Group.getCost(size)
	switch {
	case flow.remainingTime > 0:
		cost = min(cost, flow.remainingTime)
	case !flow.wasServed:
		// Equal items that arrive together would also finish together, and nothing could be served between them.
		q.phase += goldenRatio
		cost = 1 + cost*int64(q.phase)>>16
	}
	flow.finishTime, flow.remainingTime = q.virtualTime+cost, 0
	if flow.Group.flowCount == 0 {
		q.groupCount++
	}
	flow.Group.flowCount++
	heap.Push(&q.flows, flow)
}

// Serve removes the first flow, whose item has been served.
func (q *Queue[T]) Serve(flow *Flow[T]) {
	q.virtualTime = max(q.virtualTime, flow.finishTime)
	q.Remove(flow)
	flow.remainingTime, flow.wasServed = 0, true
}

// Remove takes a queued flow out without serving it.
func (q *Queue[T]) Remove(flow *Flow[T]) {
	heap.Remove(&q.flows, flow.position-1)
	flow.remainingTime = max(1, flow.finishTime-q.virtualTime)
	flow.Group.flowCount--
	if flow.Group.flowCount == 0 {
		q.groupCount--
	}
}

type flowHeap[T any] []*Flow[T]

func (h flowHeap[T]) Len() int { return len(h) }

func (h flowHeap[T]) Less(i, j int) bool { return h[i].finishTime < h[j].finishTime }

func (h flowHeap[T]) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].position, h[j].position = i+1, j+1
}

func (h *flowHeap[T]) Push(value any) {
	flow := value.(*Flow[T])
	*h = append(*h, flow)
	flow.position = len(*h)
}

func (h *flowHeap[T]) Pop() any {
	last := len(*h) - 1
	flow := (*h)[last]
	(*h)[last] = nil
	*h, flow.position = (*h)[:last], 0
	return flow
}

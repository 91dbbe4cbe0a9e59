package loop

import "sync"

// taskQueue reuses its two slices.
type taskQueue struct {
	queued []func()
	// taken[runCount:] precede queued. They belong to the goroutine that runs the batch.
	taken    []func()
	runCount int
}

// isInterrupted reports that runUntil has left some of the tasks that it took.
func (q *taskQueue) isInterrupted() bool { return q.runCount < len(q.taken) }

func (q *taskQueue) hasTasks() bool { return len(q.queued) > 0 || q.isInterrupted() }

func (q *taskQueue) runAll(mutex *sync.Mutex) { q.runUntil(mutex, func() bool { return false }) }

// runUntil runs the tasks that its last call has left, or else the queued ones, and asks shouldStop after each. It is
// called, and returns, with mutex held.
func (q *taskQueue) runUntil(mutex *sync.Mutex, shouldStop func() bool) {
	if !q.hasTasks() {
		return
	}
	if !q.isInterrupted() {
		q.taken, q.queued, q.runCount = q.queued, q.taken[:0], 0
	}
	tasks, count := q.taken[q.runCount:], 0
	mutex.Unlock()
	for isStopped := false; count < len(tasks) && !isStopped; isStopped = shouldStop() {
		tasks[count]()
		count++
	}
	clear(tasks[:count])
	mutex.Lock()
	q.runCount += count
}

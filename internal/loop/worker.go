package loop

import (
	"runtime"
	"time"
)

const (
	// maxWorkerSleep is the longest that a worker waits for the end of DeferInput itself.
	maxWorkerSleep = 500 * time.Microsecond
	// maxWorkerTurn is how long a worker takes job after job without yielding.
	maxWorkerTurn = 7 * time.Millisecond
)

// job is the arguments of Go.
type job struct{ work, done func() }

// Go implements Loop.
func (l *Realtime) Go(work, done func()) {
	started := job{work, done}
	if l.nextJob != nil {
		if started, *l.nextJob = *l.nextJob, started; started.work == nil {
			return
		}
	}
	select {
	case l.idleWorkers <- started:
	default:
		l.goroutines.Go(func() { l.runWorker(started) })
	}
}

// RunCompletions implements Loop.
func (l *Realtime) RunCompletions() bool {
	l.mutex.Lock()
	hasCompletions := l.completions.hasTasks()
	l.completions.runAll(&l.mutex)
	l.mutex.Unlock()
	return hasCompletions
}

func (l *Realtime) runWorker(current job) {
	for yieldTime := l.Now(); current.work != nil; {
		// The runtime takes a goroutine that is not rescheduled for 10 ms for a stuck one, and then watches it closely.
		if now := l.Now(); now-yieldTime > maxWorkerTurn {
			yieldTime = now
			runtime.Gosched()
		}
		current.work()
		if l.finishJob(&current); current.work == nil {
			current = <-l.idleWorkers
			yieldTime = l.Now()
		}
	}
}

// finishJob posts current.done. If the loop is idle, the worker runs it until a batch starts a job, and takes that
// batch's last job as current. One thread thus runs a busy node's batches and WAL writes in turn, and wakes no other.
func (l *Realtime) finishJob(current *job) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if !l.isClosed {
		l.completions.queued = append(l.completions.queued, current.done)
	}
	*current = job{}
	for maySleep := true; !l.isRunning && !l.isClosed; maySleep = false {
		l.isRunning, l.nextJob = true, current
		hasMore := l.runBatch()
		for hasMore && current.work == nil && !l.IsPipelined() {
			hasMore = l.runBatch()
		}
		l.nextJob = nil
		delay := l.inputTime - l.Now()
		needsTimer := l.inputTime != 0 && l.inputTime != l.timerTime
		if !maySleep || hasMore || current.work != nil || !needsTimer || delay > maxWorkerSleep {
			l.endTurn(hasMore)
			return
		}
		l.timerTime = l.inputTime // this thread is the timer
		l.endTurn(false)
		l.sleepUntilInput()
	}
}

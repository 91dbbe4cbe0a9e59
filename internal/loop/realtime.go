package loop

import (
	"fmt"
	"runtime"
	"runtime/debug"
	"sync"
	"time"
)

// Realtime is the production Loop. A batch reads the sockets that have input, runs the queued tasks, flushes, and
// then runs the output tasks. No goroutine owns the loop: one that posts to an idle loop runs the batch itself,
// which saves a wakeup per event. Under heavy load, that changes; see pipeline.
//
// The task queue has no limit of its own. Each source bounds what it has outstanding.
type Realtime struct {
	origin     time.Time
	flush      func()
	poller     *poller
	sockets    socketTable
	goroutines sync.WaitGroup
	// idleWorkers hands work to a parked goroutine, whose stack has already grown.
	idleWorkers chan job
	helpers     helperPool
	statistics  statistics

	// These belong to the goroutine that runs the batch.
	inputTime     time.Duration // the end of DeferInput, or 0
	timerTime     time.Duration // what the poller's timer is set to
	readers       readyReaders
	needsPoll     bool // a cycle has begun since the last poll, or that has left input
	signaledCount int  // readers that the batch has resumed for a signal
	pipeline      pipeline
	// nextJob is not nil while a worker runs the batch. It receives the job that the worker takes next.
	nextJob *job

	mutex          sync.Mutex
	idle           sync.Cond
	tasks, outputs taskQueue
	completions    taskQueue // of jobs
	// isInputWatched is set while input on any socket would wake the loop, so that a batch need not poll.
	isInputWatched bool
	isRunning      bool
	isClosed       bool
}

// NewRealtime returns an idle loop. The caller must call Close.
func NewRealtime() (*Realtime, error) {
	poller, err := newPoller()
	if err != nil {
		return nil, fmt.Errorf("create the event loop's poller: %w", err)
	}
	l := &Realtime{
		origin: time.Now().Add(-time.Second), flush: func() {}, poller: poller, idleWorkers: make(chan job), isInputWatched: true,
	}
	l.idle.L, l.helpers.wakeups = &l.mutex, make(chan struct{}, maxThreadCount)
	poller.watchInput()
	l.goroutines.Go(func() { poller.serveWakeups(l.handleWakeup) })
	return l, nil
}

// Now implements Loop.
func (l *Realtime) Now() time.Duration { return time.Since(l.origin) }

// GetWallTime implements Loop.
func (l *Realtime) GetWallTime() time.Time { return time.Now() }

// SetFlush implements Loop. It must be called on the loop, or before the first Post or AdoptSocket.
func (l *Realtime) SetFlush(flush func()) { l.flush = flush }

// After implements Loop.
func (l *Realtime) After(delay time.Duration, task func()) {
	time.AfterFunc(delay, func() { l.Post(task) })
}

// DeferInput implements Loop. Unlike After, it is not rounded up to a millisecond in an idle process.
func (l *Realtime) DeferInput(delay time.Duration) { l.inputTime = l.Now() + delay }

// Post implements Loop. Tasks posted after Close are dropped.
func (l *Realtime) Post(task func()) { l.enqueueTask(&l.tasks, task) }

// PostOutput is like Post, but task runs after the flush, of the current batch if there is one.
func (l *Realtime) PostOutput(task func()) { l.enqueueTask(&l.outputs, task) }

func (l *Realtime) enqueueTask(queue *taskQueue, task func()) {
	l.mutex.Lock()
	if !l.isClosed {
		queue.queued = append(queue.queued, task)
		l.runIfIdle()
	}
	l.mutex.Unlock()
}

func (l *Realtime) handleWakeup(hasInput bool) {
	l.mutex.Lock()
	if !l.isClosed {
		l.isInputWatched = l.isInputWatched && !hasInput
		l.runIfIdle()
	}
	l.mutex.Unlock()
}

// runIfIdle requires the mutex. Its caller has other work, so it runs one batch and leaves the rest to a new goroutine.
func (l *Realtime) runIfIdle() {
	if !l.isRunning {
		defer crashOnPanic()
		l.isRunning = true
		l.endTurn(l.runBatch())
	}
}

// crashOnPanic keeps a task's panic from the caller of Post. If that recovered it, as net/http does, the process would
// go on with a loop that never runs again.
func crashOnPanic() {
	if cause := recover(); cause != nil {
		message := fmt.Sprintf("%v\n\n%s", cause, debug.Stack())
		go func() { panic(message) }()
		select {}
	}
}

// endTurn requires the mutex, and ends the caller's turn of running batches.
func (l *Realtime) endTurn(hasMore bool) {
	if hasMore {
		go l.drainQueue()
		return
	}
	if !l.isClosed {
		l.scheduleWakeup()
	}
	l.isRunning = false
	l.idle.Broadcast()
}

func (l *Realtime) drainQueue() {
	l.mutex.Lock()
	for hasMore := true; hasMore; {
		if l.IsPipelined() && !l.needsPoll && !l.hasTasks() {
			l.sleepUntilInput()
		}
		hasMore = l.runBatch()
	}
	l.endTurn(false)
	l.mutex.Unlock()
}

// runBatch reports whether another batch must follow. It is called, and returns, with the mutex held.
func (l *Realtime) runBatch() bool {
	startTime := l.Now()
	if l.isInputDue() {
		l.inputTime, l.needsPoll = 0, true
		l.pipeline.finishCycle(runtime.GOMAXPROCS(0))
	}
	l.signaledCount = 0
	// Input stays in the sockets until the tasks of the last poll have run, so that timers do not wait behind more.
	if !l.tasks.isInterrupted() && (l.needsPoll || !l.IsPipelined()) {
		l.pollSockets()
	}
	if l.IsPipelined() {
		deadline := l.Now() + maxPipelinedBatchTime
		l.tasks.runUntil(&l.mutex, func() bool { return l.Now() >= deadline })
	} else {
		l.tasks.runAll(&l.mutex)
	}
	l.completions.runAll(&l.mutex) // last, so that a WAL write that has just ended is followed by the next
	l.mutex.Unlock()
	l.flush()
	l.mutex.Lock()
	l.outputs.runAll(&l.mutex)
	if l.inputTime == 0 || l.isClosed {
		l.pipeline.reset()
	}
	l.statistics.batchCount.Add(1)
	duration := l.Now() - startTime
	l.statistics.busyTime.Add(int64(duration))
	l.readers.finishBatch(duration)
	return l.hasTasks() || l.IsPipelined() || len(l.readers.waiting) > 0 || !l.isClosed && (l.needsPoll || l.isInputDue())
}

// pollSockets is called, and returns, with the mutex held.
func (l *Realtime) pollSockets() {
	if l.needsPoll = false; !l.isInputWatched {
		l.mutex.Unlock()
		l.needsPoll = l.readSockets()
		l.mutex.Lock()
	}
}

func (l *Realtime) hasTasks() bool {
	return l.tasks.hasTasks() || l.completions.hasTasks() || l.outputs.hasTasks()
}

func (l *Realtime) isInputDue() bool { return l.inputTime != 0 && l.inputTime <= l.Now() }

// scheduleWakeup makes the poller start the next batch.
func (l *Realtime) scheduleWakeup() {
	switch {
	case l.inputTime == 0 && !l.isInputWatched:
		l.isInputWatched = true
		l.poller.watchInput()
	case l.inputTime != 0 && l.inputTime != l.timerTime:
		l.timerTime = l.inputTime
		l.poller.setTimer(max(l.inputTime-l.Now(), 1))
	}
}

// Close refuses new tasks and waits for queued tasks and started work. All sockets must have been closed.
func (l *Realtime) Close() {
	l.mutex.Lock()
	l.isClosed = true
	for l.isRunning {
		l.idle.Wait()
	}
	l.mutex.Unlock()
	close(l.idleWorkers)
	close(l.helpers.wakeups)
	l.poller.stopWakeups()
	l.goroutines.Wait()
	l.poller.closeDescriptors()
}

package loop

import (
	"runtime"
	"sync/atomic"
	"time"
)

const (
	// maxThreadCount bounds the threads of one RunParallel.
	maxThreadCount = 64
	// maxBarrierSpinTime is how long the loop keeps its thread while helpers finish. Being woken takes longer than a task.
	maxBarrierSpinTime = 300 * time.Microsecond
)

// helperPool holds the goroutines that help the loop in RunParallel. They are kept, so that their stacks stay grown.
type helperPool struct {
	startedCount int // belongs to the loop
	// wakeups has an element for each helper that should look at current. One that is late serves a later call.
	wakeups chan struct{}
	current atomic.Pointer[parallelCall]
}

// parallelCall is the state of one RunParallel.
type parallelCall struct {
	run                       func(index int)
	taskCount                 int64
	takenCount, finishedCount atomic.Int64
	isAwaited                 atomic.Bool   // the loop has no task left
	finished                  chan struct{} // closed after the last task
}

// RunParallel implements Loop. The caller takes tasks too, and waits only for those that a helper has begun. If no
// core is free, it therefore runs them all itself.
func (l *Realtime) RunParallel(taskCount, threadCount int, run func(index int)) {
	if taskCount == 0 {
		return
	}
	pool, startTime := &l.helpers, l.Now()
	call := &parallelCall{run: run, taskCount: int64(taskCount), finished: make(chan struct{})}
	pool.current.Store(call)
	helperCount := min(threadCount, taskCount, runtime.GOMAXPROCS(0), maxThreadCount) - 1
	for ; pool.startedCount < helperCount; pool.startedCount++ {
		l.goroutines.Go(pool.runHelper)
	}
	for range helperCount - len(pool.wakeups) {
		pool.wakeups <- struct{}{}
	}
	call.runTasks()
	pool.current.Store(nil)
	for deadline := l.Now() + maxBarrierSpinTime; call.finishedCount.Load() < call.taskCount && l.Now() < deadline; {
	}
	call.isAwaited.Store(true)
	<-call.finished
	l.statistics.parallelTime.Add(int64(l.Now() - startTime))
}

// HelpLoop runs the tasks of RunParallel that no thread has taken, if any. Goroutines that do many short steps for the loop
// call it between those: the runtime has no priorities, and would run the helpers only once these goroutines had finished.
func (l *Realtime) HelpLoop() {
	if call := l.helpers.current.Load(); call != nil {
		call.runTasks()
	}
}

func (p *helperPool) runHelper() {
	for range p.wakeups {
		if call := p.current.Load(); call != nil {
			call.runTasks()
		}
	}
}

func (c *parallelCall) runTasks() {
	for count := c.takenCount.Add(1); count <= c.taskCount; count = c.takenCount.Add(1) {
		c.run(int(count - 1))
		if c.finishedCount.Add(1) == c.taskCount {
			isAwaited := c.isAwaited.Load()
			if close(c.finished); isAwaited {
				runtime.Gosched() // the loop is now queued on this thread, behind whatever else the caller has to do
			}
		}
	}
}

package loop

import (
	"sync"
	"time"
)

// Realtime is the production Loop. It has no goroutine of its own: a goroutine that posts to an idle
// loop runs the task itself, which saves a wakeup per event.
//
// The task queue has no limit of its own. Each source bounds what it has outstanding.
type Realtime struct {
	origin  time.Time
	flush   func()
	workers sync.WaitGroup
	// idleWorkers hands work to a parked goroutine, whose stack has already grown.
	idleWorkers chan func()

	mutex     sync.Mutex
	idle      sync.Cond
	queue     []func()
	spare     []func()
	isRunning bool
	isClosed  bool
}

// NewRealtime returns an idle loop.
func NewRealtime() *Realtime {
	l := &Realtime{origin: time.Now().Add(-time.Second), flush: func() {}, idleWorkers: make(chan func())}
	l.idle.L = &l.mutex
	return l
}

// Now implements Loop.
func (l *Realtime) Now() time.Duration { return time.Since(l.origin) }

// GetWallTime implements Loop.
func (l *Realtime) GetWallTime() time.Time { return time.Now() }

// SetFlush implements Loop. It must be called before the first Post.
func (l *Realtime) SetFlush(flush func()) { l.flush = flush }

// After implements Loop.
func (l *Realtime) After(delay time.Duration, task func()) {
	time.AfterFunc(delay, func() { l.Post(task) })
}

// Go implements Loop.
func (l *Realtime) Go(work, done func()) {
	job := func() {
		work()
		l.Post(done)
	}
	select {
	case l.idleWorkers <- job:
	default:
		l.workers.Go(func() {
			for ; job != nil; job = <-l.idleWorkers {
				job()
			}
		})
	}
}

// Post implements Loop. Tasks posted after Close are dropped.
func (l *Realtime) Post(task func()) {
	l.mutex.Lock()
	if l.isClosed {
		l.mutex.Unlock()
		return
	}
	l.queue = append(l.queue, task)
	if l.isRunning {
		l.mutex.Unlock()
		return
	}
	l.isRunning = true
	// The caller has a connection to serve, so it runs one batch and leaves the rest to a new goroutine.
	if l.runBatch() {
		go l.drainQueue()
	}
	l.mutex.Unlock()
}

func (l *Realtime) drainQueue() {
	l.mutex.Lock()
	for hasMore := true; hasMore; {
		hasMore = l.runBatch()
	}
	l.mutex.Unlock()
}

// runBatch runs the queued tasks and reports whether more have arrived. It is called, and returns,
// with the mutex held.
func (l *Realtime) runBatch() bool {
	tasks := l.queue
	l.queue = l.spare
	l.mutex.Unlock()
	for _, task := range tasks {
		task()
	}
	l.flush()
	clear(tasks)
	l.mutex.Lock()
	l.spare = tasks[:0]
	if len(l.queue) > 0 {
		return true
	}
	l.isRunning = false
	l.idle.Broadcast()
	return false
}

// Close refuses new tasks and waits for queued tasks and started work.
func (l *Realtime) Close() {
	l.mutex.Lock()
	l.isClosed = true
	for l.isRunning {
		l.idle.Wait()
	}
	l.mutex.Unlock()
	close(l.idleWorkers)
	l.workers.Wait()
}

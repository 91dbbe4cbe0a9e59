package looptest

import (
	"math"
	"sync"
	"time"
)

// WallOrigin is the calendar time at virtual time zero.
var WallOrigin = time.Date(2026, time.January, 1, 0, 0, 0, 0, time.UTC)

// Loop implements loop.Loop for one process. Tasks run only while its Scheduler runs, never inside Post.
type Loop struct {
	// GetWorkDelay, if set, gives the time from each call of Go until its work runs.
	GetWorkDelay func() time.Duration
	// GetDoneDelay, if set, is called right after each work and gives the time until its done is posted.
	GetDoneDelay func() time.Duration
	// GetBatchDelay, if set, gives the time that an idle loop collects tasks before it runs them.
	GetBatchDelay func() time.Duration
	// InputDelay is only reported, because no input waits in a socket.
	InputDelay time.Duration
	// GetParallelOrder, if set, gives the permutation in which RunParallel runs its tasks.
	GetParallelOrder func(taskCount int) []int
	// UsesThreads makes RunParallel run each task on a goroutine, so that the race detector checks their isolation. A run
	// is then no longer deterministic.
	UsesThreads bool

	scheduler    *Scheduler
	flush        func()
	queue, spare []func()
	// runBatchAction is the method value of runBatch, allocated once.
	runBatchAction                  func()
	isScheduled, isPaused, isKilled bool

	// The clock read clockBase at schedulerBase, and has advanced at clockRate since.
	clockBase, schedulerBase time.Duration
	clockRate                float64
	wallOffset               time.Duration
}

// NewLoop returns an idle loop whose clock runs at the scheduler's rate.
func (s *Scheduler) NewLoop() *Loop {
	l := &Loop{scheduler: s, flush: func() {}, clockBase: time.Second, clockRate: 1}
	l.runBatchAction = l.runBatch
	return l
}

// Now implements loop.Loop.
func (l *Loop) Now() time.Duration {
	return l.clockBase + time.Duration(float64(l.scheduler.now-l.schedulerBase)*l.clockRate)
}

// GetWallTime implements loop.Loop.
func (l *Loop) GetWallTime() time.Time { return WallOrigin.Add(l.scheduler.now + l.wallOffset) }

// GetProcessorUsage implements loop.Loop. Tasks take no virtual time.
func (l *Loop) GetProcessorUsage() (usedTime time.Duration, coreCount int) { return 0, 1 }

// GetInputDelay implements loop.Loop.
func (l *Loop) GetInputDelay() time.Duration { return l.InputDelay }

// SetFlush implements loop.Loop.
func (l *Loop) SetFlush(flush func()) { l.flush = flush }

// Post implements loop.Loop.
func (l *Loop) Post(task func()) {
	if !l.isKilled {
		l.queue = append(l.queue, task)
		l.scheduleBatch()
	}
}

// After implements loop.Loop.
func (l *Loop) After(delay time.Duration, task func()) {
	deadline := l.Now() + delay
	l.scheduler.After(time.Duration(math.Ceil(float64(delay)/l.clockRate)), func() {
		if remaining := deadline - l.Now(); remaining > 0 { // the clock was slowed meanwhile
			l.After(remaining, task)
		} else {
			l.Post(task)
		}
	})
}

// DeferInput implements loop.Loop. Input is not delayed.
func (l *Loop) DeferInput(delay time.Duration) { l.After(delay, func() {}) }

// Go implements loop.Loop. work runs atomically.
func (l *Loop) Go(work, done func()) {
	l.scheduler.After(getDelay(l.GetWorkDelay), func() {
		if !l.isKilled {
			work()
			l.scheduler.After(getDelay(l.GetDoneDelay), func() { l.Post(done) })
		}
	})
}

// RunCompletions implements loop.Loop. No work ends during a batch, which takes no virtual time.
func (l *Loop) RunCompletions() bool { return false }

// RunParallel implements loop.Loop.
func (l *Loop) RunParallel(taskCount, _ int, run func(index int)) {
	var order []int
	if l.GetParallelOrder != nil {
		order = l.GetParallelOrder(taskCount)
	}
	var running sync.WaitGroup
	for index := range taskCount {
		switch {
		case l.UsesThreads:
			running.Go(func() { run(index) })
		case order != nil:
			run(order[index])
		default:
			run(index)
		}
	}
	running.Wait()
}

func getDelay(hook func() time.Duration) time.Duration {
	if hook == nil {
		return 0
	}
	return hook()
}

func (l *Loop) scheduleBatch() {
	if !l.isScheduled && len(l.queue) > 0 {
		l.isScheduled = true
		l.scheduler.After(getDelay(l.GetBatchDelay), l.runBatchAction)
	}
}

func (l *Loop) runBatch() {
	l.isScheduled = false
	if l.isPaused || l.isKilled {
		return
	}
	tasks := l.queue
	l.queue = l.spare
	for _, task := range tasks {
		if task(); l.isKilled {
			return
		}
	}
	l.flush()
	clear(tasks)
	l.spare = tasks[:0]
}

// Pause holds all tasks until Resume. The clock keeps running, and work that was started completes.
func (l *Loop) Pause() { l.isPaused = true }

// Resume ends a pause.
func (l *Loop) Resume() {
	l.isPaused = false
	l.scheduleBatch()
}

// Kill drops all tasks, timers and work that have not run, permanently.
func (l *Loop) Kill() { l.isKilled, l.queue = true, nil }

// SetClockRate makes Now advance at rate, which must be positive, times the scheduler's speed.
func (l *Loop) SetClockRate(rate float64) {
	l.clockBase, l.schedulerBase, l.clockRate = l.Now(), l.scheduler.now, rate
}

// SetWallOffset sets the error of WallTime.
func (l *Loop) SetWallOffset(offset time.Duration) { l.wallOffset = offset }

// Package loop defines the event loop that runs a node. All state of a node belongs to its loop, and
// time and concurrency enter only through this interface, so the simulator can run the same code
// from a seed.
package loop

import "time"

// Loop runs tasks one at a time. A task must not block.
type Loop interface {
	// Now returns monotonic time since an arbitrary origin. It is always positive.
	Now() time.Duration
	// GetWallTime returns the calendar time, which may jump.
	GetWallTime() time.Time
	// GetProcessorUsage returns the processor time of the whole process so far, and how many cores it may use.
	GetProcessorUsage() (usedTime time.Duration, coreCount int)
	// GetInputDelay returns how long ready sockets currently wait for the loop to read them. It is 0 while each batch reads
	// all of them. Any goroutine may call it.
	GetInputDelay() time.Duration
	// Post queues task from any goroutine. Tasks run in the order of their Post calls. The task may
	// run on the calling goroutine before Post returns, so the caller must hold no lock that it takes.
	Post(task func())
	// After runs task on the loop once delay has passed.
	After(delay time.Duration, task func())
	// Go runs work off the loop, where it may block on the disk, and then runs done on the loop.
	// work must not wait for other work or touch the loop's state.
	Go(work, done func())
	// RunCompletions runs the done of each Go whose work has ended since the batch ran the last one, and reports whether
	// there was any. Only the flush may call it.
	RunCompletions() bool
	// RunParallel calls run for each index below taskCount, in any order and on up to threadCount threads, and returns
	// when all calls have. It is called on the loop. run must not block or call the loop, except for its clocks.
	RunParallel(taskCount, threadCount int, run func(index int))
	// DeferInput runs a batch of tasks, and so a flush, once delay has passed. Until then, network input
	// need not wake the loop, and under heavy input no task does. It is called on the loop, and may cancel the
	// batch of an earlier call.
	DeferInput(delay time.Duration)
	// SetFlush registers the function that runs after each batch of tasks.
	SetFlush(flush func())
}

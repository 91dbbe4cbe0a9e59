package loop

import (
	"runtime"
	"slices"
	"sync/atomic"
	"time"
)

const (
	// maxReaderCount bounds the readers that one batch resumes, beside the urgent ones, and those that helpers have yet to run.
	maxReaderCount = 512
	// readersPerHelper is the number of ready readers that repays the wakeup of another goroutine.
	readersPerHelper = 24
	// A loop that is not pipelined runs readers for maxPipelinedBatchTime, or for 1/readingTimeDivisor of the time that the
	// rest of its previous batch took. Other work therefore cannot starve them.
	readingTimeDivisor = 4
)

// readyReaders are the readers that have input, each at most once. A commit takes several batches, so a batch that ran all
// of them would delay every commit by a multiple of that time. The input of the others stays in their sockets, and is read
// in larger pieces. See journal/retry-storms.md.
type readyReaders struct {
	urgent, waiting []*Socket
	// delegatedCount is how many readers of a pipelined loop its helpers have yet to run.
	delegatedCount atomic.Int64
	// readingTime is what the current batch has spent on the waiting readers, and otherTime the previous one on all else.
	readingTime, otherTime time.Duration
	// The first sampledCount waiting readers were ready at sampleTime. The previous such sample took sampleDuration.
	sampledCount               int
	sampleTime, sampleDuration time.Duration
	delay                      atomic.Int64 // see GetInputDelay
}

// GetInputDelay implements Loop.
func (l *Realtime) GetInputDelay() time.Duration { return time.Duration(l.readers.delay.Load()) }

// removeWaiting follows the resumption of the first count waiting readers.
func (r *readyReaders) removeWaiting(count int, getTime func() time.Duration) {
	if r.waiting = slices.Delete(r.waiting, 0, count); len(r.waiting) == 0 {
		if r.sampledCount > 0 {
			r.sampledCount = 0
			r.delay.Store(0)
		}
		return
	}
	now := getTime()
	switch {
	case r.sampledCount == 0:
		r.sampledCount, r.sampleTime, r.sampleDuration = len(r.waiting), now, 0
	case r.sampledCount <= count:
		r.sampledCount, r.sampleTime, r.sampleDuration = len(r.waiting), now, now-r.sampleTime
	default:
		r.sampledCount -= count
	}
	r.delay.Store(int64(max(r.sampleDuration, now-r.sampleTime)))
}

func (r *readyReaders) finishBatch(duration time.Duration) {
	r.readingTime, r.otherTime = 0, duration-r.readingTime
}

func (r *readyReaders) runUrgent() {
	runReaders(r.urgent)
	clear(r.urgent)
	r.urgent = r.urgent[:0]
}

// resumeReaders returns how many of the waiting readers it has resumed. It does not wait for its helpers. What they post
// late goes into the next batch.
func (l *Realtime) resumeReaders() (count int) {
	r := &l.readers
	count = min(len(r.waiting), maxReaderCount)
	switch {
	case l.IsPipelined():
		if count = min(count, maxReaderCount-int(r.delegatedCount.Load())); count > 0 {
			r.delegatedCount.Add(int64(count))
			startHelpers(r.waiting[:count], 1+count/readersPerHelper, &r.delegatedCount)
		}
		r.runUrgent()
	case count >= readersPerHelper:
		shared := startHelpers(r.waiting[:count], count/readersPerHelper, nil)
		r.runUrgent()
		startTime := l.Now()
		maxTime := max(maxPipelinedBatchTime, r.otherTime/readingTimeDivisor)
		for r.readingTime < maxTime && shared.runNext() {
			r.readingTime = l.Now() - startTime
		}
		count = shared.stopTaking()
	default:
		r.runUrgent()
		runReaders(r.waiting[:count])
	}
	r.removeWaiting(count, l.Now)
	return count
}

func runReaders(readers []*Socket) {
	for _, s := range readers {
		s.runReader(true)
	}
}

// sharedReaders are run in order, by any number of goroutines.
type sharedReaders struct {
	readers      []*Socket
	takenCount   atomic.Int64
	pendingCount *atomic.Int64 // is decremented after each reader, unless it is nil
}

// runNext reports false if no reader was left.
func (r *sharedReaders) runNext() bool {
	count := r.takenCount.Add(1)
	if count > int64(len(r.readers)) {
		return false
	}
	r.readers[count-1].loop.HelpLoop()
	r.readers[count-1].runReader(true)
	if r.pendingCount != nil {
		r.pendingCount.Add(-1)
	}
	return true
}

// stopTaking returns how many readers have been taken. Nothing runs the others.
func (r *sharedReaders) stopTaking() int {
	return min(int(r.takenCount.Swap(int64(len(r.readers)))), len(r.readers))
}

// startHelpers shares readers among up to helperCount goroutines.
func startHelpers(readers []*Socket, helperCount int, pendingCount *atomic.Int64) *sharedReaders {
	shared := &sharedReaders{readers: slices.Clone(readers), pendingCount: pendingCount}
	for range min(helperCount, (runtime.GOMAXPROCS(0)+1)/2) {
		go func() {
			for shared.runNext() {
			}
		}()
	}
	return shared
}

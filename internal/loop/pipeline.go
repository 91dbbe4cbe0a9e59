package loop

import (
	"sync/atomic"
	"time"
)

const (
	// The pipeline starts at this mean number of ready readers per cycle, which repays the wakeups of other threads.
	// It ends at the second number.
	pipelineStartReaderCount = 12
	pipelineEndReaderCount   = 7
	// meanCycleCount is about how many cycles that mean covers.
	meanCycleCount = 32
	// maxPipelinedBatchTime bounds the tasks before a flush. It exceeds those of a usual cycle, because the peers' frames stay in
	// their sockets until all have run. See journal/cycle-length.md.
	maxPipelinedBatchTime = 5 * time.Millisecond
)

// pipeline decides when socket I/O leaves the loop. A cycle lasts from one end of DeferInput to the next.
//
// A pipelined loop stays on one goroutine, which polls once per cycle, and sleeps until the next once it has no
// task. Other goroutines read the ready sockets. A task may thus wait for a cycle. See journal/dense-servers.md.
type pipeline struct {
	isActive        atomic.Bool
	readerCount     int // in the current cycle
	meanReaderCount float64
}

// finishCycle starts no pipeline if processorCount, which is GOMAXPROCS, is 1. The thread in sleepUntilInput would keep the
// only processor from the readers. See journal/small-nodes.md.
func (p *pipeline) finishCycle(processorCount int) {
	// The bound keeps one burst from starting the pipeline.
	sample := min(p.readerCount, 4*pipelineStartReaderCount)
	p.meanReaderCount += (float64(sample) - p.meanReaderCount) / meanCycleCount
	p.readerCount = 0
	threshold := float64(pipelineStartReaderCount)
	if p.isActive.Load() {
		threshold = pipelineEndReaderCount
	}
	p.setActive(processorCount > 1 && p.meanReaderCount >= threshold)
}

// reset follows a batch that is not part of a cycle.
func (p *pipeline) reset() {
	p.readerCount, p.meanReaderCount = 0, 0
	p.setActive(false)
}

// setActive avoids needless stores, because other cores read the flag for each socket write.
func (p *pipeline) setActive(isActive bool) {
	if p.isActive.Load() != isActive {
		p.isActive.Store(isActive)
	}
}

// IsPipelined reports that the loop is short of time, so that its tasks should leave socket writes to other
// goroutines. Any goroutine may call it.
func (l *Realtime) IsPipelined() bool { return l.pipeline.isActive.Load() }

// IsLoopPipelined is IsPipelined of the socket's loop.
func (s *Socket) IsLoopPipelined() bool { return s.loop.IsPipelined() }

// ReadWithoutDelay makes even a pipelined loop run the reader itself, before the tasks of a batch. It is for the few
// sockets that carry many messages per read, and must precede StartReader.
func (s *Socket) ReadWithoutDelay() { s.input.isUrgent = true }

// sleepUntilInput blocks the thread until the end of DeferInput. It is called, and returns, with the mutex held.
func (l *Realtime) sleepUntilInput() {
	deadline := l.inputTime
	l.mutex.Unlock()
	for delay := deadline - l.Now(); delay > 0; delay = deadline - l.Now() {
		sleepPrecisely(delay)
	}
	l.mutex.Lock()
}

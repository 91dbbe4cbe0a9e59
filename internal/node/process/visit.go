package process

import "time"

const (
	// A visit of replicasPerTick active replicas takes a quarter of a tick. With more of them, visits are rarer in proportion.
	replicasPerTick = 2500
	// That depends on the processor and on the replicas' work. A visit of at least minTimedVisitCount replicas therefore also
	// leaves the loop visitPauseFactor times its duration, or each message would wait for a visit.
	minTimedVisitCount = 512
	visitPauseFactor   = 2
	// Such a visit is suspended once its steps have run for visitSliceTime, and a tick at least that much later resumes it.
	// A message so waits for one step instead of all.
	visitSliceTime = 10 * time.Millisecond
)

// visitState is that of the periodic work on the active replicas.
type visitState struct {
	isTimed        bool
	nextStepIndex  int // 0 unless the visit is suspended
	startTickCount uint64
	// lateTickCount is the ticks since startTickCount while a step runs, and otherwise 0.
	lateTickCount             uint64
	startTime, sliceStartTime time.Duration
	busyTime                  time.Duration // of the earlier slices
	pauseEnd                  time.Duration
}

// IsVisitDue reports whether this tick starts or resumes a visit of the groups. Such a tick ends with RunVisit or EndVisit.
func (c *Context) IsVisitDue(activeCount int) bool {
	v, tickCount := &c.visit, c.tickCount-c.visitedCount
	if v.sliceStartTime = c.Loop.Now(); v.nextStepIndex > 0 {
		return v.sliceStartTime >= v.pauseEnd
	}
	v.isTimed, v.startTickCount, v.startTime, v.busyTime = activeCount >= minTimedVisitCount, c.tickCount, v.sliceStartTime, 0
	return time.Duration(tickCount)*TickInterval >= idleVisitInterval ||
		!c.isIdle && uint64(activeCount) <= max(tickCount, 1)*replicasPerTick && (!v.isTimed || v.startTime >= v.pauseEnd)
}

// RunVisit calls runStep with the visit's next indexes, and EndVisit after the last one below stepCount. IsDue has the same
// result in all steps of a visit, whichever tick runs them.
func (c *Context) RunVisit(stepCount int, runStep func(index int)) {
	v := &c.visit
	v.lateTickCount = c.tickCount - v.startTickCount
	for isSuspended := false; !isSuspended; {
		runStep(v.nextStepIndex)
		if v.nextStepIndex++; v.nextStepIndex == stepCount {
			c.EndVisit()
			break
		}
		isSuspended = v.isTimed && c.Loop.Now()-v.sliceStartTime >= visitSliceTime
	}
	if v.lateTickCount = 0; v.nextStepIndex > 0 {
		now := c.Loop.Now()
		v.busyTime, v.pauseEnd = v.busyTime+now-v.sliceStartTime, now+visitSliceTime
	}
}

// GetDueTickCount returns the last tick that IsDue covers. In the steps of a visit, that is the tick which has started it.
func (c *Context) GetDueTickCount() uint64 { return c.tickCount - c.visit.lateTickCount }

// GetVisitedTickCount returns GetDueTickCount as of the last EndVisit.
func (c *Context) GetVisitedTickCount() uint64 { return c.visitedCount }

func (c *Context) EndVisit() {
	v := &c.visit
	if c.visitedCount, v.nextStepIndex, v.pauseEnd = c.GetDueTickCount(), 0, 0; v.isTimed {
		v.pauseEnd = v.startTime + (1+visitPauseFactor)*(v.busyTime+c.Loop.Now()-v.sliceStartTime)
	}
}

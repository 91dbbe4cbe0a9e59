package process

import (
	"time"
)

const (
	// TickInterval is the resolution of all periodic work.
	TickInterval = 25 * time.Millisecond
	// IdleTickInterval is the period of heartbeats. It applies to a node without writes, elections or backfill for
	// idleDelay. Such a node visits its groups every idleVisitInterval.
	IdleTickInterval  = 100 * time.Millisecond
	idleDelay         = 2 * time.Second
	idleVisitInterval = 300 * time.Millisecond
	// PauseThreshold is the lateness of a tick from which the process counts as having been paused.
	PauseThreshold = 150 * time.Millisecond
)

// NoteActivity ends idleness.
func (c *Context) NoteActivity() {
	c.lastActivity = c.Now()
	if c.isIdle {
		c.isIdle = false
		if c.GetTickLateness() <= PauseThreshold { // or the next tick would not notice the pause
			c.scheduleTick(TickInterval)
		}
	}
}

func (c *Context) scheduleTick(delay time.Duration) {
	c.timerID++
	c.tickDeadline = c.Now() + delay
	timerID := c.timerID
	c.Loop.After(delay, func() {
		if timerID == c.timerID {
			c.tickCount += uint64(delay / TickInterval)
			c.onTick()
		}
	})
}

// IsDue reports whether a task with this period has come up since the last visit. phase staggers tasks.
func (c *Context) IsDue(period time.Duration, phase uint64) bool {
	tickCount := c.GetDueTickCount()
	return (tickCount+phase)%uint64(period/TickInterval) < tickCount-c.visitedCount
}

// GetMinDelay returns a time that passes before the tick in which IsDue next holds.
func (c *Context) GetMinDelay(period time.Duration, phase uint64) time.Duration {
	return period - time.Duration((c.GetDueTickCount()+phase)%uint64(period/TickInterval)+1+c.visit.lateTickCount)*TickInterval
}

// StartTicker records the start of the process. The caller runs the first tick; each BeginTick schedules the next.
func (c *Context) StartTicker(onTick func()) {
	c.onTick = onTick
	c.startTime, c.tickDeadline = c.Now(), c.Now()
	c.NoteActivity()
}

// GetTickLateness is negative until the next tick is due.
func (c *Context) GetTickLateness() time.Duration { return c.Now() - c.tickDeadline }

// BeginTick schedules the next tick, and returns the lateness of this one. isActive keeps the node from idling.
func (c *Context) BeginTick(isActive bool) (lateness time.Duration) {
	lateness = max(0, c.GetTickLateness())
	if isActive {
		c.lastActivity = c.Now()
	}
	c.isIdle = c.Now()-c.lastActivity > idleDelay
	if c.isIdle && c.visit.nextStepIndex == 0 {
		c.scheduleTick(IdleTickInterval)
	} else {
		c.scheduleTick(TickInterval)
	}
	return lateness
}

// ClearCachedTime ends a batch of tasks.
func (c *Context) ClearCachedTime() { c.cachedNow, c.cachedWallTime = 0, time.Time{} }

// MarkStopped is final.
func (c *Context) MarkStopped() { c.isStopped = true }

// Now returns the same time for a whole batch of tasks.
func (c *Context) Now() time.Duration {
	if c.cachedNow == 0 {
		c.cachedNow = c.Loop.Now()
	}
	return c.cachedNow
}

func (c *Context) GetWallTime() time.Time {
	if c.cachedWallTime.IsZero() {
		c.cachedWallTime = c.Loop.GetWallTime()
	}
	return c.cachedWallTime
}

func (c *Context) WaitUntil(condition func() bool, action func()) {
	if condition() {
		action()
	} else {
		c.Loop.After(TickInterval, func() { c.WaitUntil(condition, action) })
	}
}

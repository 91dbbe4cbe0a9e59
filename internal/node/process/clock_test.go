package process_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/loop"
	"pacelog/internal/node/componenttest"
	"pacelog/internal/node/process"
)

func TestPeriodicWorkKeepsItsRateOnAnIdleNode(t *testing.T) {
	visitCounts := map[bool]int{}
	for _, isActive := range []bool{false, true} {
		f := componenttest.NewFixture(t)
		c, dueCount := f.Context, 0
		tick := func() {
			c.BeginTick(isActive)
			if !c.IsVisitDue(0) {
				return
			}
			visitCounts[isActive]++
			if c.IsDue(time.Second, 7) {
				dueCount++
			}
			c.EndVisit()
		}
		c.StartTicker(tick)
		c.Loop.Post(tick)
		f.RunFor(time.Minute + 500*time.Millisecond)
		require.Equal(t, 60, dueCount)
	}
	require.Less(t, visitCounts[false], visitCounts[true]/5)
}

// busyLoop adds the time that a task has spent to its clock.
type busyLoop struct {
	loop.Loop
	busyTime time.Duration
}

func (l *busyLoop) Now() time.Duration { return l.Loop.Now() + l.busyTime }

func TestSlowVisitsLeaveMostOfTheLoopToOtherWork(t *testing.T) {
	f := componenttest.NewFixture(t)
	c, busy := f.Context, &busyLoop{Loop: f.Context.Loop}
	c.Loop = busy
	tick := func() {
		if c.BeginTick(true); c.IsVisitDue(2000) {
			busy.busyTime += 60 * time.Millisecond
			c.EndVisit()
		}
	}
	c.StartTicker(tick)
	c.Loop.Post(tick)
	f.RunFor(10 * time.Second)
	require.InDelta(t, 0.3, busy.busyTime.Seconds()/c.Now().Seconds(), 0.04)
}

func TestSlowVisitYieldsBetweenItsStepsAndMissesNoPeriodicTask(t *testing.T) {
	const stepCount, stepDuration = 10, 12 * time.Millisecond
	f := componenttest.NewFixture(t)
	c, busy := f.Context, &busyLoop{Loop: f.Context.Loop}
	c.Loop = busy
	var longestTick time.Duration
	var dueCounts [stepCount]uint64
	var scan process.Scan
	tick := func() {
		startTime := busy.busyTime
		if c.BeginTick(true); c.IsVisitDue(2000) {
			c.RunVisit(stepCount, func(index int) {
				busy.busyTime += stepDuration
				countIfDue := func() {
					if c.IsDue(time.Second, 7) {
						dueCounts[index]++
					}
				}
				if index == stepCount/2 {
					c.RunScan(&scan, 2000, false, countIfDue)
				} else {
					countIfDue()
				}
			})
		}
		longestTick = max(longestTick, busy.busyTime-startTime)
	}
	c.StartTicker(tick)
	c.Loop.Post(tick)
	f.RunFor(time.Minute)
	require.Equal(t, stepDuration, longestTick)
	require.Less(t, busy.busyTime, c.Now()*34/100)
	for _, dueCount := range dueCounts {
		require.InDelta(t, 60, dueCount, 1)
	}
}

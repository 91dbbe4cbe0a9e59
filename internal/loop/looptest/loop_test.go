package looptest

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/loop"
)

var _ loop.Loop = (*Loop)(nil)

// newTracedLoop returns a loop, a constructor of tasks that record their virtual time, and the record.
func newTracedLoop() (*Loop, func(name string) func(), *[]string) {
	l, trace := NewScheduler().NewLoop(), new([]string)
	return l, func(name string) func() {
		return func() { *trace = append(*trace, fmt.Sprint(name, " ", l.scheduler.Now())) }
	}, trace
}

func TestTasksRunInOrderWithFlushAndDelays(t *testing.T) {
	l, newTask, trace := newTracedLoop()
	l.GetWorkDelay = func() time.Duration { return time.Second }
	l.GetDoneDelay = func() time.Duration { return 2 * time.Second }
	l.SetFlush(newTask("flush"))
	l.Go(newTask("work"), newTask("done"))
	l.After(2*time.Second, newTask("timer"))
	l.Post(newTask("first"))
	l.Post(newTask("second"))
	require.Empty(t, *trace)
	require.False(t, l.scheduler.RunUntil(func() bool { return len(*trace) == 8 }, 2*time.Second))
	l.scheduler.RunFor(time.Second)
	require.Equal(t, []string{"first 0s", "second 0s", "flush 0s", "work 1s", "timer 2s", "flush 2s", "done 3s", "flush 3s"}, *trace)
}

func TestPauseHoldsTasksAndKillDropsThem(t *testing.T) {
	l, newTask, trace := newTracedLoop()
	l.Pause()
	l.Go(newTask("work"), newTask("done"))
	l.scheduler.RunFor(time.Second)
	l.Resume()
	l.scheduler.RunFor(time.Second)
	l.Go(newTask("lost work"), newTask("lost done"))
	l.After(time.Second, newTask("lost timer"))
	l.Kill()
	l.scheduler.RunFor(time.Minute)
	require.Equal(t, []string{"work 0s", "done 1s"}, *trace)
}

func TestTimerFollowsSkewedClock(t *testing.T) {
	l, newTask, trace := newTracedLoop()
	start := l.Now()
	l.After(2*time.Second, newTask("timer"))
	l.scheduler.RunFor(time.Second)
	l.SetClockRate(0.5)
	l.scheduler.RunFor(2 * time.Second)
	require.Equal(t, []string{"timer 3s"}, *trace)
	require.Equal(t, 2*time.Second, l.Now()-start)
}

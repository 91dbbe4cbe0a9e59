package batching

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/load"
	"pacelog/internal/node/componenttest"
	"pacelog/internal/node/process"
	"pacelog/internal/raft"
)

type outputCounter struct{ writeCount, sendCount int }

func (c *outputCounter) TakeMinRoundTrip() time.Duration { return 0 }

func (c *outputCounter) IsWriting() bool { return false }

func (c *outputCounter) StartWrite() time.Duration { c.writeCount++; return 0 }

func (c *outputCounter) SendFrames(isDue bool) {
	if isDue {
		c.sendCount++
	}
}

func TestOnlyAppendsMakeOutputWaitForACycle(t *testing.T) {
	for kind, expectedCount := range map[raft.MessageKind]int{raft.MessageHeartbeat: 40, raft.MessageAppend: 10} {
		f := componenttest.NewFixture(t)
		var output outputCounter
		var pacer Pacer
		pacer.Init(f.Context, Dependencies{WAL: &output, Peers: &output})
		for range busyMessagesPerTick {
			pacer.CountMessage(kind)
		}
		pacer.TickBatching()
		for range 40 {
			pacer.StartOutput()
			f.RunFor(minInterval / 4)
		}
		require.Equal(t, outputCounter{expectedCount, expectedCount}, output)
	}
}

func TestCycleFollowsLoadAndRoundTripWithinTheLatencyTarget(t *testing.T) {
	for _, test := range []struct {
		messageCount      int
		roundTrip, target time.Duration
		expectedCount     int // of cycles in 20 ms
	}{
		{busyMessagesPerTick, 100 * time.Microsecond, 50 * time.Millisecond, 100},
		{2300, 100 * time.Microsecond, 50 * time.Millisecond, 20},
		{9000, 100 * time.Microsecond, 50 * time.Millisecond, 20},
		{busyMessagesPerTick, 3 * time.Millisecond, 50 * time.Millisecond, 20},
		{busyMessagesPerTick, 30 * time.Millisecond, 50 * time.Millisecond, 10},
		{2500, 30 * time.Millisecond, 10 * time.Millisecond, 50},
		{2500, 30 * time.Millisecond, time.Second, 5},
		{busyMessagesPerTick - 1, 30 * time.Millisecond, 50 * time.Millisecond, 400},
	} {
		f := componenttest.NewFixture(t)
		f.Context.Load.Budget = load.DivideTarget(test.target)
		var output outputCounter
		pacer := Pacer{roundTrip: test.roundTrip}
		pacer.Init(f.Context, Dependencies{WAL: &output, Peers: &output})
		for range test.messageCount {
			pacer.CountMessage(raft.MessageAppend)
		}
		pacer.TickBatching()
		for range 400 {
			pacer.StartOutput()
			f.RunFor(50 * time.Microsecond)
		}
		require.Equal(t, outputCounter{test.expectedCount, test.expectedCount}, output, "%+v", test)
	}
}

func TestOnlyAnIndependentLoadGetsLongCycles(t *testing.T) {
	t.Parallel()
	for arrivals, expected := range map[process.Arrivals]time.Duration{
		{}:                               minInterval,
		{Count: 100, DependentCount: 50}: minInterval,
		{Count: 100, DependentCount: 49}: time.Millisecond,
	} {
		f := componenttest.NewFixture(t)
		f.Context.Load.Budget = load.DivideTarget(50 * time.Millisecond)
		var output outputCounter
		var pacer Pacer
		pacer.Init(f.Context, Dependencies{WAL: &output, Peers: &output})
		f.Context.StartTicker(func() {
			f.Context.BeginTick(true)
			f.Context.Arrivals, pacer.messageCount = arrivals, busyMessagesPerTick
			pacer.TickBatching()
			f.Context.EndVisit()
		})
		f.Context.BeginTick(true)
		f.RunFor(2 * roundTripPeriod)
		require.Equal(t, expected, pacer.interval, "%+v", arrivals)
	}
}

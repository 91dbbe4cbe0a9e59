package leadership

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestJitterDoesNotKeepABusyGroupThrottled(t *testing.T) {
	c := newShareController()
	now := time.Second
	runIntervals := func(count int, isThrottled bool) {
		for range count {
			for _, latency := range []time.Duration{3, 12, 12, 38} {
				c.ObserveCommit(latency * time.Millisecond)
			}
			c.current.peakBytes = int(min(c.share, 7<<20) * shareInterval.Seconds())
			c.current.totalBytes, c.current.isThrottled = c.current.peakBytes+400<<10, isThrottled
			now += shareInterval
			c.Update(now, 50*time.Millisecond, Backlog{})
		}
	}
	runIntervals(20, false)
	runIntervals(50, true) // the group's client works off a backlog
	require.GreaterOrEqual(t, c.GetShare(), int64(restingShare))
}

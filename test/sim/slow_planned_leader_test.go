package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// restartWithDiskDelays cuts the power of the running servers, starts all, and awaits the elections. The first servers
// get delays.
func (c *cluster) restartWithDiskDelays(delays ...time.Duration) {
	for _, s := range c.servers {
		s.cutPower()
	}
	for index, s := range c.servers {
		if s.start(); index < len(delays) {
			s.extraDiskDelay = delays[index]
		}
	}
	c.awaitAllLeaders()
}

func TestSlowDiskLeadsNoGroupAfterARestartOfAllNodes(t *testing.T) {
	t.Parallel()
	// With the shortest logs, the server can win only as the planned leader. With the longest, another must fetch them.
	for name, stoppedIndexes := range map[string][]int{"shortest logs": {0}, "longest logs": {1, 2, 3, 4, 5}} {
		for _, delay := range []time.Duration{100 * time.Millisecond, 850 * time.Millisecond} {
			t.Run(fmt.Sprint(name, " ", delay), func(t *testing.T) {
				t.Parallel()
				runSpreadScenario(t, func(c *cluster) {
					for _, index := range stoppedIndexes {
						c.servers[index].cutPower()
					}
					if len(stoppedIndexes) == 1 {
						c.awaitAllLeaders()
						c.appendToEveryGroup()
					} else {
						c.appendForOneSecond()
					}
					c.restartWithDiskDelays(delay)
					for range 10 {
						c.appendForOneSecond()
					}
					require.Zero(t, c.listLeaderCounts()[0])
					c.servers[0].extraDiskDelay = 0
				})
			})
		}
	}
}

func TestLeadersAreEvenAfterARestartOnEquallySlowDisks(t *testing.T) {
	t.Parallel()
	runSpreadScenario(t, func(c *cluster) {
		c.restartWithDiskDelays(slices.Repeat([]time.Duration{60 * time.Millisecond}, spreadServerCount)...)
		require.Equal(t, slices.Repeat([]int{spreadGroupCount / spreadServerCount}, spreadServerCount), c.listLeaderCounts())
		for _, s := range c.servers {
			s.extraDiskDelay = 0
		}
	})
}

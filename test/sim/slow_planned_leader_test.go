package sim

import (
	"fmt"
	"testing"
	"time"

	"pacelog/internal/expectedtest"
)

// The first server has the shortest logs, so it can win an election only as the planned leader.
func TestSlowDiskLeadsNoGroupAfterARestartOfAllNodes(t *testing.T) {
	t.Parallel()
	runSpreadScenario(t, func(c *cluster) {
		slow := c.servers[0]
		slow.cutPower()
		c.awaitAllLeaders()
		c.appendToEveryGroup()
		for _, s := range c.servers[1:] {
			s.cutPower()
		}
		for _, s := range c.servers {
			s.start()
		}
		slow.extraDiskDelay = 100 * time.Millisecond
		c.awaitAllLeaders()
		for range 10 {
			c.appendForOneSecond()
		}
		var err error
		if leaderCount := c.listLeaderCounts()[0]; leaderCount > 0 {
			err = fmt.Errorf("the server with the slow disk leads %d groups after 10 s", leaderCount)
		}
		expectedtest.RequireFailure(t, err, "the server with the slow disk leads")
		slow.extraDiskDelay = 0
	})
}

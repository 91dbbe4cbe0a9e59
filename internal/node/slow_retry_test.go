package node

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/node/flush"
	"pacelog/internal/version"
)

// restartWithSegmentReadDelay delays each job that reads a segment, on every member, by *readDelay.
func (s *scenario) restartWithSegmentReadDelay(readDelay *time.Duration) {
	for _, m := range s.members {
		var doneDelay time.Duration
		s.restartWithReadHook(m, func(name string, _, _ int64) error {
			if strings.HasSuffix(name, ".seg") {
				doneDelay = *readDelay
			}
			return nil
		})
		m.loop.GetDoneDelay = func() (delay time.Duration) {
			delay, doneDelay = doneDelay, 0
			return delay
		}
		s.runFor(3 * time.Second)
	}
}

func TestNamedRetryIsAcknowledgedOnSlowDisks(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		clusterVersion version.Cluster
		isCompacted    bool
		refusalCount   int
	}{
		"uncompacted":              {version.Cluster5, false, 0},
		"compacted":                {version.Cluster5, true, 0},
		"uncompacted at version 4": {version.Cluster4, false, 0},
		"compacted at version 4":   {version.Cluster4, true, 1},
		"uncompacted at version 2": {version.Cluster2, false, 0},
		"compacted at version 2":   {version.Cluster2, true, 1}, // only the batch shows that no recovery has lost it
	} {
		t.Run(name, func(t *testing.T) {
			c, readDelay := newScenarioAtVersion(t, test.clusterVersion).connectProducer(), time.Duration(0)
			c.restartWithSegmentReadDelay(&readDelay)
			sendNamed := func() error { return c.sendRequest(c.findLeader(), buildNamedRequest(1, "named")) }
			require.NoError(t, sendNamed())
			if test.isCompacted {
				c.commitCompactionPoint()
			} else {
				c.runFor(2 * flush.MaxUnsyncedAge)
			}
			g := c.findLeader().getGroup()
			endOffset := g.GetState().NextOffset
			require.Equal(t, endOffset, g.GetRecentStart())
			readDelay = 1500 * time.Millisecond
			for range test.refusalCount {
				require.Error(t, sendNamed())
				c.runFor(2 * time.Second)
			}
			require.NoError(t, sendNamed())
			require.Equal(t, endOffset, g.GetState().NextOffset)
		})
	}
}

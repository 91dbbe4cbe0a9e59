package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestQuietProducersKeepTheLatencyTargetBesideAFlood(t *testing.T) {
	t.Parallel()
	if testing.Short() {
		t.Skip("simulates a minute of saturated disks")
	}
	const quietGroupCount, latencyTarget = 10, 50 * time.Millisecond
	for name, test := range map[string]struct{ firstGroupIndex, groupCount, valueBytes, batchCount int }{
		"one flooded group":        {quietGroupCount, 1, 32_000, 400},
		"five batches in flight":   {quietGroupCount, 1, 40_000, 5},
		"flood in the same groups": {0, quietGroupCount, 64_000, 20},
	} {
		t.Run(name, func(t *testing.T) {
			s, groups := newAdmissionScenario(t, quietGroupCount+1)
			var quiet []*testConnection
			for _, id := range groups[:quietGroupCount] {
				quiet = append(quiet, s.leader.connectTo(id, 1000).sendEvery(time.Second/150))
			}
			s.runFor(time.Second)
			for _, id := range groups[test.firstGroupIndex:][:test.groupCount] {
				s.leader.connectTo(id, test.valueBytes).keepInFlight(test.batchCount)
			}
			for _, c := range quiet {
				c.latencies = nil
			}
			for range 4 {
				s.runFor(5 * time.Second)
				for _, c := range quiet {
					require.Zero(t, c.refusalCount)
					require.LessOrEqual(t, c.takeP99(), latencyTarget)
				}
			}
		})
	}
}

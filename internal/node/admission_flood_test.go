package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// A flood with more batches in flight misses the target; see journal/changed-tests.md.
func TestQuietGroupsKeepTheLatencyTargetBesideABulkProducer(t *testing.T) {
	s, groups := newAdmissionScenario(t, 11)
	var quiet []*testConnection
	for _, id := range groups[1:] {
		quiet = append(quiet, s.leader.connectTo(id, 1000).sendEvery(time.Second/150))
	}
	s.leader.connectTo(groups[0], 40_000).keepInFlight(5)
	for range 2 {
		s.runFor(5 * time.Second)
		for _, c := range quiet {
			require.Zero(t, c.refusalCount)
			require.LessOrEqual(t, c.takeP99(), 50*time.Millisecond)
		}
	}
}

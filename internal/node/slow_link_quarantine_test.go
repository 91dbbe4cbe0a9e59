package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/transport"
)

// runBehindSlowLinks gives a node a new incarnation, and a long round trip to the metadata leader.
func runBehindSlowLinks(t *testing.T, check func(t *testing.T, s *scenario, m *testMember)) {
	for _, roundTrip := range []time.Duration{1200 * time.Millisecond, 3 * time.Second} {
		t.Run(roundTrip.String(), func(t *testing.T) {
			s := newScenario(t)
			s.appendKeys("a")
			_, metadataLeader, m := s.separateLeaders()
			s.droppedLanes = []transport.Lane{transport.Bulk} // the repair waits until the link is slow
			s.quarantine(m)
			s.runFor(2 * time.Second)
			s.delayLink(m, metadataLeader, roundTrip)
			require.False(t, m.node.status.BuildReport(nil).IsReady)
			s.droppedLanes = nil
			s.runFor(90 * time.Second)
			require.True(t, m.getGroup().IsInStep())
			require.False(t, m.node.metadata.IsCatalogFresh())
			check(t, s, m)
		})
	}
}

func TestNodeBehindASlowMetadataLinkBecomesReady(t *testing.T) {
	t.Parallel()
	runBehindSlowLinks(t, func(t *testing.T, s *scenario, m *testMember) {
		for range 100 {
			report := m.node.status.BuildReport(nil)
			require.True(t, report.IsReady, report.NotReadyReason)
			s.runFor(100 * time.Millisecond)
		}
	})
}

func TestNodeBehindASlowMetadataLinkDeletesItsQuarantine(t *testing.T) {
	t.Parallel()
	runBehindSlowLinks(t, func(t *testing.T, _ *scenario, m *testMember) {
		require.Equal(t, countFileBytes(m.fs, m.node.directory.GetCurrentDirectory()), countFileBytes(m.fs, "/data-"))
	})
}

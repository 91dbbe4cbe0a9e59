package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// The cluster's status excuses a node that awaits only moves. The source fails in the first millisecond in which it would be healthy.
func TestRecoveredGroupSurvivesItsSourceOnceEveryNodeIsReadyOrExcused(t *testing.T) {
	t.Parallel()
	s := newScenarioWithTimedDisks(t, 10<<20)
	s.appendKeys("a")
	s.runFor(time.Second)
	s.cutPower(s.leader, s.second)
	s.recoverGroups(s.third, testGroup)
	s.start(s.leader, s.second)
	s.waitUntil("every node is ready or excused", func() bool {
		for _, m := range s.members {
			report := m.node.status.BuildReport(nil)
			if g := m.getGroup(); !report.IsReady && !report.AwaitsOnlyMoves || g == nil || g.GetTerm() != s.third.getGroup().GetTerm() {
				return false
			}
		}
		return true
	})
	s.cutPower(s.third)
	s.appendKeys("b")
	require.Equal(t, []string{"", "a", "b"}, readValues(t, s.findLeader().node, Linearizable, s.awaitCall))
}

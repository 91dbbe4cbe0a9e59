package admin

import (
	"testing"

	"github.com/stretchr/testify/require"

	"pacelog/internal/ids"
)

func TestSafeToStopNeedsVotersThatCanCommit(t *testing.T) {
	stopped := []ids.Node{1}
	for expected, change := range map[string]func(*testState){
		"the disk of node 3 is full or failing":    func(s *testState) { s.reports[3].HasDiskProblem = true },
		"the link between nodes 2 and 3 is broken": func(s *testState) { s.reports[3].UnreachablePeers = []ids.Node{2} },
		"node 3 is stopping, or its disk has failed": func(s *testState) {
			s.reports[3].NotReadyReason = "the node is stopping, or its disk has failed" // also the text of release 0.3.0
		},
	} {
		s := newTestState(t, 3, 1)
		change(s)
		answer := s.checkSafeToStop(stopped, s.getGroupsOn(stopped))
		require.False(t, answer.IsSafe, expected)
		require.Contains(t, answer.Reasons, expected)
		require.True(t, s.checkSafeToStop([]ids.Node{3}, s.getGroupsOn([]ids.Node{3})).IsSafe, "the faulty node itself can stop")
	}
}

func TestSilentNodeMayStillLead(t *testing.T) {
	s := newTestState(t, 3, 1)
	silent := []ids.Node{s.views[2].Leader}
	require.Zero(t, s.checkSafeToStop(silent, []ids.Group{2}).UnknownLeaderCount)
	s.stopNode(silent[0])
	require.Equal(t, 1, s.checkSafeToStop(silent, []ids.Group{2}).UnknownLeaderCount)
}

package sim

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/ids"
	"pacelog/internal/leadership"
)

// stallAllServers gives every server the same fault for duration.
func (s *scenario) stallAllServers(fault grayFault, duration time.Duration, groups []ids.Group, random *rand.Rand) {
	for _, target := range s.servers {
		defer fault(s, target, random)()
	}
	s.runGrayLoad(duration, groups)
}

func TestStallingLeaderLeavesAlthoughItsPeersHaveStalledBefore(t *testing.T) {
	t.Parallel()
	runSeededGrayScenarios(t, 2, func(s *scenario, groups []ids.Group, random *rand.Rand) {
		s.stallAllServers(newStallFault(300*time.Millisecond, 350*time.Millisecond, time.Second), 5*time.Second, groups, random)
		defer longStallFault(s, s.leader, random)()
		s.runGrayLoad(10*time.Second, groups)
		require.Zero(s.t, countLedGroups(s.leader, groups))
		s.requireMaxChangeCount(1, groups)
	})
}

func TestPastStallsOfAllNodesMoveNoLeader(t *testing.T) {
	t.Parallel()
	runSeededGrayScenarios(t, 2, func(s *scenario, groups []ids.Group, random *rand.Rand) {
		s.stallAllServers(newStallFault(300*time.Millisecond, 350*time.Millisecond, time.Second), 5*time.Second, groups, random)
		s.runGrayLoad(15*time.Second, groups)
		s.requireNoLeaderChange(groups)
	})
}

func TestNodeThatLosesItsGroupsToElectionsAsksClientsToLeave(t *testing.T) {
	t.Parallel()
	runSeededGrayScenarios(t, 1, func(s *scenario, groups []ids.Group, random *rand.Rand) {
		defer newStallFault(1500*time.Millisecond, 1600*time.Millisecond, 3*time.Second)(s, s.leader, random)()
		s.waitUntil("the request to leave", 20*time.Second, s.leader.process.node.HasLeftAsUnfit)
		require.NotContains(s.t, s.listChangeReasons(dataGroup), leadership.ReasonLatency)
	})
}

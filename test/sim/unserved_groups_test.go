package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/controller"
	"pacelog/internal/ids"
	"pacelog/internal/leadership"
)

// floodRecentLeader gives all groups to s.leader, which starts their minute, and floods them while the disks of
// slowServers take almost a second per write. That is no disk failure, and each admitted append commits promptly.
func (s *scenario) floodRecentLeader(slowServers ...*server) (groups []ids.Group) {
	s.execute(controller.Command{CreateTopic: &controller.CreateTopic{Name: "more", GroupCount: 24, ReplicaCount: 3}})
	s.scheduler.RunFor(5 * time.Second)
	for _, id := range s.catalog.Topics["more"].Groups {
		if previous := s.findLeader(id); previous != s.leader.process {
			s.awaitCall("a transfer", func(done func(error)) { previous.node.TransferLeader(id, s.leader.config.ID, true, done) })
			groups = append(groups, id)
		}
	}
	for _, slow := range slowServers {
		slow.extraDiskDelay = 800 * time.Millisecond
	}
	s.runLoad(15*time.Second, 500*time.Millisecond, 0, 30_000, groups...)
	for _, slow := range slowServers {
		slow.extraDiskDelay = 0
	}
	return groups
}

// The leader still commits what it admits, so no stepdown is forced.
func TestGroupsThatGetNoAppendLeaveAnOverloadedLeaderAfterItsMinute(t *testing.T) {
	t.Parallel()
	runScenario(t, 3, 3, func(s *scenario) {
		groups := s.floodRecentLeader(s.leader)
		for _, id := range groups {
			require.Equal(t, []string{leadership.ReasonOperator}, s.listChangeReasons(id))
		}
		s.scheduler.RunFor(leadership.MinLeaderAge - 20*time.Second)
		s.leader.extraDiskDelay = 800 * time.Millisecond
		s.runLoad(15*time.Second, 500*time.Millisecond, 0, 30_000, groups...)
		s.leader.extraDiskDelay = 0
		movedCount := 0
		for _, id := range groups {
			reasons := s.listChangeReasons(id)
			if s.findLeader(id) == s.leader.process {
				require.Equal(t, []string{leadership.ReasonOperator}, reasons)
				continue
			}
			movedCount++
			require.Len(t, reasons, 2)
			require.Contains(t, []string{leadership.ReasonOverload, leadership.ReasonFailing}, reasons[1])
		}
		require.Greater(t, movedCount, len(groups)/2)
	})
}

func TestGroupsThatGetNoAppendStayIfAllNodesAreOverloaded(t *testing.T) {
	t.Parallel()
	runScenario(t, 3, 3, func(s *scenario) {
		for _, id := range s.floodRecentLeader(s.servers...) {
			require.Equal(t, []string{leadership.ReasonOperator}, s.listChangeReasons(id))
		}
	})
}

// Each successor is overloaded 12 s later at most, and then admits no append either.
func TestSlowDiskThatMovesBetweenNodesChangesNoLeaderTwiceInAMinute(t *testing.T) {
	t.Parallel()
	runScenario(t, 3, 3, func(s *scenario) {
		s.execute(controller.Command{CreateTopic: &controller.CreateTopic{Name: "more", GroupCount: 24, ReplicaCount: 3}})
		s.scheduler.RunFor(5 * time.Second)
		groups := s.catalog.Topics["more"].Groups
		for round := range 4 {
			slow := s.servers[round%len(s.servers)]
			slow.extraDiskDelay = 600 * time.Millisecond
			s.runLoad(12*time.Second, 500*time.Millisecond, 0, 30_000, groups...)
			slow.extraDiskDelay = 0
		}
		s.requireMaxChangeCount(1, groups)
		require.True(t, slices.ContainsFunc(groups, func(id ids.Group) bool { return len(s.listChangeReasons(id)) > 0 }))
	})
}

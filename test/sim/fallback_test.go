package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/leadership"
)

func (s *scenario) breakLinks(from *server, peers ...*server) (repair func()) {
	var routes []route
	for _, peer := range peers {
		routes = append(routes, route{from.config.ID, peer.config.ID}, route{peer.config.ID, from.config.ID})
	}
	return s.blockRoutes(routes)
}

// loadCurrentLeader sends one record per interval to whichever server leads dataGroup.
func (s *scenario) loadCurrentLeader(duration, interval time.Duration, valueBytes int) {
	value := make([]byte, valueBytes)
	for end := s.getTime() + duration; s.getTime() < end; s.scheduler.RunFor(interval) {
		for index := range value {
			value[index] = byte(s.random.Uint32())
		}
		s.sendRecord(s.awaitLeader(), "key", string(value))
	}
}

func (s *scenario) requireSingleFallback() {
	s.t.Helper()
	require.Equal(s.t, []string{leadership.ReasonFailing}, s.listChangeReasons(dataGroup))
	s.appendKeys(s.awaitLeader(), "after")
}

func TestStalledLeaderYieldsToAMajorityBeyondItsLinks(t *testing.T) {
	t.Parallel()
	runScenario(t, 5, 5, func(s *scenario) {
		defer s.breakLinks(s.leader, s.followers[2:]...)()
		defer s.followers[0].suspendDisk()()
		s.loadCurrentLeader(15*time.Second, 200*time.Millisecond, 10)
		s.requireSingleFallback()
	})
}

func TestFullLeaderYieldsOnlyIfItsSuccessorReachesAMajority(t *testing.T) {
	t.Parallel()
	runScenario(t, 3, 3, func(s *scenario) {
		defer s.breakLinks(s.leader, s.followers[1])()
		repair := s.breakLinks(s.followers[0], s.followers[1])
		s.scheduler.RunFor(3 * time.Second)
		defer s.leader.fillDisk(4 << 10)()
		s.loadCurrentLeader(15*time.Second, 200*time.Millisecond, 10)
		require.Empty(t, s.listChangeReasons(dataGroup))
		repair()
		s.loadCurrentLeader(15*time.Second, 200*time.Millisecond, 10)
		s.requireSingleFallback()
	})
}

func TestSlowLeaderYieldsToAMajorityBeyondItsLinks(t *testing.T) {
	t.Parallel()
	runScenario(t, 3, 3, func(s *scenario) {
		defer s.breakLinks(s.leader, s.followers[1])()
		s.scheduler.RunFor(3 * time.Second)
		s.leader.uplink.bytesPerSecond = 50e3
		s.loadCurrentLeader(20*time.Second, 10*time.Millisecond, 2000)
		s.requireSingleFallback()
		s.leader.uplink = uplink{}
	})
}

func TestNearlyStoppedLeaderYieldsToBusyFollowers(t *testing.T) {
	t.Parallel()
	runScenario(t, 3, 3, func(s *scenario) {
		s.followers[0].extraDiskDelay, s.followers[1].extraDiskDelay = 40*time.Millisecond, 40*time.Millisecond
		s.loadCurrentLeader(3*time.Second, 10*time.Millisecond, 2000)
		s.leader.extraDiskDelay = 900 * time.Millisecond
		s.loadCurrentLeader(20*time.Second, 10*time.Millisecond, 2000)
		s.requireSingleFallback()
		for _, repaired := range s.servers {
			repaired.extraDiskDelay = 0
		}
	})
}

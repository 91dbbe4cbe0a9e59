package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/leadership"
)

func TestStalledLeaderStaysWhileAnotherVoterIsDown(t *testing.T) {
	t.Parallel()
	runScenario(t, 3, 3, func(s *scenario) {
		stalled, stopped := s.followers[0], s.followers[1]
		s.transferLeader(stalled)
		stopped.cutPower()
		s.scheduler.RunFor(3 * time.Second)
		resume := stalled.suspendDisk()
		s.loadCurrentLeader(8*time.Second, 100*time.Millisecond, 10)
		resume()
		s.scheduler.RunFor(3 * time.Second)
		require.Equal(t, []string{leadership.ReasonOperator}, s.listChangeReasons(dataGroup))
		stopped.start()
	})
}

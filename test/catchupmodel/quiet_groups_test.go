package catchupmodel

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// The preload leaves the pins of all groups at about the same position of the WAL, so their copies become due together.
func TestCopiesOfManyQuietGroupsCauseNoLateCommits(t *testing.T) {
	t.Parallel()
	if testing.Short() {
		t.Skip("it simulates 700 groups")
	}
	measured := startCluster(t, newScenario(setQueueDisk(14*mebibyte, 1500*time.Microsecond), func(s *scenario) {
		s.groupCount, s.recordBytes, s.randomBytes, s.batchRecordCount = 700, 4000, 4000, 1
		s.liveBytesPerSecond, s.backlogBytes, s.absence, s.memoryBytes = 1e6, 50e6, 7500*time.Millisecond, 4<<30
	}), 1).measureCatchUp()
	t.Logf("p99 %v, and %v before the restart", measured.worstP99, measured.controlP99)
	require.Less(t, max(measured.controlP99, measured.worstP99), 40*time.Millisecond, "in virtual time")
}

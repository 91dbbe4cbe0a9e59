package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// The follower has no gap and its session lasts, so only its compaction progress can delay the purge.
func TestPurgeWaitsForACompleteMemberThatHasNotCompacted(t *testing.T) {
	t.Parallel()
	runScenario(t, 3, 3, func(s *scenario) {
		s.appendKeys(s.leader, "x")
		s.awaitAcknowledgement(s.sendRecord(s.leader, "x", ""))
		s.appendKeys(s.leader, "a")
		s.scheduler.RunFor(tailExpiry)
		heal := s.isolateServers(s.followers[0])
		s.compactEverything()
		s.scheduler.RunFor(10 * time.Second)
		require.Zero(t, s.followers[0].getReplica(dataGroup).GetCoverage().CompactedThrough)
		require.Zero(t, s.getDataModel().retention.PurgePoint)
		heal()
		s.waitUntil("the purge", time.Minute, func() bool { return s.getDataModel().retention.PurgePoint == 3 })
	})
}

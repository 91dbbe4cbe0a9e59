package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/node"
)

func (s *scenario) awaitReuse(repaired *server) {
	s.waitUntil("a reused segment", time.Minute, func() bool {
		return repaired.getIncarnation() != 0 && repaired.process.report.Counters.ReusedBytes > 0
	})
}

func TestQuarantinedKeyDoesNotReturnAfterItsTombstoneIsPurged(t *testing.T) {
	t.Parallel()
	runScenario(t, 3, 3, func(s *scenario) {
		s.appendKeys(s.leader, "kept", "deleted")
		s.compactEverything()
		s.scheduler.RunFor(tailExpiry)
		restored := s.followers[0]
		backup := restored.disk.CopyFiles()
		s.awaitAcknowledgement(s.sendRecord(s.leader, "deleted", ""))
		s.compactEverything()
		s.scheduler.RunFor(30 * time.Second)
		require.Equal(t, s.getDataModel().getNextOffset(), s.getDataModel().retention.PurgePoint)
		restored.cutPower()
		restored.replaceDisk(backup)
		restored.start()
		s.awaitReuse(restored)
	})
}

func TestReuseChangesNoQuarantinedFileWithoutAMajority(t *testing.T) {
	t.Parallel()
	runScenario(t, 3, 3, func(s *scenario) {
		s.appendKeys(s.leader, "a", "b")
		s.compactEverything()
		s.scheduler.RunFor(2 * tailExpiry)
		repaired, damaged := s.followers[0], s.followers[1]
		incarnation := repaired.getIncarnation()
		quarantined := repaired.listSegmentPaths(incarnation)
		repaired.cutPower()
		repaired.damageWAL()
		s.blockBackfillTo(damaged)
		for _, path := range damaged.listSegmentPaths(damaged.getIncarnation()) {
			damaged.recordFileDamage(path)
			require.NoError(t, damaged.disk.TruncateFile(path, 0))
		}
		require.Error(t, s.readGroup(damaged, dataGroup, 0, node.Local).Err)
		s.scheduler.RunFor(tailExpiry)
		repaired.start()
		s.waitUntil("a durable segment", time.Minute, func() bool {
			learner := repaired.getReplica(dataGroup)
			return learner != nil && learner.GetDurableEnd() > 0
		})
		require.Equal(t, quarantined, repaired.listSegmentPaths(incarnation))
		s.awaitReuse(repaired)
	})
}

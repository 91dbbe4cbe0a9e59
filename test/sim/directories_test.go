package sim

import (
	"fmt"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/storage/vfs/memfs"
)

// spreadSegments gives target a second directory, and segments of the data group in both.
func (s *scenario) spreadSegments(target *server) {
	for _, fullDirectory := range []string{"", "/"} {
		if target.fullDirectory = fullDirectory; fullDirectory != "" {
			target.kill()
			target.addDirectory()
			target.start()
		}
		for index := range 20 {
			s.awaitAcknowledgement(s.sendRecord(s.awaitLeader(), fmt.Sprint(fullDirectory, index), strings.Repeat("value", 200)))
		}
		s.scheduler.RunFor(35 * time.Second) // flushes them
	}
	target.fullDirectory = ""
	paths := target.listSegmentPaths(target.getIncarnation())
	require.True(s.t, strings.HasPrefix(paths[0], "/data-") && strings.HasPrefix(paths[len(paths)-1], "/disk2/"), paths)
	require.Equal(s.t, 1, target.process.report.Directories[0].StoreCount+target.process.report.Directories[1].StoreCount, "the catalog has no target")
}

func TestRebuildReusesTheRemainingDirectory(t *testing.T) {
	t.Parallel()
	runScenario(t, 3, 3, func(s *scenario) {
		repaired := s.followers[0]
		s.spreadSegments(repaired)
		repaired.cutPower()
		repaired.replaceDirectory("/")
		repaired.start()
		s.awaitReuse(repaired)
	})
}

func TestAbandonedSecondaryBecomesAGap(t *testing.T) {
	t.Parallel()
	runScenario(t, 3, 3, func(s *scenario) {
		repaired := s.followers[0]
		s.spreadSegments(repaired)
		incarnation := repaired.getIncarnation()
		repaired.cutPower()
		repaired.replaceDirectory("/disk2")
		repaired.start()
		s.waitUntil("the backfill", time.Minute, func() bool {
			return repaired.getIncarnation() != 0 && repaired.process.report.IsReady && len(repaired.listSegmentPaths(incarnation)) > 1
		})
		require.Equal(t, incarnation, repaired.getIncarnation())
	})
}

// The WAL is current, so no peer can contradict the node.
func TestRolledBackSecondaryStartsANewIncarnation(t *testing.T) {
	t.Parallel()
	runScenario(t, 3, 3, func(s *scenario) {
		restored := s.followers[0]
		s.spreadSegments(restored)
		incarnation, snapshot := restored.getIncarnation(), restored.takeSnapshot((*memfs.FS).Clone)
		s.awaitAcknowledgement(s.sendRecord(s.leader, "/7", ""))
		s.compactEverything()
		s.scheduler.RunFor(30 * time.Second)
		require.Equal(t, s.getDataModel().getNextOffset(), s.getDataModel().retention.PurgePoint)
		restored.cutPower()
		restored.restoreDirectory("/disk2", snapshot)
		restored.start()
		s.waitUntil("a new incarnation", 5*time.Second, func() bool { return restored.getIncarnation() != incarnation && restored.getIncarnation() != 0 })
	})
}

func TestSoleReplicaAppendsBesideAFullDirectory(t *testing.T) {
	t.Parallel()
	runScenario(t, 1, 1, func(s *scenario) {
		s.spreadSegments(s.leader) // with a full primary
		s.leader.diskFaultCount++
		s.leader.disk.SetFaultHook(func(operation memfs.Operation, path string) error {
			if operation == memfs.Write && strings.HasPrefix(path, "/disk2/") {
				return syscall.ENOSPC // as from a quota, which the free space does not show
			}
			return nil
		})
		for index := range 400 {
			s.awaitAcknowledgement(s.sendRecord(s.leader, fmt.Sprint(index), strings.Repeat("value", 1000)))
			s.scheduler.RunFor(50 * time.Millisecond)
			require.False(t, s.leader.process.report.HasDiskProblem)
		}
		s.leader.disk.SetFaultHook(nil)
	})
}

func TestRecoveryFromAQuarantineInSeveralDirectories(t *testing.T) {
	t.Parallel()
	runScenario(t, 5, 3, func(s *scenario) {
		survivor := s.leader
		s.spreadSegments(survivor)
		for _, lost := range s.followers {
			lost.cutPower()
			lost.replaceDisk(memfs.New(0))
			lost.start()
		}
		s.scheduler.RunFor(3 * time.Second) // rebuilds their metadata replicas
		survivor.recordFileDamage("/identity")
		survivor.kill()
		require.NoError(t, survivor.disk.FlipBit("/identity", 200))
		survivor.start()
		s.scheduler.RunFor(3 * time.Second)
		require.True(t, s.recoverGroup(true))
	})
}

package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/replica"
)

// appendRandomValues appends count incompressible records of about 1 KB, one at a time.
func (s *scenario) appendRandomValues(count int) {
	for range count {
		value := make([]byte, 1000)
		for index := range value {
			value[index] = byte(s.random.Uint32())
		}
		s.awaitAcknowledgement(s.sendRecord(s.leader, fmt.Sprint(s.random.Uint64()), string(value)))
	}
}

// startBypass brings returning back with a large gap, and blocks its backfill as soon as it bypasses its WAL.
// That lasts until the backfill counts as stalled.
func (s *scenario) startBypass(returning *server) *replica.Replica {
	returning.cutPower()
	s.appendRandomValues(2000)
	s.scheduler.RunFor(2 * tailExpiry)
	returning.start()
	s.waitUntil("a bypass", 10*time.Second, func() bool { return returning.getReplica(dataGroup).IsBypassingWAL() })
	s.blockBackfill()
	r := returning.getReplica(dataGroup)
	s.appendRandomValues(20)
	s.waitUntil("skipped entries", time.Second, func() bool { return r.GetSkippedBytes() > 0 })
	return r
}

func TestPowerLossDuringABypassLeavesAGap(t *testing.T) {
	t.Parallel()
	runScenario(t, 3, 3, func(s *scenario) {
		returning := s.followers[0]
		s.startBypass(returning)
		s.scheduler.RunFor(100 * time.Millisecond) // the leader's match index reaches its log end
		s.checkDurableCopies()
		returning.cutPower()
		gaps := s.restartAndRejoin(returning).GetGaps()
		require.Greater(t, gaps[len(gaps)-1].End, int64(2000), "the skipped records are missing")
	})
}

func TestBypassingReplicaCommitsAfterASecondFailure(t *testing.T) {
	t.Parallel()
	runScenario(t, 3, 3, func(s *scenario) {
		r := s.startBypass(s.followers[0])
		s.followers[1].cutPower()
		start := s.getTime()
		s.appendRandomValues(10)
		require.Less(t, s.getTime()-start, 200*time.Millisecond, "commits do not wait until the failure is detected")
		require.True(t, r.IsBypassingWAL())
		s.checkDurableCopies()
		s.followers[1].start()
	})
}

func TestBypassingReplicaIsInStepOnlyOnceItsSegmentsAreSynced(t *testing.T) {
	t.Parallel()
	runScenario(t, 3, 3, func(s *scenario) {
		returning := s.followers[0]
		returning.kill()
		returning.config.Experiments.AlternateWALBypass = true // a bypass that outlasts the replica's gap
		r := s.restartAndRejoin(returning)
		s.waitUntil("a prompt replica", time.Minute, func() bool { return r.IsInStep() && !r.IsBypassingWAL() })
		s.waitUntil("a bypass", time.Minute, r.IsBypassingWAL)
		s.appendRandomValues(20)
		s.waitUntil("skipped entries", time.Second, func() bool { return r.GetSkippedBytes() > 0 })
		endOffset := r.GetState().NextOffset
		s.scheduler.RunFor(20 * time.Millisecond)
		s.waitUntil("in step", time.Minute, r.IsInStep)
		recovered := returning.recoverCopyOfDisk()[dataGroup]
		require.Empty(t, recovered.GetGaps())
		require.GreaterOrEqual(t, recovered.GetState().NextOffset, endOffset)
	})
}

func TestFollowerCompactsBelowALaterGap(t *testing.T) {
	t.Parallel()
	runScenario(t, 3, 3, func(s *scenario) {
		slow := s.followers[0]
		s.blockBackfill()
		s.createGap(slow, "a", "a")
		s.compactEverything()
		firstPoint := s.getDataModel().getNextOffset()
		s.scheduler.RunFor(tailExpiry)
		s.appendKeys(s.leader, "between the gaps")
		s.scheduler.RunFor(tailExpiry)
		reconnect := s.isolateServers(slow)
		s.appendRandomValues(2000)
		s.compactEverything()
		s.scheduler.RunFor(tailExpiry)
		reconnect()
		r := slow.getReplica(dataGroup)
		s.waitUntil("a second gap", time.Minute, func() bool { return len(r.GetGaps()) == 2 })
		s.network.shouldDrop = nil
		s.waitUntil("one gap", time.Minute, func() bool { return len(r.GetGaps()) == 1 })
		s.blockBackfill()
		s.waitUntil("compaction below the gap", 10*time.Second, func() bool { return r.GetCoverage().CompactedThrough >= firstPoint })
		require.NotEmpty(t, r.GetGaps())
	})
}

package node

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/batch"
)

const (
	sizeLimitBytes = 100_000
	largeValueSize = 20_000
)

func (s *scenario) appendLargeValue(key string) {
	s.t.Helper()
	data := batch.Build([]batch.Record{{Key: []byte(key), Value: make([]byte, largeValueSize)}})
	s.awaitCall(func(done func(error)) { s.appendUntil(s.scheduler.Now()+time.Minute, testGroup, data, done) })
}

// newScenarioWithUncompactedReplica leaves s.second above sizeLimitBytes, and the compacted replicas below it.
func newScenarioWithUncompactedReplica(t *testing.T) (_ *scenario, resumeCompaction func()) {
	s := newScenario(t)
	s.appendKeys("live")
	for range 40 {
		s.appendLargeValue("replaced")
	}
	resumeCompaction = suspendCompaction([]*testMember{s.second})
	s.compactAndPurge()
	s.second.node.flusher.SyncEverything(s.second.getGroup())
	s.runFor(time.Second)
	require.Less(t, s.leader.getGroup().GetCoverage().RawBytes, int64(sizeLimitBytes))
	require.Greater(t, s.second.getGroup().GetCoverage().RawBytes, int64(sizeLimitBytes))
	require.NoError(t, s.alterTopicSetting("retention.bytes", fmt.Sprint(sizeLimitBytes)))
	return s, resumeCompaction
}

// requireNoDeletionByLeader makes m the leader, and requires that it keeps the log start.
func (s *scenario) requireNoDeletionByLeader(m *testMember) {
	s.t.Helper()
	s.awaitCall(func(done func(error)) { s.findLeader().node.TransferLeader(testGroup, m.id, true, done) })
	s.runFor(20 * time.Second)
	require.Same(s.t, m, s.findLeader())
	require.Zero(s.t, m.getGroup().GetState().LogStart)
}

func (s *scenario) requireDeletionBySize() {
	s.t.Helper()
	g := s.findLeader().getGroup()
	for index := range 40 {
		s.appendLargeValue(fmt.Sprint("new", index))
	}
	s.waitUntil("the log start passes the compaction point", func() bool { return g.GetState().LogStart > g.GetState().CompactionPoint })
}

func TestUncompactedLeaderDeletesNoLiveKeyBySize(t *testing.T) {
	t.Parallel()
	t.Run("until its pass ends", func(t *testing.T) {
		s, resumeCompaction := newScenarioWithUncompactedReplica(t)
		require.NoError(t, s.alterTopicSetting("cleanup.policy", "compact,delete"))
		s.requireNoDeletionByLeader(s.second)
		resumeCompaction()
		s.runFor(20 * time.Second)
		require.Contains(t, readValues(t, s.second.node, Linearizable, s.awaitCall), "live")
		require.NoError(t, s.alterTopicSetting("retention.bytes", "0"))
		s.waitUntil("the compacted log is deleted", func() bool { return s.second.getGroup().GetState().LogStart > 0 })
	})
	t.Run("while its pass is stalled", func(t *testing.T) {
		s, _ := newScenarioWithUncompactedReplica(t)
		require.NoError(t, s.alterTopicSetting("cleanup.policy", "compact,delete"))
		s.requireNoDeletionByLeader(s.second)
		s.requireDeletionBySize()
	})
	// A restore of an incremental backup leaves every replica in this state.
	t.Run("after the compact policy has ended", func(t *testing.T) {
		s, _ := newScenarioWithUncompactedReplica(t)
		s.cutPower(s.second)
		s.runFor(5 * time.Second)
		require.NoError(t, s.alterTopicSetting("cleanup.policy", "delete"))
		s.start(s.second)
		suspendCompaction([]*testMember{s.second})
		s.runFor(10 * time.Second)
		s.requireNoDeletionByLeader(s.second)
		s.requireDeletionBySize()
	})
}

func TestErasureDoesNotPostponeRetentionBySize(t *testing.T) {
	t.Parallel()
	s, _ := newScenarioWithUncompactedReplica(t)
	require.NoError(t, s.alterTopicSetting("cleanup.policy", "compact,delete"))
	require.NoError(t, s.alterTopicSetting("max.compaction.lag.ms", "10000"))
	s.requireNoDeletionByLeader(s.second)
	for index := range 10 {
		s.appendLargeValue(fmt.Sprint("new", index))
		s.runFor(10 * time.Second)
	}
	require.Positive(t, s.second.getGroup().GetState().LogStart)
}

package node

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/batch"
	"pacelog/internal/controller"
	"pacelog/internal/ids"
	"pacelog/internal/node/snapshots"
	"pacelog/internal/storage/segment"
	"pacelog/internal/version"
)

const wrongClockOffset = 30 * 24 * time.Hour

func newScenarioWithRetention(t *testing.T) *scenario {
	s := newScenario(t)
	require.NoError(t, s.alterTopicSetting("cleanup.policy", "delete"))
	require.NoError(t, s.alterTopicSetting("retention.ms", "60000"))
	return s
}

func TestRetentionIsPunctualAfterABurst(t *testing.T) {
	t.Parallel()
	s := newScenarioWithRetention(t)
	s.awaitCall(func(done func(error)) {
		s.appendUntil(s.scheduler.Now()+time.Second, testGroup, batch.Build(make([]batch.Record, 1000)), done)
	})
	s.runFor(3 * time.Second)
	s.appendRandomValue(testGroup, "key", "after the burst")
	logEnd := s.leader.getGroup().GetState().NextOffset
	s.runFor(50 * time.Second)
	s.appendRandomValue(testGroup, "key", "kept")
	s.runFor(13 * time.Second)
	require.Equal(t, logEnd, s.leader.getGroup().GetState().LogStart)
}

// runWithFastClocks dates the entries of action in the future.
func (s *scenario) runWithFastClocks(action func()) {
	for _, offset := range []time.Duration{wrongClockOffset, 0} {
		for _, m := range s.members {
			m.loop.SetWallOffset(offset)
		}
		if s.runFor(3 * time.Second); offset != 0 {
			action()
		}
	}
}

func TestEntryFromTheFutureStopsNoDeletion(t *testing.T) {
	t.Parallel()
	t.Run("retention", func(t *testing.T) {
		s := newScenarioWithRetention(t)
		s.runWithFastClocks(func() { s.appendRandomValue(testGroup, "key", "future") })
		s.runFor(30 * time.Second)
		s.appendRandomValue(testGroup, "key", "present")
		for _, expectedStart := range []int64{1, 2, 3} {
			s.runFor(22 * time.Second)
			require.Equal(t, expectedStart, s.leader.getGroup().GetState().LogStart)
		}
	})
	t.Run("erasure", func(t *testing.T) {
		s := newScenario(t)
		require.NoError(t, s.alterTopicSetting("max.compaction.lag.ms", "10000"))
		s.runWithFastClocks(func() { s.appendKeys("future") })
		s.appendKeys("a", "a")
		s.runFor(10 * time.Second)
		require.Equal(t, []string{"", "future", "a"}, readValues(t, s.leader.node, Local, s.awaitCall))
	})
	t.Run("purge", func(t *testing.T) {
		s := newScenario(t)
		require.NoError(t, s.alterTopicSetting("delete.retention.ms", "10000"))
		s.runFor(20 * time.Second)
		s.appendKeys("a")
		s.runWithFastClocks(func() { s.awaitCall(func(done func(error)) { s.leader.node.CompactGroup(testGroup, 0, done) }) })
		s.runFor(10 * time.Second)
		require.EqualValues(t, 2, s.leader.getGroup().GetState().PurgePoint)
	})
}

func TestWrongClockAtStartupDeletesNoRecordOfASingleReplica(t *testing.T) {
	t.Parallel()
	for _, offset := range []time.Duration{-wrongClockOffset, wrongClockOffset} {
		t.Run(offset.String(), func(t *testing.T) {
			s := newScenario(t)
			topic := &controller.CreateTopic{Name: "single", GroupCount: 1, ReplicaCount: 1, Config: map[string]string{"retention.ms": "300000"}}
			s.awaitCall(func(done func(error)) {
				s.leader.node.Execute(controller.Command{CreateTopic: topic}, time.Minute, done)
			})
			s.runFor(2 * time.Second)
			id := s.leader.node.GetCatalog().Topics[topic.Name].Groups[0]
			s.leader = s.members[s.leader.node.GetGroupView(id).Leader-1]
			restartWithOffset := func(offset time.Duration) {
				s.cutPower(s.leader)
				s.start(s.leader)
				s.leader.loop.SetWallOffset(offset)
				s.runFor(10 * time.Second)
			}
			s.appendRandomValue(id, "key", "before")
			s.isBlocked = func(a, _ *testMember) bool { return a == s.leader }
			restartWithOffset(offset)
			s.appendRandomValue(id, "key", "alone")
			s.runFor(time.Second)
			s.isBlocked = nil
			for range 2 {
				restartWithOffset(0)
			}
			s.runFor(4 * time.Minute)
			require.Zero(t, s.leader.node.groups.FindGroup(id).GetState().LogStart)
			s.waitUntil("the first record expires", func() bool { return s.leader.node.groups.FindGroup(id).GetState().LogStart > 0 })
			require.EqualValues(t, 1, s.leader.node.groups.FindGroup(id).GetState().LogStart)
			s.waitUntil("the second record expires", func() bool { return s.leader.node.groups.FindGroup(id).GetState().LogStart == 2 })
		})
	}
}

func TestTombstonesOutlastTheCompactionOfALateReplica(t *testing.T) {
	t.Parallel()
	s := newScenario(t)
	require.NoError(t, s.alterTopicSetting("delete.retention.ms", "20000"))
	s.runFor(30 * time.Second)
	s.appendKeys("deleted")
	s.appendRecord(batch.Record{Key: []byte("deleted")})
	resumeCompaction := suspendCompaction([]*testMember{s.third})
	s.compactAndPurge()
	resumeCompaction()
	s.runFor(15 * time.Second)
	require.EqualValues(t, 1, s.leader.getGroup().GetState().PurgePoint)
	s.runFor(10 * time.Second)
	require.EqualValues(t, 3, s.leader.getGroup().GetState().PurgePoint)
}

func TestErasureCoversValuesBelowTheLogStart(t *testing.T) {
	t.Parallel()
	s := newScenario(t)
	require.NoError(t, s.alterTopicSetting("max.compaction.lag.ms", "10000"))
	for _, key := range []string{"secret", "a", "b", "c", "d"} {
		s.appendRandomValue(testGroup, key, key+" value")
	}
	s.runFor(10 * time.Second)
	s.awaitCall(func(done func(error)) { s.leader.node.DeleteRecords(testGroup, 2, 0, done) })
	s.appendKeys("secret")
	s.runFor(10 * time.Second)
	files := s.third.fs.Clone()
	for _, file := range files.ListFiles() {
		if !strings.Contains(file.Path, "/groups/") {
			require.NoError(t, files.Remove(file.Path))
		}
	}
	require.True(t, isTextStored(t, files, "d value"))
	require.False(t, isTextStored(t, files, "secret value"))
}

// newScenarioWithLoneAppend leaves only s.leader running. It has taken one append to its single replica since its start.
func newScenarioWithLoneAppend(t *testing.T, clockOffset time.Duration) (*scenario, ids.Group) {
	s := newScenario(t)
	return s, s.appendWithoutPeers(clockOffset)
}

func (s *scenario) appendWithoutPeers(clockOffset time.Duration) (id ids.Group) {
	topic := &controller.CreateTopic{Name: "single", GroupCount: 3, ReplicaCount: 1, Config: map[string]string{"retention.ms": "120000"}}
	s.awaitCall(func(done func(error)) {
		s.leader.node.Execute(controller.Command{CreateTopic: topic}, time.Minute, done)
	})
	s.runFor(2 * time.Second)
	for _, candidate := range s.leader.node.GetCatalog().Topics[topic.Name].Groups {
		if s.leader.node.groups.FindGroup(candidate) != nil {
			id = candidate
		}
	}
	s.cutPower(s.members...)
	s.start(s.leader)
	s.leader.loop.SetWallOffset(clockOffset)
	s.runFor(5 * time.Second)
	s.appendRandomValue(id, "key", "alone")
	return id
}

func TestFastClockOfTheFirstPeerStopsNoRetention(t *testing.T) {
	t.Parallel()
	s, id := newScenarioWithLoneAppend(t, 0)
	s.start(s.second)
	s.second.loop.SetWallOffset(wrongClockOffset)
	s.runFor(4 * time.Second)
	s.second.loop.SetWallOffset(0)
	s.waitUntil("the record expires", func() bool { return s.leader.node.groups.FindGroup(id).GetState().LogStart == 1 })
}

// moveBackdatedGroup makes the second node lead a group whose only record a lone slow clock has dated.
func (s *scenario) moveBackdatedGroup() (getLogStart func() int64) {
	t, id := s.t, s.appendWithoutPeers(-wrongClockOffset)
	s.leader.loop.SetWallOffset(0)
	s.start(s.second, s.third)
	s.runFor(10 * time.Second)
	command := controller.Command{AlterTopic: &controller.AlterTopic{Name: "single", ReplicaCount: 3}}
	s.awaitCall(func(done func(error)) { s.leader.node.Execute(command, time.Minute, done) })
	s.runFor(30 * time.Second)
	require.Zero(t, s.leader.node.groups.FindGroup(id).GetState().LogStart)
	s.awaitCall(func(done func(error)) { s.leader.node.TransferLeader(id, s.second.id, true, done) })
	s.runFor(5 * time.Second)
	return func() int64 { return s.second.node.groups.FindGroup(id).GetState().LogStart }
}

func TestAddedReplicaKeepsRecordsThatALoneSlowClockDatedBeforeFinalization(t *testing.T) {
	t.Parallel()
	s := newScenarioAtVersion(t, version.Cluster3)
	getLogStart := s.moveBackdatedGroup()
	require.Zero(t, getLogStart())
	s.waitUntil("the record expires", func() bool { return getLogStart() == 1 })
}

func TestBackupBlocksCarryTheTimeFloorBeforeFinalization(t *testing.T) {
	t.Parallel()
	s := newScenarioAtVersion(t, version.Cluster3)
	id := s.appendWithoutPeers(-wrongClockOffset)
	s.start(s.second, s.third)
	s.runFor(5 * time.Second)
	term := int64(s.leader.node.groups.FindGroup(id).GetTerm())
	s.awaitCall(func(done func(error)) {
		s.leader.node.snapshots.ReadSnapshotBlocks(id, term, segment.Range{End: 1}, func(result *snapshots.SnapshotBlocks, err error) {
			require.NoError(t, err)
			require.WithinDuration(t, s.second.loop.GetWallTime(), time.UnixMilli(result.Blocks[0].AppendTime), 10*time.Second)
			done(nil)
		})
	})
}

func TestTimeFloorIsDurableBeforeALoneAppendIsAcknowledged(t *testing.T) {
	t.Parallel()
	s, id := newScenarioWithLoneAppend(t, -wrongClockOffset)
	s.cutPower(s.leader)
	s.start(s.members...)
	s.runFor(time.Minute)
	require.Zero(t, s.leader.node.groups.FindGroup(id).GetState().LogStart)
}

func TestAddedReplicaKeepsRecordsThatALoneSlowClockDated(t *testing.T) {
	t.Parallel()
	s := newScenario(t)
	getLogStart := s.moveBackdatedGroup()
	require.Zero(t, getLogStart())
	s.cutPower(s.members...)
	s.start(s.second, s.third)
	s.runFor(15 * time.Second)
	require.Zero(t, getLogStart(), "after a restart without the first replica")
	s.waitUntil("the record expires", func() bool { return getLogStart() == 1 })
}

func TestCompactionDoesNotPostponeRetentionByAge(t *testing.T) {
	t.Parallel()
	s := newScenario(t)
	require.NoError(t, s.alterTopicSetting("cleanup.policy", "compact,delete"))
	require.NoError(t, s.alterTopicSetting("retention.ms", "60000"))
	s.appendKeys("old", "old")
	s.compactAndPurge()
	s.runFor(20 * time.Second)
	s.appendKeys("new", "new")
	s.compactAndPurge()
	s.runFor(10 * time.Second)
	require.Contains(t, []int64{3, 4}, s.leader.getGroup().GetState().LogStart, "only offset 4 is still needed")
}

package node

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/batch"
	"pacelog/internal/controller"
	"pacelog/internal/loop/looptest"
	"pacelog/internal/storage/segment"
	"pacelog/internal/storage/vfs/memfs"
	"pacelog/internal/version"
)

// appendTombstone leaves a value and its tombstone below the offset that it returns.
func (s *scenario) appendTombstone() (logEnd int64) {
	require.NoError(s.t, s.alterTopicSetting("delete.retention.ms", "30000"))
	s.runFor(40 * time.Second)
	s.appendKeys("deleted")
	s.appendRecord(batch.Record{Key: []byte("deleted")})
	return s.leader.getGroup().GetState().NextOffset
}

func TestLeaderChangeShortensNoWaitForAPurge(t *testing.T) {
	t.Parallel()
	for _, clusterVersion := range []version.Cluster{version.Cluster3, version.Cluster4} {
		// The first leader does not see the end of the late pass within the shorter delay.
		for _, delay := range []time.Duration{0, 5 * time.Second} {
			t.Run(fmt.Sprint(clusterVersion, " after ", delay), func(t *testing.T) {
				c := newTestCluster()
				for _, m := range c.members {
					m.maxClusterVersion = clusterVersion
				}
				s := newScenarioOn(t, c)
				logEnd := s.appendTombstone()
				resumeCompaction := suspendCompaction([]*testMember{s.third})
				s.compactAndPurge()
				s.runFor(time.Minute)
				resumeCompaction()
				s.runFor(delay)
				s.cutPower(s.leader)
				s.start(s.leader)
				s.runFor(28*time.Second - delay)
				require.Less(t, s.findLeader().getGroup().GetState().PurgePoint, logEnd)
				s.runFor(20 * time.Second)
				require.Equal(t, logEnd, s.findLeader().getGroup().GetState().PurgePoint)
			})
		}
	}
}

func TestFrequentRestartsPreventNoPurge(t *testing.T) {
	t.Parallel()
	s := newScenario(t)
	logEnd := s.appendTombstone()
	s.compactAndPurge()
	for range 2 {
		s.cutPower(s.members...)
		s.start(s.members...)
		s.runFor(15 * time.Second)
	}
	require.Equal(t, logEnd, s.findLeader().getGroup().GetState().PurgePoint)
}

// restoreCopy returns a new node with the group of s, whose restore has not finished. Its clock is backupAge ahead.
func (s *soleNode) restoreCopy(backupAge time.Duration) *soleNode {
	s.syncSegments()
	return s.restoreSnapshot(s.groups.FindGroup(dataGroup).EncodeSnapshot(), backupAge)
}

// restoreSnapshot is restoreCopy with an earlier snapshot, and the blocks that the store holds now.
func (s *soleNode) restoreSnapshot(snapshot []byte, backupAge time.Duration) *soleNode {
	g := s.groups.FindGroup(dataGroup)
	export := s.GetCatalog().BuildExportWithoutUsers()
	blocks, _, err := s.stores.GetStore(g).ReadBlocks(segment.Range{End: g.GetState().NextOffset}, 1<<20)
	require.NoError(s.t, err)
	target := &soleNode{t: s.t, scheduler: looptest.NewScheduler(), files: memfs.New(2)}
	target.scheduler.RunFor(s.scheduler.Now() + backupAge)
	target.startProcess()
	target.awaitCall(func(done func(error)) { target.InitCluster(time.Minute, done) })
	target.runRestoreStep(controller.RestoreStep{Begin: &controller.BeginRestore{Topics: export.Topics, NextGroup: export.NextGroup}})
	target.awaitCall(func(done func(error)) {
		target.GetSnapshots().RestoreReplica(dataGroup, snapshot, 0, func(_ *RestoredReplica, err error) { done(err) })
	})
	target.awaitCall(func(done func(error)) { target.GetSnapshots().RestoreBlocks(dataGroup, blocks, true, done) })
	return target
}

func (s *soleNode) runRestoreStep(step controller.RestoreStep) {
	step.BackupID = "A"
	s.awaitCall(func(done func(error)) { s.Execute(controller.Command{Restore: &step}, time.Minute, done) })
}

func TestWaitForAPurgeStartsAgainAfterARestore(t *testing.T) {
	t.Parallel()
	source := newSoleNode(t)
	source.awaitCall(func(done func(error)) {
		config := map[string]string{"cleanup.policy": "compact", "delete.retention.ms": "30000"}
		source.Execute(controller.Command{AlterTopic: &controller.AlterTopic{Name: "events", SetConfig: config}}, time.Minute, done)
	})
	source.awaitCall(func(done func(error)) {
		tombstone := batch.Build([]batch.Record{{Key: []byte("deleted")}})
		source.Append(&AppendRequest{Group: dataGroup, Batch: tombstone, Timeout: time.Minute, Done: func(result AppendResult) { done(result.Err) }})
	})
	source.awaitCall(func(done func(error)) { source.CompactGroup(dataGroup, 0, done) })
	source.scheduler.RunFor(10 * time.Second)
	s := source.restoreCopy(time.Hour)
	s.scheduler.RunFor(time.Minute)
	s.runRestoreStep(controller.RestoreStep{Finish: &controller.FinishRestore{}})
	s.scheduler.RunFor(28 * time.Second)
	require.Zero(t, s.groups.FindGroup(dataGroup).GetState().PurgePoint)
	s.scheduler.RunFor(5 * time.Second)
	require.EqualValues(t, 1, s.groups.FindGroup(dataGroup).GetState().PurgePoint)
}

func TestLoneSlowClockShortensNoWaitForAPurge(t *testing.T) {
	t.Parallel()
	s, id := newScenarioWithLoneAppend(t, 0)
	s.start(s.second, s.third)
	s.runFor(10 * time.Second)
	s.awaitCall(func(done func(error)) {
		config := map[string]string{"cleanup.policy": "compact", "delete.retention.ms": "30000"}
		s.leader.node.Execute(controller.Command{AlterTopic: &controller.AlterTopic{Name: "single", SetConfig: config}}, time.Minute, done)
	})
	s.cutPower(s.members...)
	s.start(s.leader)
	s.leader.loop.SetWallOffset(-wrongClockOffset)
	s.runFor(5 * time.Second)
	s.awaitCall(func(done func(error)) { s.leader.node.CompactGroup(id, 0, done) })
	s.runFor(3 * time.Second)
	s.start(s.second, s.third)
	s.runFor(20 * time.Second)
	state := s.leader.node.groups.FindGroup(id).GetState()
	require.Zero(t, state.PurgePoint)
	s.runFor(20 * time.Second)
	require.EqualValues(t, 1, state.PurgePoint)
}

func TestSlowClockOfAStoppedNodeShortensNoWaitForAPurge(t *testing.T) {
	t.Parallel()
	s := newScenario(t)
	logEnd := s.appendTombstone()
	resumeCompaction := suspendCompaction([]*testMember{s.leader})
	s.third.loop.SetWallOffset(-wrongClockOffset)
	s.compactAndPurge()
	s.cutPower(s.third)
	s.runFor(3 * time.Second)
	s.leader.loop.SetWallOffset(-wrongClockOffset)
	resumeCompaction()
	s.runFor(3 * time.Second)
	require.True(t, s.leader.getGroup().GetState().HasPurgeWaitStarted)
	s.cutPower(s.leader)
	s.start(s.leader, s.third)
	s.runFor(20 * time.Second)
	require.Less(t, s.findLeader().getGroup().GetState().PurgePoint, logEnd)
	s.runFor(20 * time.Second)
	require.Equal(t, logEnd, s.findLeader().getGroup().GetState().PurgePoint)
}

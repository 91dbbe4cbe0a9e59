package node

import (
	"encoding/json"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/controller"
	"pacelog/internal/loop/looptest"
	"pacelog/internal/node/rpc"
	"pacelog/internal/replica"
	"pacelog/internal/storage/segment"
	"pacelog/internal/storage/vfs/memfs"
)

// storeEarlierCancellation changes the policy to delete while compaction is suspended, and stores that as release 0.4.0
// did after a restart of all replicas. Some replica had then compacted through finishedPoint.
func (s *scenario) storeEarlierCancellation(finishedPoint int64) {
	s.storeEarlierCompactionEnd(fmt.Sprintf(`{"point":%d,"is_final":true}`, finishedPoint))
}

func (s *scenario) storeEarlierCompactionEnd(encoded string) {
	require.Error(s.t, s.alterTopicSetting("cleanup.policy", "delete"))
	g := s.findLeader().getGroup()
	var stored map[string]json.RawMessage
	require.NoError(s.t, json.Unmarshal([]byte(g.GetProposedSettings().Data), &stored))
	delete(stored, "compaction_limit")
	stored["compaction_end"] = json.RawMessage(encoded)
	g.AmendSettings(string(rpc.EncodeJSON(stored)))
	g.MarkDirty()
	s.runFor(5 * time.Second)
}

// newScenarioWithCancelledCompaction returns a topic with the delete policy, whose compaction point no replica has reached.
// It holds two records of one key, and two more that are three minutes newer.
func newScenarioWithCancelledCompaction(t *testing.T) *scenario {
	s := newScenario(t)
	s.appendKeys("a", "a")
	s.runFor(3 * time.Minute)
	s.appendKeys("b", "b")
	suspendCompaction(s.members)
	s.awaitCall(func(done func(error)) { s.findLeader().node.CompactGroup(testGroup, 0, done) })
	s.storeEarlierCancellation(0)
	s.restartAllMembers()
	return s
}

func (s *scenario) restartAllMembers() {
	s.cutPower(s.members...)
	s.start(s.members...)
	s.runFor(10 * time.Second)
}

func (s *scenario) requireLocalValuesAfterPasses(expected ...string) {
	s.t.Helper()
	s.runFor(15 * time.Second)
	for _, m := range s.members {
		require.Equal(s.t, expected, readValues(s.t, m.node, Local, s.awaitCall), "node %d", m.id)
	}
}

func TestCancelledCompactionDoesNotResumeWithTheCompactPolicy(t *testing.T) {
	t.Parallel()
	s := newScenarioWithCancelledCompaction(t)
	s.requireLocalValuesAfterPasses("", "a", "a", "b", "b")
	for _, policy := range []string{"delete", "compact", "delete", "compact"} {
		require.NoError(t, s.alterTopicSetting("cleanup.policy", policy))
		s.requireLocalValuesAfterPasses("", "a", "a", "b", "b")
	}
	require.NoError(t, s.alterTopicSetting("compaction.retain.bytes", "9000000000"))
	s.restartAllMembers()
	s.requireLocalValuesAfterPasses("", "a", "a", "b", "b")
	s.awaitCall(func(done func(error)) { s.findLeader().node.CompactGroup(testGroup, 0, done) })
	s.requireLocalValuesAfterPasses("", "a", "b")
}

func TestCompactionLagsApplyBelowACancelledCompactionPoint(t *testing.T) {
	t.Parallel()
	s := newScenarioWithCancelledCompaction(t)
	require.NoError(t, s.alterTopicSetting("cleanup.policy", "compact"))
	require.NoError(t, s.alterTopicSetting("min.compaction.lag.ms", "120000"))
	require.NoError(t, s.alterTopicSetting("max.compaction.lag.ms", "150000"))
	s.requireLocalValuesAfterPasses("", "a", "b", "b")
	s.restartAllMembers()
	s.requireLocalValuesAfterPasses("", "a", "b", "b")
	s.runFor(90 * time.Second)
	s.requireLocalValuesAfterPasses("", "a", "b")
}

func TestCompactPolicyThatOnlyTheCatalogHasResumesNoCancelledCompaction(t *testing.T) {
	t.Parallel()
	s := newScenarioWithCancelledCompaction(t)
	for _, m := range s.members {
		m.node.calls.RegisterHandler("node.store-settings", func(_ []byte, reply func([]byte)) { reply(nil) })
	}
	require.ErrorContains(t, s.alterTopicSetting("cleanup.policy", "compact"), "has not stored them")
	s.requireLocalValuesAfterPasses("", "a", "a", "b", "b")
	s.awaitCall(func(done func(error)) { s.findLeader().node.CompactGroup(testGroup, 0, done) })
	s.requireLocalValuesAfterPasses("", "a", "b")
}

// newScenarioWithUnreachedPoint returns a compacted topic whose compaction point no replica has reached or cancelled.
func newScenarioWithUnreachedPoint(t *testing.T) *scenario {
	s := newScenario(t)
	s.appendKeys("a", "a", "b", "b")
	suspendCompaction(s.members)
	s.awaitCall(func(done func(error)) { s.leader.node.CompactGroup(testGroup, 0, done) })
	s.runFor(3 * time.Minute)
	return s
}

// restoreWithPolicy restores the topic of source into a new cluster. With omitsSettings, the group stores no settings,
// as after a restore by release 0.3.0.
func restoreWithPolicy(source *scenario, policy string, omitsSettings bool) *soleNode {
	source.requireLocalValuesAfterPasses("", "a", "a", "b", "b")
	leader := source.findLeader()
	g, export := leader.getGroup(), leader.node.GetCatalog().BuildExportWithoutUsers()
	blocks, _, err := leader.node.stores.GetStore(g).ReadBlocks(segment.Range{End: 5}, 1<<20)
	require.NoError(source.t, err)

	s := &soleNode{t: source.t, scheduler: looptest.NewScheduler(), files: memfs.New(2)}
	s.scheduler.RunFor(10 * time.Minute)
	s.startProcess()
	s.awaitCall(func(done func(error)) { s.InitCluster(time.Minute, done) })
	s.runRestoreStep(controller.RestoreStep{Begin: &controller.BeginRestore{
		Topics: export.Topics, NextGroup: export.NextGroup, ReplicaCount: 1,
		SetConfig: map[string]string{"cleanup.policy": policy},
	}})
	s.awaitCall(func(done func(error)) {
		s.GetSnapshots().RestoreReplica(testGroup, g.EncodeSnapshot(), 0, func(_ *RestoredReplica, err error) { done(err) })
	})
	if restored := s.groups.FindGroup(testGroup); omitsSettings {
		restored.GetState().Settings = replica.Settings{}
		*accessField[replica.Settings](restored.Replica, "proposedSettings") = replica.Settings{}
	}
	s.awaitCall(func(done func(error)) { s.GetSnapshots().RestoreBlocks(testGroup, blocks, true, done) })
	s.scheduler.RunFor(15 * time.Second)
	s.runRestoreStep(controller.RestoreStep{Finish: &controller.FinishRestore{}})
	return s
}

// requireCancelledCompaction checks that the compact policy removes no record of restoreWithPolicy until a new compaction.
func (s *soleNode) requireCancelledCompaction() {
	s.awaitCall(func(done func(error)) {
		alteration := &controller.AlterTopic{Name: "topic", SetConfig: map[string]string{"cleanup.policy": "compact"}}
		s.Execute(controller.Command{AlterTopic: alteration}, time.Minute, done)
	})
	s.scheduler.RunFor(15 * time.Second)
	require.Equal(s.t, []string{"", "a", "a", "b", "b"}, readValues(s.t, s.Node, Linearizable, s.awaitCall))
	require.Equal(s.t, new(int64(0)), s.status.BuildReplicaReport(s.groups.FindGroup(testGroup)).AllowedCompactionPoint)

	s.awaitCall(func(done func(error)) { s.CompactGroup(testGroup, 0, done) })
	s.scheduler.RunFor(15 * time.Second)
	require.Equal(s.t, []string{"", "a", "b"}, readValues(s.t, s.Node, Linearizable, s.awaitCall))
}

func TestRestoreResumesNoCancelledCompaction(t *testing.T) {
	t.Parallel()
	for _, backupPolicy := range []string{"compact", "delete"} {
		for _, restorePolicy := range []string{"compact", "delete"} {
			t.Run(backupPolicy+" to "+restorePolicy, func(t *testing.T) {
				source := newScenarioWithCancelledCompaction(t)
				if backupPolicy == "compact" {
					require.NoError(t, source.alterTopicSetting("cleanup.policy", backupPolicy))
				}
				restoreWithPolicy(source, restorePolicy, false).requireCancelledCompaction()
			})
		}
	}
}

func TestOnlyARestoreWithoutTheCompactPolicyCancelsACompaction(t *testing.T) {
	t.Parallel()
	for _, omitsSettings := range []bool{false, true} {
		t.Run(fmt.Sprintf("omitsSettings=%t", omitsSettings), func(t *testing.T) {
			source := newScenarioWithUnreachedPoint(t)
			restoreWithPolicy(source, "delete", omitsSettings).requireCancelledCompaction()
			s := restoreWithPolicy(source, "compact", omitsSettings)
			require.Equal(t, []string{"", "a", "b"}, readValues(t, s.Node, Linearizable, s.awaitCall))
		})
	}
}

// Release 0.4.0 stored this while its change of the policy had not succeeded.
func TestPendingCompactionEndCancelsNothing(t *testing.T) {
	t.Parallel()
	s := newScenarioWithUnreachedPoint(t)
	s.storeEarlierCompactionEnd(`{"point":0,"is_pending":true}`)
	s.restartAllMembers()
	s.requireLocalValuesAfterPasses("", "a", "b")
}

func TestCompactPolicyCancelsNoPassThatOutlastedIt(t *testing.T) {
	t.Parallel()
	s := newScenario(t)
	s.appendKeys("a", "a")
	resumeCompaction := suspendCompaction([]*testMember{s.leader})
	s.awaitCall(func(done func(error)) { s.leader.node.CompactGroup(testGroup, 0, done) })
	for _, policy := range []string{"delete", "compact"} {
		require.ErrorContains(t, s.alterTopicSetting("cleanup.policy", policy), "has not finished a compaction")
	}
	resumeCompaction()
	require.NoError(t, s.alterTopicSetting("cleanup.policy", "compact"))
	for _, m := range s.members {
		require.Equal(t, []string{"", "a"}, readValues(t, m.node, Local, s.awaitCall), "node %d", m.id)
	}
}

// Without the compact policy, a restarted replica of release 0.4.0 compacts only through the stored compaction_end.
func TestSettingsNameTheAllowedPointForThePreviousRelease(t *testing.T) {
	t.Parallel()
	s := newScenarioWithUnreachedPoint(t)
	require.Error(t, s.alterTopicSetting("cleanup.policy", "delete"))
	require.Contains(t, s.third.getGroup().GetState().Settings.Data, `"compaction_end":{"point":5}`)

	s.storeEarlierCancellation(3)
	require.Error(t, s.alterTopicSetting("retention.ms", "-1"))
	require.Contains(t, s.third.getGroup().GetState().Settings.Data, `"compaction_end":{"point":3}`)
}

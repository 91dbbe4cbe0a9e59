package node

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/batch"
	"pacelog/internal/controller"
	"pacelog/internal/expectedtest"
	"pacelog/internal/ids"
	"pacelog/internal/node/datadir"
	"pacelog/internal/raft"
	"pacelog/internal/storage/vfs/memfs"
	"pacelog/internal/version"
)

func (m *testMember) getLineage() datadir.Lineage { return m.node.directory.GetIdentity().Lineage }

// listFiles returns the paths of all files below directory, sorted.
func listFiles(fs *memfs.FS, directory string) (paths []string) {
	names, err := fs.List(directory)
	if err != nil {
		return []string{directory}
	}
	for _, name := range names {
		paths = append(paths, listFiles(fs, directory+"/"+name)...)
	}
	slices.Sort(paths)
	return paths
}

// recoverOnThirdAlone leaves the other nodes stopped. Only they hold the record "absent".
func (s *scenario) recoverOnThirdAlone() {
	s.cutPower(s.third)
	s.appendKeys("absent")
	s.moveToSegments(s.second)
	s.cutPower(s.leader, s.second)
	s.start(s.third)
	s.runFor(5 * time.Second)
	s.recoverAndFence(s.third, ids.MetadataGroup, testGroup)
}

// loseLeaderAndSecondsDisk leaves two running nodes without a majority. Only the third has data.
func (s *scenario) loseLeaderAndSecondsDisk() {
	s.cutPower(s.leader, s.second)
	s.second.fs = memfs.New(2)
	s.start(s.second)
	s.runFor(5 * time.Second)
}

func TestAbsentNodeFencesItsDataAndRejoinsEmpty(t *testing.T) {
	t.Parallel()
	s := newScenario(t)
	directory := s.second.node.directory.GetCurrentDirectory()
	s.recoverOnThirdAlone()
	s.appendKeys("later")
	s.start(s.leader, s.second)
	s.waitUntil("the data is fenced", func() bool { return len(s.second.node.ListFencedDirectories()) > 0 })
	files := listFiles(s.second.fs, directory)
	s.requireConvergence("later")

	// Neither time, a restart, a lost identity file nor the topic's deletion releases it.
	s.quarantine(s.second)
	s.requireConvergence("later")
	s.waitForEmptyQuarantine(s.second)
	s.executeOn(s.third, controller.Command{DeleteTopic: &controller.DeleteTopic{Name: "topic"}})
	s.runFor(time.Minute)
	require.Equal(t, []string{directory}, s.second.node.ListFencedDirectories())
	require.Equal(t, files, listFiles(s.second.fs, directory))
	require.Equal(t, s.third.getLineage(), s.second.getLineage())

	s.second.node.stores.DeleteTree(directory)
	s.waitUntil("the warning ends", func() bool { return len(s.second.node.ListFencedDirectories()) == 0 })
}

// The absent node has the catalog from before the recovery. By that one it could map a key to another partition, as
// a sender or as a leader, and write a retry twice.
func TestAbsentNodeTakesNoPartInAGroupThatKeptItsMajority(t *testing.T) {
	t.Parallel()
	s := newScenario(t)
	absent, incarnation := s.leader, s.leader.node.directory.GetIncarnation()
	lastIndex := absent.getGroup().GetLastIndex()
	s.cutPower(absent)
	s.third.node.rollback.StopReplica(s.third.node.groups.FindGroup(ids.MetadataGroup))
	s.runFor(5 * time.Second)
	s.recoverAndFence(s.third, ids.MetadataGroup)
	s.appendKeys("later")
	s.start(absent)
	require.True(t, s.scheduler.RunUntil(func() bool {
		if g := absent.getGroup(); g != nil {
			require.Equal(t, lastIndex, g.GetLastIndex())
			require.Equal(t, ids.NoNode, g.GetLeader())
		}
		require.False(t, absent.node.peers.HasLivePeer())
		require.NotContains(t, slices.Concat(s.second.node.GetLiveNodes(), s.third.node.GetLiveNodes()), absent.id)
		return absent.node.err != nil
	}, time.Minute))
	s.requireConvergence("later")
	require.NotEqual(t, incarnation, absent.node.directory.GetIncarnation())
	require.Zero(t, raft.GetGeneration(absent.getGroup().GetTerm()), "the group needed no recovery")
}

func TestFenceCoversQuarantinedData(t *testing.T) {
	t.Parallel()
	s := newScenario(t)
	s.cutPower(s.leader, s.third)
	quarantined := s.second.node.directory.GetCurrentDirectory()
	s.quarantine(s.second)
	s.runFor(time.Second)
	s.cutPower(s.second)
	s.start(s.third)
	s.runFor(5 * time.Second)
	s.recoverAndFence(s.third, ids.MetadataGroup, testGroup)
	s.start(s.leader, s.second)
	s.requireConvergence()
	s.runFor(time.Minute)
	require.Contains(t, s.second.node.ListFencedDirectories(), quarantined)
}

func TestFencingSurvivesACrashAtAnyStorageOperation(t *testing.T) {
	t.Parallel()
	s := newScenario(t)
	directory := s.second.node.directory.GetCurrentDirectory()
	s.recoverOnThirdAlone()
	absent := s.second.fs
	stores := listFiles(absent, directory+"/"+datadir.StoresName)
	for operationCount, hasCrashed := 0, true; hasCrashed; operationCount++ {
		s.second.fs, hasCrashed = absent.Clone(), false
		s.start(s.second)
		remainingCount := operationCount
		s.second.fs.SetFaultHook(func(operation memfs.Operation, path string) error {
			if operation == memfs.Read || strings.Contains(path, datadir.WALDirectoryName) {
				return nil
			}
			if remainingCount--; remainingCount < 0 {
				hasCrashed = true
				return syscall.EIO
			}
			return nil
		})
		require.True(t, s.scheduler.RunUntil(func() bool { return s.second.node.err != nil }, time.Minute))
		s.cutPower(s.second)
		if s.second.open() == nil {
			s.cutPower(s.second)
		}
		s.second.fs.SetFaultHook(nil)
		s.second.fs.PowerCycle()
		s.start(s.second)
		s.waitUntil("the node has rejoined", func() bool { return s.second.getGroup() != nil && len(s.second.getLineage()) == 1 })
		require.Contains(t, s.second.node.ListFencedDirectories(), directory, "operation %d", operationCount)
		require.Subset(t, listFiles(s.second.fs, directory), stores)
		s.cutPower(s.second)
		s.runFor(2 * time.Second)
	}
}

func TestParticipantsAndNewNodesAreNotFenced(t *testing.T) {
	t.Parallel()
	s := newScenario(t)
	s.loseLeaderAndSecondsDisk()
	incarnation := s.second.node.directory.GetIncarnation()
	s.recoverAndFence(s.third, ids.MetadataGroup, testGroup)
	s.leader.fs = memfs.New(2)
	s.start(s.leader)
	s.requireConvergence()
	require.Equal(t, incarnation, s.second.node.directory.GetIncarnation())
	for _, m := range s.members {
		require.Equal(t, s.third.getLineage(), m.getLineage())
		require.Empty(t, m.node.ListFencedDirectories())
	}
}

// The power fails everywhere when only the source has stored the recovery, and no recovered replica exists.
func TestInterruptedMetadataRecoveryCanBeRepeated(t *testing.T) {
	t.Parallel()
	s := newScenario(t)
	s.loseLeaderAndSecondsDisk()
	s.third.node.RecoverGroup(RecoveryRequest{Group: ids.MetadataGroup}, func(error) {})
	require.True(t, s.scheduler.RunUntil(func() bool { return len(s.third.getLineage()) == 1 }, time.Minute))
	require.Empty(t, s.second.getLineage())
	s.cutPower(s.second, s.third)
	s.start(s.second, s.third)
	s.runFor(5 * time.Second)
	s.recoverAndFence(s.third, ids.MetadataGroup, testGroup)
	s.start(s.leader)
	s.requireConvergence()
	require.Len(t, s.second.getLineage(), 2)
	require.Empty(t, s.second.node.ListFencedDirectories())
	require.Len(t, s.leader.node.ListFencedDirectories(), 1)
}

func TestFailedMetadataRecoveryFencesNoNode(t *testing.T) {
	t.Parallel()
	s := newScenario(t)
	s.loseLeaderAndSecondsDisk()
	request := RecoveryRequest{Group: ids.MetadataGroup, Participants: []ids.Node{s.leader.id}}
	err := s.awaitError(t, func(done func(error)) { s.third.node.RecoverGroup(request, done) })
	require.ErrorContains(t, err, fmt.Sprintf("nothing was recovered, because node %d cannot take part", s.leader.id))
	require.Len(t, s.second.node.directory.GetIdentity().PreparedRecoveries, 1)
	s.runFor(time.Second)
	require.True(t, s.second.node.GetCatalogStatus().MayPrecedeRecovery)
	s.start(s.leader)
	s.requireConvergence()
	s.runFor(time.Second)
	for _, m := range s.members {
		require.False(t, m.node.GetCatalogStatus().MayPrecedeRecovery)
		require.Empty(t, m.getLineage())
		require.Empty(t, m.node.ListFencedDirectories())
	}
}

func TestConcurrentMetadataRecoveriesDoNotBothCommit(t *testing.T) {
	t.Parallel()
	for _, delay := range []time.Duration{0, time.Millisecond, 3 * time.Millisecond, 10 * time.Millisecond} {
		s := newScenario(t)
		s.cutPower(s.leader)
		for _, m := range []*testMember{s.second, s.third} {
			m.node.rollback.StopReplica(m.node.groups.FindGroup(ids.MetadataGroup))
		}
		s.runFor(5 * time.Second)
		var successCount, doneCount int
		for _, m := range []*testMember{s.second, s.third} {
			m.node.RecoverGroup(RecoveryRequest{Group: ids.MetadataGroup}, func(err error) {
				if doneCount++; err == nil {
					successCount++
				}
			})
			s.scheduler.RunFor(delay)
		}
		s.waitUntil("both recoveries end", func() bool { return doneCount == 2 })
		s.runFor(5 * time.Second)
		require.LessOrEqual(t, successCount, 1, delay)
		require.Equal(t, s.second.getLineage(), s.third.getLineage(), delay)
		require.Empty(t, slices.Concat(s.second.node.ListFencedDirectories(), s.third.node.ListFencedDirectories()), delay)
	}
}

// A participant that the source never reaches again goes on with a returned node, and recovers a group there.
func TestParticipantThatRecoversAGroupInTheOldLineageIsFenced(t *testing.T) {
	t.Parallel()
	s := newScenario(t)
	s.cutPower(s.leader)
	s.third.node.rollback.StopReplica(s.third.node.groups.FindGroup(ids.MetadataGroup))
	s.runFor(5 * time.Second)
	s.isBlocked = func(a, _ *testMember) bool {
		return a == s.third && len(s.third.node.directory.GetIdentity().Lineage) > 0
	}
	s.recoverAndFence(s.third, ids.MetadataGroup)
	s.start(s.leader)
	s.runFor(10 * time.Second)
	s.second.node.rollback.StopReplica(s.second.getGroup())
	s.leader.node.rollback.StopReplica(s.leader.getGroup())
	s.runFor(5 * time.Second)
	s.recoverAndFence(s.second, testGroup)
	s.isBlocked = nil
	s.runFor(10 * time.Second)
	require.Len(t, s.second.node.ListFencedDirectories(), 1)
}

func TestDivergedLineagesRefuseEachOther(t *testing.T) {
	t.Parallel()
	s := newScenario(t)
	s.cutPower(s.members...)
	sides := []*testMember{s.second, s.third}
	for _, m := range sides {
		s.start(m)
		s.runFor(5 * time.Second)
		s.recoverAndFence(m, ids.MetadataGroup, testGroup)
		s.appendKeys(fmt.Sprint("node ", m.id))
		s.cutPower(m)
	}
	s.start(sides...)
	s.runFor(time.Minute)
	for _, m := range sides {
		require.Equal(t, []ids.Node{m.id}, m.node.GetLiveNodes())
		require.Contains(t, strings.Join(m.node.status.BuildReport(nil).Problems, "\n"), "to reset one side")
		require.ErrorIs(t, s.awaitError(t, func(done func(error)) {
			m.node.Append(&AppendRequest{
				Group: testGroup, Batch: batch.Build([]batch.Record{{Key: []byte("refused")}}), Timeout: time.Minute,
				Done: func(result AppendResult) { done(result.Err) },
			})
		}), ErrUnavailable)
		require.Equal(t, []string{"", fmt.Sprint("node ", m.id)}, readValues(t, m.node, Local, s.awaitCall))
	}

	s.cutPower(s.second)
	s.runFor(10 * time.Second)
	s.appendKeys("kept")
	s.second.fs = memfs.New(2)
	s.start(s.leader, s.second)
	s.requireConvergence(fmt.Sprint("node ", s.third.id), "kept")
	require.Empty(t, s.third.node.status.BuildReport(nil).Problems)
}

// To each side, the other is a node that the operator has declared lost.
func TestOnlyOneOfTwoSeparatedRecoveriesAcknowledgesAppends(t *testing.T) {
	t.Parallel()
	s := newScenario(t)
	s.cutPower(s.leader)
	s.isBlocked = func(_, _ *testMember) bool { return true }
	s.runFor(10 * time.Second)
	var errs []error
	for _, m := range []*testMember{s.second, s.third} {
		s.recoverAndFence(m, ids.MetadataGroup, testGroup)
		s.runFor(5 * time.Second)
		errs = append(errs, s.awaitError(t, func(done func(error)) {
			m.node.Append(&AppendRequest{
				Group: testGroup, Batch: batch.Build([]batch.Record{{Key: []byte("key")}}), Timeout: time.Minute,
				Done: func(result AppendResult) { done(result.Err) },
			})
		}))
	}
	var err error
	if errors.Join(errs...) == nil {
		err = errors.New("both sides have acknowledged an append")
	}
	expectedtest.RequireFailure(t, err, "both sides")
}

func TestDataRecoveryNeedsAMetadataLeader(t *testing.T) {
	t.Parallel()
	s := newScenario(t)
	s.cutPower(s.leader, s.second)
	s.runFor(5 * time.Second)
	err := s.awaitError(t, func(done func(error)) { s.third.node.RecoverGroup(RecoveryRequest{Group: testGroup}, done) })
	require.ErrorIs(t, err, ErrUnavailable)
	s.start(s.leader, s.second)
	s.requireConvergence()
	require.Zero(t, raft.GetGeneration(s.third.getGroup().GetTerm()))
}

func TestDataRecoveryWithAnOutdatedPlanIsRefused(t *testing.T) {
	t.Parallel()
	s := newScenario(t)
	s.setReplicaCount(1)
	lost := s.findLeader()
	first, second := s.members[lost.id%3], s.members[(lost.id+1)%3]
	s.cutPower(lost)
	s.runFor(5 * time.Second)
	request := RecoveryRequest{Group: testGroup, StartsEmpty: true, KnownTerm: 100}
	var errs []error
	for _, m := range []*testMember{first, second} {
		m.node.RecoverGroup(request, func(err error) { errs = append(errs, err) })
	}
	s.waitUntil("both recoveries end", func() bool { return len(errs) == 2 })
	errs = slices.DeleteFunc(errs, func(err error) bool { return err == nil })
	require.Len(t, errs, 1)
	require.ErrorContains(t, errs[0], "has started since this one was planned")
}

// The catalog has a recovery whose source has not created its replica.
func TestRecordedRecoveryStopsTheEarlierReplicasUntilItIsRepeated(t *testing.T) {
	t.Parallel()
	s := newScenario(t)
	s.appendKeys("earlier")
	s.executeOn(s.third, controller.Command{RecordRecovery: &controller.RecordRecovery{
		Group: testGroup, Recovery: controller.Recovery{Source: s.third.id, FirstTerm: raft.GetRecoveredTerm(10)},
	}})
	s.runFor(time.Second)
	s.requireNoLeaderFor(10 * time.Second)
	s.recoverAndFence(s.second, testGroup)
	require.EqualValues(t, 2, raft.GetGeneration(s.second.getGroup().GetTerm()))
	s.requireConvergence("earlier")
}

// Only the participant's replica shows a recovery whose record the catalog loses.
func TestDataRecoveryExceedsAGenerationThatTheCatalogHasLost(t *testing.T) {
	t.Parallel()
	s := newScenario(t)
	s.setReplicaCount(1)
	holder := s.findLeader()
	survivor, lost := s.members[holder.id%3], s.members[(holder.id+1)%3]
	s.cutPower(survivor)
	s.runFor(5 * time.Second)
	for range 3 {
		s.recoverAndFence(holder, testGroup)
	}
	s.cutPower(lost)
	s.quarantine(holder)
	s.start(survivor)
	s.runFor(5 * time.Second)
	s.recoverAndFence(survivor, ids.MetadataGroup)
	s.cutPower(holder)
	require.Zero(t, survivor.node.GetCatalog().Groups[testGroup].Recovery)
	require.NoError(t, s.runRecovery(survivor, RecoveryRequest{Group: testGroup, StartsEmpty: true}))
	require.EqualValues(t, 5, raft.GetGeneration(survivor.getGroup().GetTerm()))
}

func TestRecoveryFinalizesAnInterruptedUpgrade(t *testing.T) {
	t.Parallel()
	s := newScenarioAtVersion(t, version.Cluster4)
	s.cutPower(s.leader)
	s.restartWithVersion(version.Cluster5, s.third)
	s.third.node.rollback.StopReplica(s.third.node.groups.FindGroup(ids.MetadataGroup))
	s.runFor(5 * time.Second)
	err := s.awaitError(t, func(done func(error)) { s.third.node.RecoverGroup(RecoveryRequest{Group: ids.MetadataGroup}, done) })
	require.ErrorContains(t, err, fmt.Sprintf("node %d supports cluster version 4", s.second.id))
	require.Equal(t, version.Cluster4, s.third.node.GetClusterVersion())

	s.restartWithVersion(version.Cluster5, s.second)
	s.runFor(5 * time.Second)
	s.recoverAndFence(s.third, ids.MetadataGroup)
	s.runFor(5 * time.Second)
	require.Equal(t, version.Cluster5, s.second.node.GetCatalog().ClusterVersion)

	s.start(s.leader)
	s.runFor(10 * time.Second)
	require.Equal(t, []ids.Node{s.leader.id}, s.leader.node.GetLiveNodes())
	s.restartWithVersion(version.Cluster5, s.leader)
	s.requireConvergence()
	require.Len(t, s.leader.node.ListFencedDirectories(), 1)
}

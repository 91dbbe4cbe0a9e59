package node

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/controller"
	"pacelog/internal/ids"
	"pacelog/internal/node/recovery"
	"pacelog/internal/raft"
)

func (s *scenario) getGroupCopies(m *testMember) (copies *GroupCopies) {
	s.awaitCall(func(done func(error)) {
		m.node.GetGroupCopies(testGroup, func(answer *GroupCopies) { copies = answer; done(nil) })
	})
	return copies
}

// fenceLeaderAndSecond recovers only the metadata group, from the stopped third node.
func (s *scenario) fenceLeaderAndSecond() {
	s.cutPower(s.leader, s.second)
	s.start(s.third)
	s.runFor(5 * time.Second)
	s.recoverAndFence(s.third, ids.MetadataGroup)
	s.start(s.leader, s.second)
	s.runFor(10 * time.Second)
}

func TestInterruptedRecoveryFromAFencedCopyCanBeRepeated(t *testing.T) {
	t.Parallel()
	s := newScenario(t)
	s.cutPower(s.third)
	s.appendKeys("stored")
	s.moveToSegments(s.second)
	s.appendKeys("recent")
	s.fenceLeaderAndSecond()
	copies := s.getGroupCopies(s.second)
	require.Len(t, copies.Fenced, 1)
	require.Empty(t, copies.Quarantined, "a fenced copy is no donor")
	require.ErrorContains(t, s.runRecovery(s.second, RecoveryRequest{Group: testGroup, FromQuarantine: true}), "has no quarantined replica")

	request := RecoveryRequest{Group: testGroup, FromQuarantine: true, FromFenced: true, KnownTerm: copies.KnownTerm}
	s.second.node.RecoverGroup(request, func(error) { t.Error("the recovery ended without a WAL write") })
	require.True(t, s.scheduler.RunUntil(func() bool { return s.second.getGroup() != nil }, time.Minute))
	s.cutPower(s.second)
	s.start(s.second)
	s.runFor(4 * recovery.QuarantineInterval)
	require.Nil(t, s.second.getGroup())

	require.NoError(t, s.runRecovery(s.second, request))
	s.requireConvergence("stored", "recent")
}

// The fenced nodes have recovered the group through their own catalog, so its generation may be in use twice.
func TestFencedCopyOfAnotherRecoveryIsNoSource(t *testing.T) {
	t.Parallel()
	s := newScenario(t)
	s.cutPower(s.third)
	s.leader.node.rollback.StopReplica(s.leader.getGroup())
	s.runFor(5 * time.Second)
	s.recoverAndFence(s.second, testGroup)
	s.appendKeys("other history")
	s.fenceLeaderAndSecond()
	require.Len(t, s.second.node.ListFencedDirectories(), 1)
	require.True(t, s.getGroupCopies(s.second).Fenced[0].IsUnordered)
	request := RecoveryRequest{Group: testGroup, FromQuarantine: true, FromFenced: true}
	require.ErrorContains(t, s.runRecovery(s.second, request), "has no quarantined replica")
}

// The group continues the terms of a recovered predecessor, and no participant has a replica that shows them.
func TestFencedCopyOfARecoveredTopicsSuccessorIsASource(t *testing.T) {
	t.Parallel()
	s := newScenario(t)
	s.recoverAndFence(s.leader, testGroup)
	s.requireConvergence()
	s.executeOn(s.leader, controller.Command{DeleteTopic: &controller.DeleteTopic{Name: "topic"}})
	s.runFor(10 * time.Second)
	s.executeOn(s.leader, controller.Command{CreateTopic: &controller.CreateTopic{Name: "topic", GroupCount: 1, ReplicaCount: 1}})
	s.runFor(5 * time.Second)
	id := s.leader.node.GetCatalog().Topics["topic"].Groups[0]
	holder := s.members[s.leader.node.GetCatalog().Groups[id].Voters[0]-1]
	survivor, other := s.members[holder.id%3], s.members[(holder.id+1)%3]
	require.EqualValues(t, 1, raft.GetGeneration(holder.node.groups.FindGroup(id).GetTerm()))
	s.appendRandomValue(id, "key", "value")

	s.cutPower(holder, other)
	s.runFor(5 * time.Second)
	s.recoverAndFence(survivor, ids.MetadataGroup)
	s.start(holder)
	s.runFor(10 * time.Second)
	require.NoError(t, s.runRecovery(holder, RecoveryRequest{Group: id, FromQuarantine: true, FromFenced: true}))
	require.EqualValues(t, 1, holder.node.groups.FindGroup(id).GetState().NextOffset)
}

func TestFencedDirectoryIsNeededUntilItsDeferredBlocksAreCopied(t *testing.T) {
	t.Parallel()
	s := newScenario(t)
	id := s.createTopicWithConfig("deferred", 1, nil)[0]
	forceDeferral(s.second.node)
	for index := range 300 {
		s.appendRandomValue(id, fmt.Sprint(index), fmt.Sprint(index))
	}
	s.cutPower(s.third)
	s.fenceLeaderAndSecond()
	isWALNeeded := func() (isNeeded bool) {
		s.awaitCall(func(done func(error)) {
			s.second.node.MayNeedEarlierWAL(func(answer bool) { isNeeded = answer; done(nil) })
		})
		return isNeeded
	}
	require.False(t, isWALNeeded())
	require.NoError(t, s.runRecovery(s.second, RecoveryRequest{Group: id, FromQuarantine: true, FromFenced: true}))
	require.True(t, isWALNeeded())
	for deadline := s.scheduler.Now() + time.Minute; isWALNeeded(); s.runFor(10 * time.Millisecond) {
		require.Less(t, s.scheduler.Now(), deadline)
	}
	require.Zero(t, s.second.node.groups.FindGroup(id).GetCoverage().References.RawBytes)
}

package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/ids"
	"pacelog/internal/node/recovery"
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
	require.Empty(t, s.getGroupCopies(s.second).Fenced)
	request := RecoveryRequest{Group: testGroup, FromQuarantine: true, FromFenced: true}
	require.ErrorContains(t, s.runRecovery(s.second, request), "has no quarantined replica")
}

package node

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/ids"
)

// A block snapshot returns while its only witness is down, and the group commits other records.
func TestLateContradictionStopsTheGroup(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct{ electsBeforeRollback, commitsLater, forksMetadata bool }{
		"different terms":     {},
		"behind the new tail": {commitsLater: true},
		"one term twice":      {forksMetadata: true, electsBeforeRollback: true, commitsLater: true},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScenario(t)
			s.cutPower(s.third)
			snapshot := s.second.fs.Clone()
			if test.electsBeforeRollback {
				s.cutPower(s.leader)
				s.start(s.leader)
			}
			s.appendKeys("lost 1", "lost 2")
			s.runFor(3 * time.Second)
			s.cutPower(s.leader, s.second)
			s.second.fs = snapshot
			s.start(s.second, s.third)
			s.appendKeys("kept 1", "kept 2", "kept 3")
			if s.runFor(time.Second); test.commitsLater {
				s.runFor(10 * time.Second)
			}

			// The rolled-back node never hears its witness, so only the logs show what has happened.
			s.isBlocked = func(a, b *testMember) bool { return a == s.leader && b == s.second }
			s.start(s.leader)
			s.runFor(3 * time.Second)
			for _, m := range []*testMember{s.leader, s.third} {
				require.False(t, m.node.rollback.IsVerified(m.getGroup()))
				require.Contains(t, strings.Join(m.node.status.BuildReport(nil).Problems, " "), "run `pacelog group recover`")
			}
			require.EqualValues(t, 3, s.leader.getGroup().GetState().NextOffset, "the histories were mixed")

			s.isBlocked = nil
			s.runFor(3 * time.Second)
			require.Equal(t, test.forksMetadata, s.third.node.rollback.IsDiverged(s.third.node.groups.FindGroup(ids.MetadataGroup)))
			require.Equal(t, test.forksMetadata, s.third.node.GetGroupView(ids.MetadataGroup).Leader == ids.NoNode)
			if test.forksMetadata {
				s.recoverGroups(s.third, ids.MetadataGroup)
			}
			s.recoverGroups(s.third, testGroup)
			s.appendKeys("new")
			s.requireConvergence("kept 1", "kept 2", "kept 3", "new")
		})
	}
}

// The other history is not known to be committed, so only the new leader's entries show the difference.
func TestLeaderCannotContinueAnotherCommittedHistory(t *testing.T) {
	t.Parallel()
	s := newScenario(t)
	s.cutPower(s.third)
	snapshot := s.second.fs.Clone()
	s.appendKeys("lost 1", "lost 2", "lost 3")
	s.runFor(3 * time.Second)
	s.cutPower(s.leader, s.second)
	s.second.fs = snapshot
	s.start(s.second, s.third)
	g := s.third.getGroup()
	lastIndex := g.GetLastIndex()
	require.True(t, s.scheduler.RunUntil(func() bool {
		return g.GetLastIndex() > lastIndex && *accessField[uint64](g, "waitingSequence") <= s.third.node.wal.GetSyncedSequence()
	}, time.Minute))
	s.cutPower(s.second, s.third)

	s.start(s.leader, s.third)
	s.runFor(10 * time.Second)
	require.True(t, s.leader.node.rollback.IsDiverged(s.leader.getGroup()))
	require.Nil(t, s.findLeader())
}

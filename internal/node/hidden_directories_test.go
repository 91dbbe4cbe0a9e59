package node

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/expectedtest"
	"pacelog/internal/node/rollback"
	"pacelog/internal/storage/vfs/memfs"
)

// hideAcknowledgedAppend returns the later volumes of s.leader and s.second, which alone hold the key "acknowledged". The mounts
// are the same throughout, so until the old directories return, this is the replacement of two disks in turn.
func (s *scenario) hideAcknowledgedAppend() (laterVolumes []*memfs.FS, hidden []rollback.HiddenMember) {
	first, second := s.leader, s.second
	firstVolume := s.replaceVolume(first, memfs.New(11))
	s.requireConvergence()
	secondVolume := s.replaceVolume(second, memfs.New(12))
	s.requireConvergence()
	s.cutPower(s.third)
	s.appendKeys("acknowledged")
	for _, m := range []*testMember{first, second} {
		laterVolumes = append(laterVolumes, m.fs)
		hidden = append(hidden, rollback.HiddenMember{Node: m.id, Incarnation: m.node.directory.GetIncarnation()})
	}
	s.cutPower(first, second)
	first.fs, second.fs = firstVolume, secondVolume
	s.start(s.members...)
	s.runFor(30 * time.Second)
	return laterVolumes, hidden
}

func TestAppendSurvivesTheReturnOfTwoDirectoriesThatWereMovedAside(t *testing.T) {
	t.Parallel()
	s := newScenario(t)
	s.hideAcknowledgedAppend()
	var err error
	if s.findLeader() == nil {
		err = errors.New("the group has lost its majority")
	} else {
		s.requireConvergence("acknowledged")
	}
	expectedtest.RequireFailure(t, err, "lost its majority")
}

func TestWitnessNamesHiddenDirectoriesUntilNoGroupNeedsThem(t *testing.T) {
	t.Parallel()
	s := newScenario(t)
	laterVolumes, hidden := s.hideAcknowledgedAppend()
	s.replaceVolume(s.third, s.third.fs)
	s.runFor(30 * time.Second)
	witness := s.third.node
	s.awaitCall(func(done func(error)) {
		witness.GetGroupCopies(testGroup, func(copies *GroupCopies) {
			require.ElementsMatch(t, hidden, copies.HiddenMembers)
			done(nil)
		})
	})
	require.Len(t, witness.rollback.DescribeHiddenDisks(), 2)

	// One later directory restores the majority, which then replaces the other.
	s.replaceVolume(s.leader, laterVolumes[0])
	s.requireConvergence("acknowledged")
	s.runFor(30 * time.Second)
	require.Empty(t, witness.rollback.DescribeHiddenDisks())
	require.Empty(t, witness.rollback.ListHiddenMembers(testGroup))
}

func TestReplacedDiskIsNotHidden(t *testing.T) {
	t.Parallel()
	s := newScenario(t)
	s.startMajorityOnEmptyMountPoints()
	require.Empty(t, s.third.node.rollback.ListHiddenMembers(testGroup))
}

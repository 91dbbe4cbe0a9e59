package node

import (
	"errors"
	"testing"
	"time"

	"pacelog/internal/expectedtest"
	"pacelog/internal/storage/vfs/memfs"
)

// The mounts are the same throughout, so until the old directories return, this is the replacement of two disks in turn.
func TestAppendSurvivesTheReturnOfTwoDirectoriesThatWereMovedAside(t *testing.T) {
	t.Parallel()
	s := newScenario(t)
	first, second, stopped := s.leader, s.second, s.third
	firstVolume := s.replaceVolume(first, memfs.New(11))
	s.requireConvergence()
	secondVolume := s.replaceVolume(second, memfs.New(12))
	s.requireConvergence()
	s.cutPower(stopped)
	s.appendKeys("acknowledged")

	s.cutPower(first, second)
	first.fs, second.fs = firstVolume, secondVolume
	s.start(s.members...)
	s.runFor(30 * time.Second)
	var err error
	if s.findLeader() == nil {
		err = errors.New("the group has lost its majority")
	} else {
		s.requireConvergence("acknowledged")
	}
	expectedtest.RequireFailure(t, err, "lost its majority")
}

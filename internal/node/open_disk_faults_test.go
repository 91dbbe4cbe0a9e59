package node

import (
	"errors"
	"fmt"
	"path"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/expectedtest"
	"pacelog/internal/transport"
)

func TestFullLeaderFillsALargeGapWithoutACompleteFollower(t *testing.T) {
	s := newScenarioWithRecentElection(t)
	s.fillToReserve(s.third)
	s.appendIncompressible(s.leader, 20)
	s.runFor(6 * time.Second)
	s.droppedLanes = []transport.Lane{transport.Bulk}
	s.third.setDiskFull(false)
	s.fillToReserve(s.leader)
	s.appendIncompressible(s.leader, 20)
	s.fillToReserve(s.third)
	s.cutPower(s.second)
	s.runFor(2 * time.Second)
	require.NotEmpty(t, s.leader.getGroup().GetGaps())
	require.NotEmpty(t, s.third.getGroup().GetGaps())
	s.droppedLanes = nil
	s.runFor(2 * time.Minute)
	var err error
	if gaps := s.findLeader().getGroup().GetGaps(); len(gaps) > 0 {
		err = fmt.Errorf("the leader still lacks offsets %v", gaps)
	}
	expectedtest.RequireFailure(t, err, "the leader still lacks offsets")
	s.leader.setDiskFull(false)
	s.waitForCompleteLeader()
}

// checkOffsetIsRepaired reads offset from m for five minutes, and returns an error unless a read succeeds.
func (s *scenario) checkOffsetIsRepaired(m *testMember, offset int64) error {
	for range 10 {
		err := s.readLocalOffset(m, offset)
		if err == nil {
			return nil
		}
		require.ErrorIs(s.t, err, ErrUnavailable)
		s.runFor(30 * time.Second)
	}
	return errors.New("no peer has replaced the unreadable range")
}

func TestRangeOfAHungReadIsReplaced(t *testing.T) {
	s, isHanging, doneDelay := newScenarioWithFullSegments(t), false, time.Duration(0)
	hungPath := s.third.listFullSegments()[0]
	s.restartWithReadHook(s.third, func(name string, _, _ int64) error {
		if isHanging && name == hungPath {
			doneDelay = time.Hour
		}
		return nil
	})
	s.third.loop.GetDoneDelay = func() (delay time.Duration) {
		delay, doneDelay = doneDelay, 0
		return delay
	}
	s.runFor(3 * time.Second)
	isHanging = true
	expectedtest.RequireFailure(t, s.checkOffsetIsRepaired(s.third, 2), "no peer has replaced")
}

func TestStoreWithoutAReadablePageIsRepaired(t *testing.T) {
	s := newScenarioWithFullSegments(t)
	var badPaths []string
	s.restartWithReadHook(s.third, func(name string, _, _ int64) error {
		if slices.Contains(badPaths, name) {
			return syscall.EIO
		}
		return nil
	})
	s.runFor(3 * time.Second)
	for _, file := range s.third.fs.ListFiles() {
		if path.Dir(file.Path) == s.third.node.stores.GetStoreDirectory(s.third.getGroup()) {
			badPaths = append(badPaths, file.Path)
		}
	}
	expectedtest.RequireFailure(t, s.checkOffsetIsRepaired(s.third, 2), "no peer has replaced")
}

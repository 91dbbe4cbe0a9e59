package node

import (
	"errors"
	"path"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/transport"
)

// The gap is larger than the leader's free space.
func TestFullLeaderServesALargeGapWithoutACompleteFollower(t *testing.T) {
	t.Parallel()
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
	require.NotEmpty(t, s.findLeader().getGroup().GetGaps())
	values := readValues(t, s.findLeader().node, Linearizable, s.awaitCall)
	require.Len(t, values, 41)

	// Each part stands for a partition with a gap.
	const maxBytes = 512 << 10
	part := GroupRead{Group: testGroup, Offset: s.findLeader().getGroup().GetGaps()[0].Start, MaxBytes: maxBytes, Term: NoTerm}
	request := &ReadRequest{Consistency: Linearizable, MaxBytes: maxBytes, Groups: slices.Repeat([]GroupRead{part}, 8)}
	s.awaitCall(func(done func(error)) { request.Done = func() { done(nil) }; s.findLeader().node.Read(request) })
	responseBytes := 0
	for _, served := range request.Groups {
		responseBytes += len(slices.Concat(served.Chunks...))
	}
	require.Positive(t, responseBytes)
	require.LessOrEqual(t, responseBytes, maxBytes)

	s.cutPower(s.third)
	s.start(s.third)
	s.runFor(time.Minute)
	require.Equal(t, values, readValues(t, s.findLeader().node, Linearizable, s.awaitCall))

	s.findLeader().setDiskFull(false)
	s.waitForCompleteLeader()
	require.Equal(t, values, readValues(t, s.findLeader().node, Linearizable, s.awaitCall))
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
	t.Parallel()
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
	require.NoError(t, s.checkOffsetIsRepaired(s.third, 2))
	require.Len(t, readValues(t, s.third.node, Local, s.awaitCall), 301)
}

// restartWithUnreadableStore fails all reads of the files that m's store has now, while *isFailing is set.
func (s *scenario) restartWithUnreadableStore(m *testMember, isFailing *bool) {
	var badPaths []string
	for _, file := range m.fs.ListFiles() {
		if path.Dir(file.Path) == m.node.stores.GetStoreDirectory(m.getGroup()) {
			badPaths = append(badPaths, file.Path)
		}
	}
	s.restartWithReadHook(m, func(name string, _, _ int64) error {
		if *isFailing && slices.Contains(badPaths, name) {
			return syscall.EIO
		}
		return nil
	})
}

func TestStoreWithoutAReadablePageIsRepaired(t *testing.T) {
	t.Parallel()
	s, isFailing := newScenarioWithFullSegments(t), false
	s.restartWithUnreadableStore(s.third, &isFailing)
	s.runFor(3 * time.Second)
	isFailing = true
	for _, offset := range []int64{2, 150, 300} {
		require.NoError(t, s.checkOffsetIsRepaired(s.third, offset))
	}
}

func TestStoreWithoutAReadablePageAtStartupIsRepaired(t *testing.T) {
	t.Parallel()
	s := newScenarioWithFullSegments(t)
	s.restartWithUnreadableStore(s.third, new(true))
	s.runFor(3 * time.Second)
	require.NoError(t, s.checkOffsetIsRepaired(s.third, 2))
	s.waitUntil("the node is ready", func() bool { return s.third.node.status.BuildReport(nil).IsReady })
	require.Len(t, readValues(t, s.third.node, Local, s.awaitCall), 301)
	require.Empty(t, s.third.node.health.GetDiskProblem())
}

// The last complete replica keeps its files, so the others can fetch from it once the error has passed.
func TestStoresThatBecomeUnreadableInTurnRecoverWithoutARestart(t *testing.T) {
	t.Parallel()
	skipInShortMode(t)
	s, isFailing := newScenarioWithFullSegments(t), true
	s.droppedLanes = []transport.Lane{transport.Bulk}
	for _, m := range []*testMember{s.third, s.second, s.leader} {
		s.restartWithUnreadableStore(m, &isFailing)
		s.runFor(150 * time.Second)
		require.Equal(t, m != s.leader, m.node.stores.HasOpenStore(m.getGroup()))
	}
	isFailing, s.droppedLanes = false, nil
	s.runFor(time.Minute)
	for _, m := range s.members {
		require.Len(t, readValues(t, m.node, Local, s.awaitCall), 301)
	}
}

func TestUnreadableStoresOnAllNodesDiscardNoRecord(t *testing.T) {
	t.Parallel()
	skipInShortMode(t)
	for _, failsAtStartup := range []bool{false, true} {
		for _, shouldRestart := range []bool{false, true} {
			s, isFailing := newScenarioWithFullSegments(t), failsAtStartup
			for _, m := range s.members {
				s.restartWithUnreadableStore(m, &isFailing)
				*accessField[bool](&m.node.scrubber, "isBusy") = false
			}
			s.runFor(5 * time.Second)
			isFailing = true
			for range 60 {
				for _, m := range s.members {
					require.Error(t, s.readLocalOffset(m, 2))
				}
				s.runFor(5 * time.Second)
			}
			if isFailing = false; shouldRestart {
				s.cutPower(s.members...)
				s.start(s.members...)
			}
			s.runFor(time.Minute)
			for _, m := range s.members {
				require.Len(t, readValues(t, m.node, Local, s.awaitCall), 301, "at startup=%v, restart=%v", failsAtStartup, shouldRestart)
			}
		}
	}
}

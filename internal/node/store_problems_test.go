package node

import (
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func (m *testMember) joinProblems() string {
	return strings.Join(m.node.status.BuildReport(nil).Problems, "\n")
}

func TestHungOpenOfAStoreIsAProblem(t *testing.T) {
	t.Parallel()
	s, doneDelay := newScenarioWithFullSegments(t), time.Duration(0)
	directory, isHanging := s.third.node.stores.GetStoreDirectory(s.third.getGroup()), true
	s.restartWithReadHook(s.third, func(name string, _, _ int64) error {
		if isHanging && strings.HasPrefix(name, directory) {
			doneDelay = 2 * time.Minute
		}
		return nil
	})
	s.third.loop.GetDoneDelay = func() (delay time.Duration) {
		delay, doneDelay = doneDelay, 0
		return delay
	}
	s.runFor(time.Minute)
	require.Contains(t, s.third.joinProblems(), "the segments of topic:0 have not opened")
	isHanging = false
	s.runFor(2 * time.Minute)
	require.Empty(t, s.third.joinProblems())
}

func TestStoreWhoseNewFilesAreUnreadableIsAProblem(t *testing.T) {
	t.Parallel()
	s, isFailing := newScenarioWithFullSegments(t), false
	directory := s.third.node.stores.GetStoreDirectory(s.third.getGroup())
	s.restartWithReadHook(s.third, func(name string, _, _ int64) error {
		if isFailing && strings.HasPrefix(name, directory) {
			return syscall.EIO
		}
		return nil
	})
	s.runFor(3 * time.Second)
	isFailing = true
	for range 240 {
		_ = s.readLocalOffset(s.third, 2) // it fails until the range is replaced
		s.runFor(time.Second)
	}
	require.Contains(t, s.third.joinProblems(), "are fetched again each time")
	isFailing = false
	s.runFor(3 * time.Minute)
	require.Empty(t, s.third.joinProblems())
}

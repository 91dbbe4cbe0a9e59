package node

import (
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/storage/segment"
	"pacelog/internal/transport"
)

func TestCopyReportsAHungRangeUntilItsReadFails(t *testing.T) {
	t.Parallel()
	s, doneDelay := newScenarioWithFullSegments(t), time.Duration(0)
	hungPath := s.third.listFullSegments()[0]
	var readDelay time.Duration
	var readErr error
	s.restartWithReadHook(s.third, func(name string, _, _ int64) error {
		if name != hungPath {
			return nil
		}
		doneDelay = readDelay
		return readErr
	})
	s.third.loop.GetDoneDelay = func() (delay time.Duration) {
		delay, doneDelay = doneDelay, 0
		return delay
	}
	listHungRanges := func() (ranges []segment.Range) {
		require.NotEmpty(t, s.third.getGroup().GetGaps())
		s.awaitCall(func(done func(error)) {
			s.third.node.GetGroupCopies(testGroup, func(copies *GroupCopies) { ranges = copies.Current[0].HungRanges; done(nil) })
		})
		return ranges
	}
	s.runFor(3 * time.Second)
	s.droppedLanes, readDelay = []transport.Lane{transport.Bulk}, time.Hour
	s.third.node.Read(&ReadRequest{
		Consistency: Local, MaxBytes: 1, Groups: []GroupRead{{Group: testGroup, Offset: 2, MaxBytes: 1, Term: NoTerm}}, Done: func() {},
	})
	s.waitUntil("the file is suspended", func() bool { return len(s.third.getGroup().GetGaps()) > 0 })
	require.Equal(t, s.third.getGroup().GetGaps(), listHungRanges())
	readDelay, readErr = 0, syscall.EIO
	s.runFor(30 * time.Second)
	require.Empty(t, listHungRanges())
}

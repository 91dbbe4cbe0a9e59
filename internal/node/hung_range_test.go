package node

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/transport"
)

// restartWithReadDelay makes each job of m that reads take the maximum result of getDelay.
func (s *scenario) restartWithReadDelay(m *testMember, getDelay func(name string) time.Duration) {
	var doneDelay time.Duration
	s.restartWithReadHook(m, func(name string, _, _ int64) error {
		doneDelay = max(doneDelay, getDelay(name))
		return nil
	})
	m.loop.GetDoneDelay = func() (delay time.Duration) {
		delay, doneDelay = doneDelay, 0
		return delay
	}
	s.runFor(5 * time.Second)
}

// suspendByHungRead returns once a consumer's read of offset 2 has opened a gap on m.
func (s *scenario) suspendByHungRead(m *testMember) {
	m.node.Read(&ReadRequest{
		Consistency: Local, MaxBytes: 1, Groups: []GroupRead{{Group: testGroup, Offset: 2, MaxBytes: 1, Term: NoTerm}}, Done: func() {},
	})
	s.waitUntil("the file is suspended", func() bool { return len(m.getGroup().GetGaps()) > 0 })
}

func TestSlowBackfillReplacesTheWholeFileOfAHungRead(t *testing.T) {
	t.Parallel()
	s, sourceDelay, hungDelay := newScenarioWithFullSegments(t), time.Duration(0), time.Duration(0)
	hungPath := s.third.listFullSegments()[0]
	for _, m := range []*testMember{s.leader, s.second} {
		s.restartWithReadDelay(m, func(name string) time.Duration {
			if strings.HasSuffix(name, ".seg") {
				return sourceDelay
			}
			return 0
		})
	}
	s.restartWithReadDelay(s.third, func(name string) (delay time.Duration) {
		if name == hungPath {
			delay, hungDelay = hungDelay, 0 // the start of the file stays readable
		}
		return delay
	})
	sourceDelay, hungDelay = 3*time.Second, time.Hour
	s.suspendByHungRead(s.third)
	s.runFor(2 * time.Minute)
	require.Empty(t, s.third.getGroup().GetGaps())
	require.NotContains(t, s.third.listFullSegments(), hungPath)
}

func TestLeaderAbandonsNoRangeWhoseReadOnlyHangs(t *testing.T) {
	t.Parallel()
	s, isHanging := newScenarioWithFullSegments(t), false
	m, hungPath := s.third, s.third.listFullSegments()[0]
	s.restartWithReadDelay(m, func(name string) time.Duration {
		if isHanging && name == hungPath {
			return time.Hour
		}
		return 0
	})
	s.awaitCall(func(done func(error)) { s.findLeader().node.TransferLeader(testGroup, m.id, true, done) })
	s.runFor(3 * time.Second)
	s.droppedLanes, isHanging = []transport.Lane{transport.Bulk}, true
	s.suspendByHungRead(m)
	gaps := m.getGroup().GetGaps()
	for _, request := range []RecoveryRequest{
		{Group: testGroup, KeepsMembership: true, LostRanges: gaps},
		{Group: testGroup, KnownTerm: m.getGroup().GetTerm()},
	} {
		require.ErrorContains(t, s.awaitError(t, func(done func(error)) { m.node.RecoverGroup(request, done) }), "a read of them has stalled")
		require.Equal(t, gaps, m.getGroup().GetGaps())
	}
}

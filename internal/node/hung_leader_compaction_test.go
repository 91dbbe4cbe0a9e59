package node

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// segmentPage is a byte position in one result of listFullSegments.
type segmentPage struct {
	segmentIndex int
	position     int64
}

// compactWithHungPages starts a pass on the leader and both followers, whose reads of pages hang for duration.
// It returns the values that the pass must leave.
func (s *scenario) compactWithHungPages(pages [3]segmentPage, duration time.Duration) (expected []string) {
	expected = append(readValues(s.t, s.leader.node, Linearizable, s.awaitCall), "replaced")
	var endTime time.Duration
	for index, m := range []*testMember{s.leader, s.second, s.third} {
		page, doneDelay := pages[index], time.Duration(0)
		hungPath := m.listFullSegments()[page.segmentIndex]
		s.restartWithReadHook(m, func(name string, start, end int64) error {
			if name == hungPath && start <= page.position && page.position < end {
				doneDelay = max(0, endTime-s.scheduler.Now())
			}
			return nil
		})
		m.loop.GetDoneDelay = func() (delay time.Duration) {
			delay, doneDelay = doneDelay, 0
			return delay
		}
		s.runFor(5 * time.Second)
	}
	if leader := s.findLeader(); leader != s.leader {
		s.awaitCall(func(done func(error)) { leader.node.TransferLeader(testGroup, s.leader.id, true, done) })
	}
	s.runFor(3 * time.Second)
	s.appendKeys("replaced", "replaced")
	endTime = s.scheduler.Now() + duration
	s.awaitCall(func(done func(error)) { s.leader.node.CompactGroup(testGroup, 0, done) })
	s.runFor(30 * time.Second)
	for _, m := range s.members {
		require.Contains(s.t, m.node.health.GetDiskProblem(), "a read has stalled", "node %d", m.id)
	}
	return expected
}

func TestLeaderCompactsWhileEveryReplicaHasAHungRead(t *testing.T) {
	t.Parallel()
	for name, pages := range map[string][3]segmentPage{
		"different files":  {{0, 200 << 10}, {1, 200 << 10}, {1, 200 << 10}},
		"ascending pages":  {{0, 30 << 10}, {0, 210 << 10}, {0, 390 << 10}},
		"descending pages": {{0, 390 << 10}, {0, 210 << 10}, {0, 30 << 10}},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScenarioWithFullSegments(t)
			expected := s.compactWithHungPages(pages, 5*time.Minute)
			for _, phase := range []string{"during the hang", "after the hang"} {
				s.runFor(4 * time.Minute)
				for _, m := range s.members {
					require.True(t, slices.Equal(expected, readValues(t, m.node, Local, s.awaitCall)), "node %d %s", m.id, phase)
				}
			}
		})
	}
}

func TestPageThatHangsOnEveryReplicaLosesNoRecord(t *testing.T) {
	t.Parallel()
	s, page := newScenarioWithFullSegments(t), segmentPage{0, 200 << 10}
	const hangSeconds = 600
	expected := s.compactWithHungPages([3]segmentPage{page, page, page}, hangSeconds*time.Second)
	for range hangSeconds {
		s.runFor(time.Second)
		require.True(t, slices.ContainsFunc(s.members, func(m *testMember) bool { return len(m.getGroup().GetGaps()) == 0 }))
	}
	for _, m := range s.members {
		require.True(t, slices.Equal(expected, readValues(t, m.node, Local, s.awaitCall)), "node %d", m.id)
	}
}

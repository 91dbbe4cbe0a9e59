package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// delayCompactionReads makes a read of m's first segment take delay in each pass, and returns the count of such reads.
func (s *scenario) delayCompactionReads(m *testMember, delay time.Duration) *int {
	slowPath, doneDelay, readCount := m.listFullSegments()[0], time.Duration(0), 0
	s.restartWithReadHook(m, func(name string, start, end int64) error {
		const slowPosition = 200 << 10
		if name == slowPath && start <= slowPosition && slowPosition < end && m.node.compactor.IsRewriting(m.getGroup()) {
			doneDelay = delay
			readCount++
		}
		return nil
	})
	m.loop.GetDoneDelay = func() (result time.Duration) {
		result, doneDelay = doneDelay, 0
		return result
	}
	s.runFor(5 * time.Second)
	return &readCount
}

func TestSlowReadsOnAllReplicasDoNotStopCompaction(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		delay                  time.Duration
		maxReplicaCountWithGap int
	}{"below the timeout": {40 * time.Second, 0}, "above the timeout": {80 * time.Second, 2}} {
		t.Run(name, func(t *testing.T) {
			s := newScenarioWithFullSegments(t)
			var readCounts []*int
			for _, m := range s.members {
				readCounts = append(readCounts, s.delayCompactionReads(m, test.delay))
			}
			s.leader = s.findLeader()
			s.appendKeys("replaced", "replaced")
			s.awaitCall(func(done func(error)) { s.leader.node.CompactGroup(testGroup, 0, done) })
			compactionPoint, compactedCount := s.leader.getGroup().GetState().CompactionPoint, 0
			require.Positive(t, compactionPoint)
			const interval = 100 * time.Millisecond
			for elapsed := time.Duration(0); compactedCount < len(s.members); elapsed += interval {
				require.Less(t, elapsed, 5*test.delay, "%d replicas have compacted", compactedCount)
				s.runFor(interval)
				replicaCountWithGap := 0
				compactedCount = 0
				for _, m := range s.members {
					if len(m.getGroup().GetGaps()) > 0 {
						replicaCountWithGap++
					} else if m.getGroup().GetCoverage().CompactedThrough >= compactionPoint {
						compactedCount++
					}
				}
				require.LessOrEqual(t, replicaCountWithGap, test.maxReplicaCountWithGap)
			}
			for _, readCount := range readCounts {
				require.Positive(t, *readCount)
			}
		})
	}
}

func TestReplicaWithoutPeersWaitsForASlowCompactionRead(t *testing.T) {
	t.Parallel()
	s := newScenarioWithFullSegments(t)
	m := s.third
	readCount := s.delayCompactionReads(m, 80*time.Second)
	s.awaitCall(func(done func(error)) { s.findLeader().node.TransferLeader(testGroup, m.id, true, done) })
	s.runFor(3 * time.Second)
	s.awaitCall(func(done func(error)) { m.node.CompactGroup(testGroup, 0, done) })
	s.waitUntil("the slow read starts", func() bool { return *readCount > 0 })
	s.cutPower(s.leader, s.second)
	s.runFor(70 * time.Second)
	require.True(t, m.node.compactor.IsRewriting(m.getGroup()))
	require.Empty(t, m.getGroup().GetGaps())
	s.runFor(3 * time.Minute)
	require.Equal(t, m.getGroup().GetState().CompactionPoint, m.getGroup().GetCoverage().CompactedThrough)
}

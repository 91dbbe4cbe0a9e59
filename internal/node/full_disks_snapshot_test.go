package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/replica"
	"pacelog/internal/storage/segment"
)

func TestSnapshotSizeIncludesTheGapOfAFullLeader(t *testing.T) {
	t.Parallel()
	s := newScenarioWithRecentElection(t)
	s.appendWithTimestamps(make([]int64, 10))
	s.fillToReserve(s.leader)
	s.appendWithTimestamps(make([]int64, 60))
	s.runFor(10 * time.Second)
	require.NotEmpty(t, s.leader.getGroup().GetGaps())
	s.moveToSegments(s.second)
	var snapshot *Snapshot
	s.awaitCall(func(done func(error)) {
		s.leader.node.GetSnapshots().TakeSnapshot(testGroup, replica.History{}, func(result *Snapshot, err error) { snapshot = result; done(err) })
	})
	require.InEpsilon(t, s.second.getGroup().GetCoverage().StoredBytes, snapshot.StoredBytes, 0.2)
}

func TestFullReplicasServeACompactedLogThatEachHoldsInPart(t *testing.T) {
	t.Parallel()
	s := newScenarioWithMemory(t, 16<<20)
	s.appendReplacedValues(400, 300)
	s.awaitCall(func(done func(error)) { s.leader.node.CompactGroup(testGroup, 0, done) })
	s.runFor(20 * time.Second)
	for _, m := range s.members {
		s.moveToSegments(m)
	}
	expectedValues := readValues(t, s.leader.node, Linearizable, s.awaitCall)
	for index, m := range s.members {
		require.NoError(t, m.fs.FlipBit(m.listFullSegments()[0], 8*(50+150*int64(index))<<10))
		s.fillToReserve(m)
		freeBytes, totalBytes, err := m.fs.GetSpace("/")
		require.NoError(t, err)
		m.fs.SetCapacity((totalBytes - freeBytes) * 102 / 100) // under half of the reserve
	}
	s.cutPower(s.members...)
	s.start(s.members...)
	s.runFor(time.Minute)
	for _, m := range s.members {
		require.NotEmpty(t, m.getGroup().GetGaps())
	}
	leader := s.findLeader()
	require.Equal(t, expectedValues, readValues(t, leader.node, Linearizable, s.awaitCall))
	require.ErrorIs(t, s.readLocalOffset(leader, 0), ErrUnavailable, "a local read would end before the records that replace others")
	require.NoError(t, s.lookUpTimestamp(leader, Lookup{Kind: LookupMaxTimestamp}).Err)
	term := int64(leader.getGroup().GetTerm())
	for remaining := (segment.Range{End: leader.getGroup().GetState().NextOffset}); remaining.Start < remaining.End; {
		s.awaitCall(func(done func(error)) {
			leader.node.GetSnapshots().ReadSnapshotBlocks(testGroup, term, remaining, func(result *SnapshotBlocks, err error) {
				if err == nil {
					require.Equal(t, remaining.Start, result.Blocks[0].Start)
					remaining.Start = result.Blocks[len(result.Blocks)-1].End
				}
				done(err)
			})
		})
	}
}

package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/expectedtest"
	"pacelog/internal/replica"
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
	expectedtest.RequireFailure(t, s.readLocalOffset(s.findLeader(), 0), ErrUnavailable.Error())
}

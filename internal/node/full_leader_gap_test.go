package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/batch"
	"pacelog/internal/raft"
	"pacelog/internal/replica"
	"pacelog/internal/storage/segment"
	"pacelog/internal/transport"
)

// gapBaseTimestamp is above the timestamp of the record from startTestCluster.
const gapBaseTimestamp = 1 << 50

// appendWithTimestamps appends a record of 30 kB for each of timestamps, which are relative to gapBaseTimestamp.
func (s *scenario) appendWithTimestamps(timestamps []int64) {
	for _, timestamp := range timestamps {
		var value []byte
		for range 8 {
			value = append(value, generateRandomValue(s.scheduler.Now().String()+string(rune('a'+len(value)/4000)))...)
		}
		data := batch.Build([]batch.Record{{Key: value[:32], Value: value, Timestamp: gapBaseTimestamp + timestamp}})
		s.awaitCall(func(done func(error)) { s.appendUntil(s.scheduler.Now()+time.Minute, testGroup, data, done) })
		s.runFor(20 * time.Millisecond)
	}
}

// newScenarioWithComplementaryGaps leaves two full nodes. One holds only offsets 0 to 20, and the other lacks some of those.
func newScenarioWithComplementaryGaps(t *testing.T, timestamps []int64) *scenario {
	s := newScenarioWithRecentElection(t)
	s.fillToReserve(s.third)
	s.appendWithTimestamps(timestamps[:20])
	s.runFor(6 * time.Second)
	s.droppedLanes = []transport.Lane{transport.Bulk}
	s.third.setDiskFull(false)
	s.fillToReserve(s.leader)
	s.appendWithTimestamps(timestamps[20:])
	s.fillToReserve(s.third)
	s.cutPower(s.second)
	s.runFor(2 * time.Second)
	s.droppedLanes = nil
	s.runFor(2 * time.Minute)
	require.NotEmpty(t, s.leader.getGroup().GetGaps())
	require.NotEmpty(t, s.third.getGroup().GetGaps())
	return s
}

func (s *scenario) lookUpTimestamp(m *testMember, lookup Lookup) (result LookupResult) {
	s.awaitCall(func(done func(error)) {
		lookup.Group, lookup.Term, lookup.Done = testGroup, NoTerm, func(answer LookupResult) { result = answer; done(nil) }
		m.node.StartLookup(&lookup)
	})
	return result
}

func TestFullLeaderSearchesTimestampsInItsGap(t *testing.T) {
	t.Parallel()
	for _, maxIndex := range []int{15, 35} {
		timestamps := make([]int64, 40)
		for index := range timestamps {
			timestamps[index] = int64(index)
		}
		timestamps[maxIndex], timestamps[39] = 100, 100
		s := newScenarioWithComplementaryGaps(t, timestamps)
		leader := s.findLeader()
		for minTimestamp := range int64(102) {
			expectedOffset := int64(-1)
			if minTimestamp <= 100 {
				expectedOffset = 1 + min(minTimestamp, int64(maxIndex))
			}
			result := s.lookUpTimestamp(leader, Lookup{Kind: LookupTimestamp, Timestamp: gapBaseTimestamp + minTimestamp})
			require.NoError(t, result.Err)
			require.Equal(t, expectedOffset, result.Offset, "timestamp %d", minTimestamp)
		}
		result := s.lookUpTimestamp(leader, Lookup{Kind: LookupMaxTimestamp})
		require.NoError(t, result.Err)
		require.EqualValues(t, 1+maxIndex, result.Offset)
		require.EqualValues(t, gapBaseTimestamp+100, result.Timestamp)

		// A range that no replica can search is an error, not a range without a match.
		s.droppedLanes = []transport.Lane{transport.Bulk}
		require.ErrorIs(t, s.lookUpTimestamp(leader, Lookup{Kind: LookupMaxTimestamp}).Err, ErrUnavailable)
	}
}

func TestFullLeaderServesABackupOfItsGap(t *testing.T) {
	t.Parallel()
	s := newScenarioWithComplementaryGaps(t, make([]int64, 40))
	leader := s.findLeader()
	var snapshot *Snapshot
	s.awaitCall(func(done func(error)) {
		leader.node.GetSnapshots().TakeSnapshot(testGroup, replica.History{}, func(result *Snapshot, err error) { snapshot = result; done(err) })
	})
	require.Equal(t, segment.Range{End: 41}, snapshot.Offsets)
	var blocks []segment.Block
	for remaining := snapshot.Offsets; remaining.Start < remaining.End; remaining.Start = blocks[len(blocks)-1].End {
		s.awaitCall(func(done func(error)) {
			leader.node.GetSnapshots().ReadSnapshotBlocks(testGroup, snapshot.Term, remaining, func(result *SnapshotBlocks, err error) {
				if err == nil {
					require.Equal(t, remaining.Start, result.Blocks[0].Start)
					blocks = append(blocks, result.Blocks...)
				}
				done(err)
			})
		})
	}
	store, _, err := segment.Open(s.second.fs, "/restored", segment.Options{})
	require.NoError(t, err)
	_, err = store.Write(blocks) // verifies the chain of digests
	require.NoError(t, err)
	require.Equal(t, []segment.Range{snapshot.Offsets}, store.GetCoverage().Written)

	s.droppedLanes = []transport.Lane{transport.Bulk}
	s.awaitCall(func(done func(error)) {
		leader.node.GetSnapshots().ReadSnapshotBlocks(testGroup, snapshot.Term, leader.getGroup().GetGaps()[0], func(_ *SnapshotBlocks, err error) {
			require.ErrorIs(t, err, ErrUnavailable)
			done(nil)
		})
	})
}

// The leader's backfill stops inside a snapshot, whose start it then holds but may not serve.
func TestFullLeaderServesTheSnapshotBeforeItsGap(t *testing.T) {
	t.Parallel()
	s := newScenarioWithRecentElection(t)
	s.fillToReserve(s.leader)
	s.appendReplacedValues(400, 200)
	s.awaitCall(func(done func(error)) { s.leader.node.CompactGroup(testGroup, 0, done) })
	s.runFor(20 * time.Second)
	g := s.leader.getGroup()
	require.True(t, g.IsEstablishedLeader())
	require.Less(t, g.GetStoredEnd(1), g.GetGaps()[0].Start)
	require.Len(t, readValues(t, s.leader.node, Linearizable, s.awaitCall), 201)
}

func TestQueuedGapReadFailsAfterItsLeaderStepsDown(t *testing.T) {
	t.Parallel()
	const readCount = 50
	s := newScenarioWithComplementaryGaps(t, make([]int64, 40))
	leader := s.findLeader()
	leader.node.process.Limits.ColdReadBytes = 1 // each read waits for the previous one
	var errs []error
	for range readCount {
		part := GroupRead{Group: testGroup, Offset: leader.getGroup().GetGaps()[0].Start, MaxBytes: 1, Term: NoTerm}
		request := &ReadRequest{Consistency: Linearizable, MaxBytes: 1, Groups: []GroupRead{part}}
		request.Done = func() { errs = append(errs, request.Groups[0].Err) }
		leader.node.Read(request)
	}
	s.waitUntil("a read returns", func() bool { return len(errs) > 0 })
	leader.getGroup().StepDown(raft.Cause{Reason: raft.ReasonLeaderLost})
	s.waitUntil("all reads return", func() bool { return len(errs) == readCount })
	require.NoError(t, errs[0])
	require.Contains(t, errs, ErrUnavailable)
}

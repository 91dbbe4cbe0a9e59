package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/batch"
)

func TestReportsCountRecordsAndBatchesSeparately(t *testing.T) {
	t.Parallel()
	s := newScenario(t)
	countersBefore, replicaBefore := s.leader.node.status.BuildReport(nil).Counters, s.leader.node.status.BuildReplicaReport(s.leader.getGroup())
	for range 200 {
		s.leader.node.Append(&AppendRequest{
			Group: testGroup, Batch: batch.Build(make([]batch.Record, 100)), Timeout: time.Minute,
			Done: func(result AppendResult) { require.NoError(t, result.Err) },
		})
		s.runFor(50 * time.Millisecond)
	}
	counters, leader := s.leader.node.status.BuildReport(nil).Counters, s.leader.node.status.BuildReplicaReport(s.leader.getGroup())
	require.EqualValues(t, 200, counters.AppendCount-countersBefore.AppendCount)
	require.EqualValues(t, 20_000, counters.RecordCount-countersBefore.RecordCount)
	require.EqualValues(t, 20_000, leader.Acknowledged.RecordCount-replicaBefore.Acknowledged.RecordCount)
	require.Equal(t, counters.AppendBytes-countersBefore.AppendBytes, leader.Acknowledged.Bytes-replicaBefore.Acknowledged.Bytes)
	require.InEpsilon(t, 2000, leader.RecordsPerSecond, 0.05)
	require.InEpsilon(t, 2000, s.second.node.status.BuildReplicaReport(s.second.getGroup()).RecordsPerSecond, 0.05)
}

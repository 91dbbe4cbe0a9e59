package node

import (
	"encoding/binary"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/appendhealth"
	"pacelog/internal/batch"
	"pacelog/internal/ids"
	"pacelog/internal/transport"
)

func (m *testMember) listOutages() []appendhealth.Failure {
	return slices.DeleteFunc(m.node.status.BuildReport(nil).AppendFailures, func(f appendhealth.Failure) bool { return !f.IsOutage() })
}

func (m *testMember) submitBatch(data batch.Batch, timeout time.Duration) {
	m.node.Append(&AppendRequest{Group: testGroup, Batch: data, Timeout: timeout, Done: func(AppendResult) {}})
}

func buildOneKeyBatch() batch.Batch { return batch.Build([]batch.Record{{Key: []byte("key")}}) }

func TestStalledCommitIsReportedWithoutFurtherAppends(t *testing.T) {
	t.Parallel()
	s := newScenario(t)
	s.droppedLanes = []transport.Lane{transport.Live}
	s.leader.submitBatch(buildOneKeyBatch(), time.Hour)
	s.waitUntil("the stall is reported", func() bool { return len(s.leader.listOutages()) > 0 })
	outages := s.leader.listOutages()
	require.Len(t, outages, 1)
	require.Equal(t, "not_committing", outages[0].Cause)
	require.Contains(t, outages[0].Groups, testGroup)
	require.Contains(t, outages[0].Message, fmt.Sprintf("node %d answers heartbeats but does not acknowledge", s.second.id))

	s.droppedLanes = nil
	s.appendKeys("a")
	s.runFor(appendhealth.QuietPeriod)
	require.Empty(t, s.leader.node.status.BuildReport(nil).AppendFailures)
}

func TestTimeoutIsAnOutageOnlyFromOneSecond(t *testing.T) {
	t.Parallel()
	for timeout, expectedCause := range map[time.Duration]string{time.Millisecond: "short_timeout", time.Second: "timed_out"} {
		s := newScenario(t)
		for range 4 {
			s.droppedLanes = []transport.Lane{transport.Live}
			s.leader.submitBatch(buildOneKeyBatch(), timeout)
			s.runFor(timeout + 200*time.Millisecond)
			s.droppedLanes = nil
			s.appendKeys("a")
			s.runFor(time.Second)
		}
		isOutageByCause := map[string]bool{}
		for _, failure := range s.leader.node.appends.ListAppendFailures() {
			isOutageByCause[failure.Cause] = failure.IsOutage()
		}
		require.Contains(t, isOutageByCause, expectedCause)
		require.Equal(t, timeout == time.Second, isOutageByCause[expectedCause])
	}
}

func TestRepeatedRefusalIsReported(t *testing.T) {
	t.Parallel()
	s := newScenario(t)
	producerID := s.leader.node.AllocateProducerID()
	for _, sequence := range []uint32{0, 5, 5, 5} {
		require.Empty(t, s.leader.listOutages())
		data := buildOneKeyBatch()
		binary.BigEndian.PutUint64(data[43:], uint64(producerID))
		binary.BigEndian.PutUint16(data[51:], 0)
		binary.BigEndian.PutUint32(data[53:], sequence)
		s.leader.submitBatch(data, time.Second)
		s.runFor(2 * time.Second)
	}
	outages := s.leader.listOutages()
	require.Len(t, outages, 1)
	require.Equal(t, "sequence_gap", outages[0].Cause)
	require.Equal(t, []ids.Group{testGroup}, outages[0].Groups)
}

func TestRedirectionsAndSuccessesAreNotFailures(t *testing.T) {
	t.Parallel()
	s := newScenario(t)
	for range 500 {
		s.leader.submitBatch(buildOneKeyBatch(), time.Second)
		s.second.submitBatch(buildOneKeyBatch(), time.Second)
		s.runFor(10 * time.Millisecond)
	}
	for _, m := range s.members {
		require.Empty(t, m.node.status.BuildReport(nil).AppendFailures)
	}
}

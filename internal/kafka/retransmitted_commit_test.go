package kafka

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kerr"

	"pacelog/internal/expectedtest"
	"pacelog/internal/kafka/coordinator"
)

// delayedCloseStream is a connection whose pending close arrives only while the coordinator waits for it.
type delayedCloseStream struct {
	harness                  *harness
	stream                   coordinator.CommitStream
	isClosePending, isClosed bool
	waitCount                int
}

func (h *harness) newDelayedCloseStream() *delayedCloseStream {
	s := &delayedCloseStream{harness: h}
	s.stream = coordinator.NewCommitStream(h.server.coordinator.AllocateArrivalSequence(), func() bool { return s.isClosed }, func() {
		s.waitCount++
		s.isClosed = s.isClosePending
	})
	return s
}

func (s *delayedCloseStream) startRequest() {
	s.harness.server.coordinator.AssignArrivalSequence(&s.stream)
}

func (s *delayedCloseStream) commitOffset(partition int32, offset int64) int16 {
	request := (&consumer{generation: -1}).newCommit(offset)
	request.Topics[0].Partitions[0].Partition = partition
	s.startRequest()
	response := s.harness.server.coordinator.CommitOffsets(s.harness.t.Context(), request, &s.stream, func(string) int16 { return 0 })
	return response.Topics[0].Partitions[0].ErrorCode
}

func TestRetransmittedCommitsDoNotUndoALaterChange(t *testing.T) {
	for name, expectedOffset := range map[string]int64{"higher offset": 200, "lower offset": 50, "deletion": -1} {
		t.Run(name, func(t *testing.T) {
			h := startHarness(t)
			abandoned, successor := h.newDelayedCloseStream(), h.newConsumer()
			requireCode(t, nil, abandoned.commitOffset(0, 1))
			abandoned.isClosePending = true
			if expectedOffset < 0 {
				deletePartitionOffset(t, successor, 0)
			} else {
				requireCode(t, nil, successor.commit(expectedOffset))
			}
			requireCode(t, kerr.RequestTimedOut, abandoned.commitOffset(0, 100))
			requireCode(t, kerr.RequestTimedOut, abandoned.commitOffset(0, 101))
			successor.requireOffset(expectedOffset)
			requireCode(t, nil, abandoned.commitOffset(1, 8))
			requireCode(t, nil, abandoned.commitOffset(1, 7))
			require.Equal(t, 1, abandoned.waitCount)
		})
	}
}

func TestRetransmittedCommitBehindAnotherRequestDoesNotLowerALaterCommit(t *testing.T) {
	for _, isClosedAfterFirstRequest := range []bool{false, true} {
		h := startHarness(t)
		abandoned, successor := h.newDelayedCloseStream(), h.newConsumer()
		abandoned.isClosePending = true
		requireCode(t, nil, successor.commit(200))
		abandoned.startRequest()
		abandoned.isClosed = isClosedAfterFirstRequest
		requireCode(t, kerr.RequestTimedOut, abandoned.commitOffset(0, 100))
		successor.requireOffset(200)
	}
}

func TestCommitOfAnOpenConnectionIsStoredAndWaitsOnlyAfterAConflict(t *testing.T) {
	h := startHarness(t)
	open, other := h.newDelayedCloseStream(), h.newConsumer()
	requireCode(t, nil, other.commit(10))
	open.startRequest()
	for _, offset := range []int64{10, 20, 20, 5} {
		requireCode(t, nil, open.commitOffset(0, offset))
	}
	require.Zero(t, open.waitCount)

	requireCode(t, nil, other.commit(200))
	for _, offset := range []int64{100, 50} {
		requireCode(t, nil, open.commitOffset(0, offset))
		other.requireOffset(offset)
	}
	require.Equal(t, 1, open.waitCount)
}

func TestRetransmittedCommitBehindAnotherRequestDoesNotUndoARewind(t *testing.T) {
	h := startHarness(t)
	abandoned, successor := h.newDelayedCloseStream(), h.newConsumer()
	requireCode(t, nil, abandoned.commitOffset(0, 90))
	abandoned.isClosePending = true
	requireCode(t, nil, successor.commit(50))
	abandoned.startRequest()
	abandoned.commitOffset(0, 100)
	var err error
	if offset := successor.fetchOffset().Offset; offset != 50 {
		err = fmt.Errorf("the committed offset is %d, expected 50", offset)
	}
	expectedtest.RequireFailure(t, err, "the committed offset is 100")
}

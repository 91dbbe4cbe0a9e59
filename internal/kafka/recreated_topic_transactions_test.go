package kafka

import (
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"pacelog/internal/expectedtest"
	"pacelog/internal/node"
)

// commitWithoutMember adds an offset of testTopic to a transaction as KafkaJS and aiokafka do. It returns 0 if the
// coordinator appends the offset. The fake node has no open transactions, so it refuses that append.
func (h *harness) commitWithoutMember() int16 {
	var isAppended atomic.Bool
	h.node.setAppendHandler(func(request *node.AppendRequest) {
		if request.TransactionalID == "" {
			h.node.commit(request)
			return
		}
		isAppended.Store(true)
		request.Done(node.AppendResult{Err: node.ErrTransactionState})
	})
	defer h.node.setAppendHandler(nil)
	request := &kmsg.TxnOffsetCommitRequest{
		TransactionalID: "pipeline", Group: testGroup, ProducerID: 1, Generation: -1,
		Topics: []kmsg.TxnOffsetCommitRequestTopic{{Topic: testTopic, Partitions: []kmsg.TxnOffsetCommitRequestTopicPartition{{Offset: 7}}}},
	}
	code := h.server.coordinator.CommitTransactionalOffsets(h.t.Context(), request, func(string) int16 { return 0 }).Topics[0].Partitions[0].ErrorCode
	if isAppended.Load() {
		return 0
	}
	require.NotZero(h.t, code)
	return code
}

func TestTransactionWithoutAMemberCommitsNoPositionOfADeletedTopic(t *testing.T) {
	for _, variant := range []string{"current member", "new coordinator", "member that left before the deletion"} {
		t.Run(variant, func(t *testing.T) {
			h := startHarness(t)
			c := h.newConsumer()
			c.joinWithTestTopic()
			requireCode(t, nil, c.commit(3))
			if variant == "member that left before the deletion" {
				requireCode(t, nil, c.leave())
			}
			h.execute(testTopicDeletion)
			h.createTopic(testTopic, 1, nil)
			if variant == "new coordinator" {
				h.node.electLeader(1)
			}
			requireCode(t, kerr.UnknownMemberID, h.commitWithoutMember())
			requireCode(t, kerr.UnknownMemberID, c.sendHeartbeat())
			requireCode(t, kerr.UnknownMemberID, h.commitWithoutMember())

			c.joinWithTestTopic()
			requireCode(t, nil, h.commitWithoutMember())
		})
	}
}

func TestTransactionWithoutAMemberCommitsToARecreatedTopic(t *testing.T) {
	for _, variant := range []string{"no member ever", "member left long ago", "member left after a commit"} {
		t.Run(variant, func(t *testing.T) {
			h := startHarness(t)
			h.execute(testTopicDeletion)
			h.createTopic(testTopic, 1, nil)
			c := h.newConsumer()
			if variant == "member left long ago" {
				h.node.clockError.Store(int64(time.Hour))
			}
			if variant != "no member ever" {
				c.joinWithTestTopic()
				if variant == "member left after a commit" {
					requireCode(t, nil, c.commit(3))
				}
				requireCode(t, nil, c.leave())
			}
			h.node.clockError.Store(0)
			requireCode(t, nil, h.commitWithoutMember())
		})
	}
}

// The commit has the same bytes as one of the member's new position.
func TestTransactionWithoutAMemberCommitsNoOldPositionAfterTheRejoin(t *testing.T) {
	h := startHarness(t)
	c := h.newConsumer()
	c.joinWithTestTopic()
	h.execute(testTopicDeletion)
	h.createTopic(testTopic, 1, nil)
	requireCode(t, kerr.UnknownMemberID, c.sendHeartbeat())
	c.joinWithTestTopic()
	var err error
	if h.commitWithoutMember() == 0 {
		err = errors.New("the position in the deleted topic is accepted")
	}
	expectedtest.RequireFailure(t, err, "is accepted")
}

package kafka

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"pacelog/internal/controller"
	"pacelog/internal/expectedtest"
)

var (
	undoableTestTopicDeletion = controller.Command{DeleteTopic: &controller.DeleteTopic{Name: testTopic, IsUndoable: true}}
	testTopicUndeletion       = controller.Command{UndeleteTopic: &controller.DeletedTopic{Name: testTopic}}
)

// A member that asks for its offset during the deletion gets it, so only a successor has to remove it.
func TestMemberResumesAtItsCommittedOffsetUnlessItsDeletedTopicGetsASuccessor(t *testing.T) {
	rejoin := func(c *consumer) {
		requireCode(c.t, nil, c.join().ErrorCode)
		c.assignTopics(testTopic)
	}
	for name, runWhileDeleted := range map[string]func(*harness, *consumer){
		"rewind":          func(*harness, *consumer) {},
		"heartbeat":       func(_ *harness, c *consumer) { requireCode(c.t, nil, c.sendHeartbeat()) },
		"new coordinator": func(h *harness, c *consumer) { h.node.electLeader(1); c.sendHeartbeat() },
		"assignment":      func(_ *harness, c *consumer) { rejoin(c) },
		"assignment and new coordinator": func(h *harness, c *consumer) {
			rejoin(c)
			h.node.electLeader(1)
			requireCode(c.t, nil, c.sendHeartbeat())
		},
	} {
		for _, hasSuccessor := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s, hasSuccessor=%t", name, hasSuccessor), func(t *testing.T) {
				h := startHarness(t)
				c := h.newConsumer()
				c.joinWithTestTopic()
				requireCode(t, nil, c.commit(7))
				h.execute(undoableTestTopicDeletion)
				runWhileDeleted(h, c)
				c.requireOffset(7)
				if hasSuccessor {
					h.createTopic(testTopic, 1, nil)
					c.requireOffset(-1)
					requireCode(t, kerr.UnknownMemberID, c.sendHeartbeat())
					return
				}
				h.execute(testTopicUndeletion)
				requireCode(t, nil, c.sendHeartbeat())
				c.requireOffset(7)
			})
		}
	}
}

func TestSecondUndeletionDoesNotHideASuccessorFromItsMember(t *testing.T) {
	h := startHarness(t)
	c := h.newConsumer()
	h.execute(undoableTestTopicDeletion)
	h.createTopic(testTopic, 1, nil)
	c.joinWithTestTopic()
	for _, command := range []controller.Command{testTopicDeletion, testTopicUndeletion, undoableTestTopicDeletion, testTopicUndeletion} {
		h.execute(command)
	}
	requireCode(t, kerr.UnknownMemberID, c.sendHeartbeat())
}

func TestMemberGetsTheOffsetOfItsDeletedTopicAfterAnyRebalance(t *testing.T) {
	for name, runBeforeDeletion := range map[string]func(*harness, *consumer){
		"first OffsetFetch":   func(*harness, *consumer) {},
		"earlier OffsetFetch": func(_ *harness, c *consumer) { c.requireOffset(7) },
		"earlier commit":      func(_ *harness, c *consumer) { requireCode(c.t, nil, c.commit(7)) },
		"new coordinator":     func(h *harness, c *consumer) { c.requireOffset(7); h.node.electLeader(1); c.requireOffset(7) },
		"eager rebalance": func(_ *harness, c *consumer) {
			c.requireOffset(7)
			requireCode(c.t, nil, c.join().ErrorCode)
			c.assignTopics(testTopic)
		},
		"cooperative rebalance": func(_ *harness, c *consumer) {
			c.requireOffset(7)
			request := c.newJoin()
			request.Protocols[0].Metadata = (&kmsg.ConsumerMemberMetadata{
				Version: 3, Topics: []string{testTopic},
				OwnedPartitions: []kmsg.ConsumerMemberMetadataOwnedPartition{{Topic: testTopic, Partitions: []int32{0}}},
			}).AppendTo(nil)
			c.send(request)
			requireCode(c.t, nil, c.finishJoin().ErrorCode)
			c.assignTopics(testTopic)
		},
		"restart of a static member": func(_ *harness, c *consumer) {
			// Unless the last partition is assigned, the restart causes a rebalance.
			assignment := kmsg.ConsumerMemberAssignment{Topics: []kmsg.ConsumerMemberAssignmentTopic{{Topic: testTopic, Partitions: []int32{0, 1, 2}}}}
			requireCode(c.t, nil, c.join().ErrorCode)
			requireCode(c.t, nil, exchange[*kmsg.SyncGroupResponse](c.client, &kmsg.SyncGroupRequest{
				Version: 5, Group: testGroup, Generation: c.generation, MemberID: c.memberID, InstanceID: c.instanceID,
				GroupAssignment: []kmsg.SyncGroupRequestGroupAssignment{{MemberID: c.memberID, MemberAssignment: assignment.AppendTo(nil)}},
			}).ErrorCode)
			c.requireOffset(7)
			c.joinWithTestTopic()
		},
	} {
		t.Run(name, func(t *testing.T) {
			h := startHarness(t)
			c := h.newConsumer()
			if name == "restart of a static member" {
				c.instanceID = new("instance")
			}
			c.joinWithTestTopic()
			requireCode(t, nil, c.commit(7))
			requireCode(t, nil, c.join().ErrorCode)
			c.assignTopics(testTopic)
			runBeforeDeletion(h, c)
			h.execute(undoableTestTopicDeletion)
			c.requireOffset(7)
			h.execute(testTopicUndeletion)
			requireCode(t, nil, c.sendHeartbeat())
		})
	}
}

func TestMemberOfTheConsumerProtocolGetsTheOffsetOfItsDeletedTopic(t *testing.T) {
	h := startHarness(t)
	c := h.newProtocolConsumer("member")
	c.waitForPartitions(3)
	requireCode(t, nil, c.commit(7))
	h.execute(undoableTestTopicDeletion)
	c.requireOffset(7)
}

// An undeletion of the later topic would not remove the member.
func TestMemberGetsNoOffsetOfAnEarlierDeletedTopic(t *testing.T) {
	h := startHarness(t)
	c := h.newConsumer()
	requireCode(t, nil, c.commit(7))
	h.execute(undoableTestTopicDeletion)
	h.createTopic(testTopic, 1, nil)
	c.joinWithTestTopic()
	h.execute(undoableTestTopicDeletion)
	c.requireOffset(-1)
}

// fetchAssignedOffset deletes testTopic after a commit of offset 40, and asks as a consumer with assign() does.
func fetchAssignedOffset(t *testing.T, software, version string, requiresStable bool) kmsg.OffsetFetchResponseTopicPartition {
	h := startHarness(t)
	requireCode(t, nil, h.newConsumer().commit(40))
	h.execute(undoableTestTopicDeletion)
	c := h.connect()
	exchange[*kmsg.ApiVersionsResponse](c, &kmsg.ApiVersionsRequest{Version: 3, ClientSoftwareName: software, ClientSoftwareVersion: version})
	request := &kmsg.OffsetFetchRequest{Version: 7, Group: testGroup, RequireStable: requiresStable}
	require.Empty(t, exchange[*kmsg.OffsetFetchResponse](c, request).Topics, "the list of all offsets")
	request.Topics = []kmsg.OffsetFetchRequestTopic{{Topic: testTopic, Partitions: []int32{0}}}
	fetched := exchange[*kmsg.OffsetFetchResponse](c, request).Topics[0].Partitions[0]
	requireCode(t, nil, fetched.ErrorCode)
	return fetched
}

// A consumer with assign() asks for its offset only once, and then waits for the topic.
func TestConsumerThatStartsWhileItsTopicIsDeletedResumesAfterTheUndeletion(t *testing.T) {
	for software, version := range map[string]string{"apache-kafka-java": "4.4.0", "librdkafka": "2.1.0", "confluent-kafka-python": "2.16.2-rdkafka-2.16.2"} {
		fetched := fetchAssignedOffset(t, software, version, true)
		require.EqualValues(t, 40, fetched.Offset, software)
		require.Positive(t, fetched.LeaderEpoch, "%s could not detect a successor", software)
		require.EqualValues(t, -1, fetchAssignedOffset(t, software, version, false).Offset, "the admin client of %s", software)
	}
	require.EqualValues(t, -1, fetchAssignedOffset(t, "librdkafka", "2.0.2", true).Offset, "it has no leader epochs")
}

// It would keep the offset in a new topic of that name, and the server cannot know which of the two will follow.
func TestConsumerWithoutEpochChecksThatStartsDuringADeletionGetsItsOffset(t *testing.T) {
	var err error
	if offset := fetchAssignedOffset(t, "sarama", "1.46.0", true).Offset; offset != 40 {
		err = fmt.Errorf("the consumer got offset %d, and will reset", offset)
	}
	expectedtest.RequireFailure(t, err, "will reset")
}

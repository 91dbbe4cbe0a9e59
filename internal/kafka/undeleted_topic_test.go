package kafka

import (
	"fmt"
	"testing"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"pacelog/internal/controller"
	"pacelog/internal/expectedtest"
)

var (
	undoableTestTopicDeletion = controller.Command{DeleteTopic: &controller.DeleteTopic{Name: testTopic, IsUndoable: true}}
	testTopicUndeletion       = controller.Command{UndeleteTopic: &controller.DeletedTopic{Name: testTopic}}
)

func TestUndeletionRemovesOnlyAMemberThatMayLackItsOffsets(t *testing.T) {
	for name, variant := range map[string]struct {
		runWhileDeleted func(*harness, *consumer)
		expected        error
	}{
		"heartbeat":                    {func(h *harness, c *consumer) { requireCode(c.t, nil, c.sendHeartbeat()) }, nil},
		"new coordinator":              {func(h *harness, c *consumer) { h.node.electLeader(1); c.sendHeartbeat() }, nil},
		"OffsetFetch after its commit": {func(_ *harness, c *consumer) { c.requireOffset(-1) }, nil},
		"assignment and new coordinator": {func(h *harness, c *consumer) {
			requireCode(c.t, nil, c.join().ErrorCode)
			c.assignTopics(testTopic)
			h.node.electLeader(1)
			requireCode(c.t, nil, c.sendHeartbeat())
		}, kerr.UnknownMemberID},
	} {
		t.Run(name, func(t *testing.T) {
			h := startHarness(t)
			c := h.newConsumer()
			c.joinWithTestTopic()
			requireCode(t, nil, c.commit(7))
			h.execute(undoableTestTopicDeletion)
			variant.runWhileDeleted(h, c)
			h.execute(testTopicUndeletion)
			requireCode(t, variant.expected, c.sendHeartbeat())
			c.requireOffset(7)
		})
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

func TestWithheldOffsetRemovesOnlyAMemberThatAwaitsIt(t *testing.T) {
	for name, variant := range map[string]struct {
		runBeforeDeletion func(*harness, *consumer)
		expected          error
	}{
		"first OffsetFetch":   {func(*harness, *consumer) {}, kerr.UnknownMemberID},
		"earlier OffsetFetch": {func(_ *harness, c *consumer) { c.requireOffset(7) }, nil},
		"earlier commit":      {func(_ *harness, c *consumer) { requireCode(c.t, nil, c.commit(7)) }, nil},
		"new coordinator":     {func(h *harness, c *consumer) { c.requireOffset(7); h.node.electLeader(1); c.requireOffset(7) }, nil},
		"eager rebalance": {func(_ *harness, c *consumer) {
			c.requireOffset(7)
			requireCode(c.t, nil, c.join().ErrorCode)
			c.assignTopics(testTopic)
		}, kerr.UnknownMemberID},
		"cooperative rebalance": {func(_ *harness, c *consumer) {
			c.requireOffset(7)
			request := c.newJoin()
			request.Protocols[0].Metadata = (&kmsg.ConsumerMemberMetadata{
				Version: 3, Topics: []string{testTopic},
				OwnedPartitions: []kmsg.ConsumerMemberMetadataOwnedPartition{{Topic: testTopic, Partitions: []int32{0}}},
			}).AppendTo(nil)
			c.send(request)
			requireCode(c.t, nil, c.finishJoin().ErrorCode)
			c.assignTopics(testTopic)
		}, nil},
		"restart of a static member": {func(_ *harness, c *consumer) {
			// Unless the last partition is assigned, the restart causes a rebalance.
			assignment := kmsg.ConsumerMemberAssignment{Topics: []kmsg.ConsumerMemberAssignmentTopic{{Topic: testTopic, Partitions: []int32{0, 1, 2}}}}
			requireCode(c.t, nil, c.join().ErrorCode)
			requireCode(c.t, nil, exchange[*kmsg.SyncGroupResponse](c.client, &kmsg.SyncGroupRequest{
				Version: 5, Group: testGroup, Generation: c.generation, MemberID: c.memberID, InstanceID: c.instanceID,
				GroupAssignment: []kmsg.SyncGroupRequestGroupAssignment{{MemberID: c.memberID, MemberAssignment: assignment.AppendTo(nil)}},
			}).ErrorCode)
			c.requireOffset(7)
			c.joinWithTestTopic()
		}, kerr.UnknownMemberID},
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
			variant.runBeforeDeletion(h, c)
			h.execute(undoableTestTopicDeletion)
			c.requireOffset(-1)
			h.execute(testTopicUndeletion)
			requireCode(t, variant.expected, c.sendHeartbeat())
		})
	}
}

// Its request equals that of a member which only monitors its offsets, and which a removal would make skip records.
func TestMemberThatRewindsDuringADeletionResumesAtItsCommittedOffset(t *testing.T) {
	h := startHarness(t)
	c := h.newConsumer()
	c.joinWithTestTopic()
	requireCode(t, nil, c.commit(7))
	h.execute(undoableTestTopicDeletion)
	fetched := c.fetchOffset()
	h.execute(testTopicUndeletion)
	var err error
	if fetched.ErrorCode == 0 && fetched.Offset != 7 && c.sendHeartbeat() == 0 {
		err = fmt.Errorf("the member got offset %d, and stays", fetched.Offset)
	}
	expectedtest.RequireFailure(t, err, "the member got offset -1, and stays")
}

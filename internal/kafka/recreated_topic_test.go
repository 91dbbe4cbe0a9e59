package kafka

import (
	"testing"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"pacelog/internal/controller"
)

// assignTopics completes a generation in which the consumer has the first partition of each topic.
func (c *consumer) assignTopics(names ...string) {
	var assignment kmsg.ConsumerMemberAssignment
	for _, name := range names {
		assignment.Topics = append(assignment.Topics, kmsg.ConsumerMemberAssignmentTopic{Topic: name, Partitions: []int32{0}})
	}
	requireCode(c.t, nil, exchange[*kmsg.SyncGroupResponse](c.client, &kmsg.SyncGroupRequest{
		Version: 5, Group: testGroup, Generation: c.generation, MemberID: c.memberID, InstanceID: c.instanceID,
		GroupAssignment: []kmsg.SyncGroupRequestGroupAssignment{{MemberID: c.memberID, MemberAssignment: assignment.AppendTo(nil)}},
	}).ErrorCode)
}

func (c *consumer) joinWithTestTopic() {
	c.memberID = ""
	c.startFirstJoin()
	requireCode(c.t, nil, c.finishJoin().ErrorCode)
	c.assignTopics(testTopic)
}

var testTopicDeletion = controller.Command{DeleteTopic: &controller.DeleteTopic{Name: testTopic}}

func TestPositionInADeletedTopicIsNotCommittedForItsSuccessor(t *testing.T) {
	for _, variant := range []string{"dynamic member", "static member", "new coordinator", "cooperative revocation"} {
		t.Run(variant, func(t *testing.T) {
			h := startHarness(t)
			c := h.newConsumer()
			if variant == "static member" {
				c.instanceID = new("instance")
			}
			c.joinWithTestTopic()
			requireCode(t, nil, c.commit(7))
			h.execute(testTopicDeletion)
			requireCode(t, nil, c.sendHeartbeat())
			if variant == "cooperative revocation" {
				request := c.newJoin()
				request.Protocols[0].Metadata = (&kmsg.ConsumerMemberMetadata{
					Version: 3, Topics: []string{testTopic},
					OwnedPartitions: []kmsg.ConsumerMemberMetadataOwnedPartition{{Topic: testTopic, Partitions: []int32{0}}},
				}).AppendTo(nil)
				c.send(request)
				requireCode(t, nil, c.finishJoin().ErrorCode)
				c.assignTopics()
			}
			h.createTopic(testTopic, 1, nil)
			if variant == "new coordinator" {
				h.node.electLeader(1)
			}
			requireCode(t, kerr.UnknownMemberID, c.commit(7))
			requireCode(t, kerr.UnknownMemberID, c.sendHeartbeat())
			c.requireOffset(-1)

			c.joinWithTestTopic()
			h.node.electLeader(1)
			requireCode(t, nil, c.commit(1))
			c.requireOffset(1)
		})
	}
}

func TestMemberThatHasReleasedADeletedTopicStays(t *testing.T) {
	h := startHarness(t)
	c := h.newConsumer()
	c.joinWithTestTopic()
	h.createTopic("other", 1, nil)
	h.execute(testTopicDeletion)
	requireCode(t, nil, c.join().ErrorCode)
	c.assignTopics("other")
	h.createTopic(testTopic, 1, nil)
	requireCode(t, nil, c.sendHeartbeat())
	requireCode(t, nil, c.join().ErrorCode)
	c.assignTopics("other", testTopic)
	h.node.electLeader(1)
	requireCode(t, nil, c.commit(1))
}

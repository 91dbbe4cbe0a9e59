package kafka

import (
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"pacelog/internal/batch"
	"pacelog/internal/controller"
	"pacelog/internal/node"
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
	for _, variant := range []string{"dynamic member", "static member", "new coordinator", "cooperative revocation", "evicted subscription"} {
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
			if variant == "cooperative revocation" || variant == "evicted subscription" {
				request := c.newJoin()
				request.Protocols[0].Metadata = (&kmsg.ConsumerMemberMetadata{
					Version: 3, Topics: []string{testTopic}, UserData: make([]byte, 4096), // large enough to stay in the log at a load
					OwnedPartitions: []kmsg.ConsumerMemberMetadataOwnedPartition{{Topic: testTopic, Partitions: []int32{0}}},
				}).AppendTo(nil)
				c.send(request)
				requireCode(t, nil, c.finishJoin().ErrorCode)
				c.assignTopics()
			}
			h.createTopic(testTopic, 1, nil)
			if variant == "new coordinator" || variant == "evicted subscription" {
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

// kafka-python keeps its positions after UNKNOWN_MEMBER_ID in a JoinGroup or SyncGroup response, and joins as a new member.
func TestMemberWithADeletedTopicIsRemovedOnlyAfterItsRebalance(t *testing.T) {
	for _, hasNewCoordinator := range []bool{false, true} {
		h := startHarness(t)
		c := h.newConsumer()
		c.joinWithTestTopic()
		h.execute(testTopicDeletion)
		h.createTopic(testTopic, 1, nil)
		requireCode(t, nil, c.join().ErrorCode)
		c.assignTopics(testTopic)
		if hasNewCoordinator {
			h.node.electLeader(1)
		}
		requireCode(t, kerr.UnknownMemberID, c.sendHeartbeat())
		requireCode(t, kerr.UnknownMemberID, c.commit(7))
	}
}

// loadStateOfRelease04 replaces the consumer group's record by one without tagged fields, and loads it.
func (c *consumer) loadStateOfRelease04(h *harness, stateTime time.Time) {
	assignment := kmsg.ConsumerMemberAssignment{Topics: []kmsg.ConsumerMemberAssignmentTopic{{Topic: testTopic, Partitions: []int32{0}}}}
	state := kmsg.GroupMetadataValue{
		Version: 3, ProtocolType: "consumer", Generation: c.generation, Protocol: new("range"), Leader: &c.memberID, CurrentStateTimestamp: stateTime.UnixMilli(),
		Members: []kmsg.GroupMetadataValueMember{{
			MemberID: c.memberID, SessionTimeoutMillis: c.sessionTimeoutMillis, RebalanceTimeoutMillis: c.rebalanceTimeoutMillis,
			Subscription: c.newJoin().Protocols[0].Metadata, Assignment: assignment.AppendTo(nil),
		}},
	}
	record := batch.Record{Key: (&kmsg.GroupMetadataKey{Version: 2, Group: testGroup}).AppendTo(nil), Value: state.AppendTo(nil)}
	for _, id := range h.node.GetCatalog().Topics[controller.OffsetsTopic].Groups {
		if h.node.countBatches(id) > 0 {
			h.node.commit(&node.AppendRequest{
				Group: id, Batch: batch.Build([]batch.Record{record}), Done: func(result node.AppendResult) { require.NoError(c.t, result.Err) },
			})
		}
	}
	h.node.electLeader(1)
}

func TestMemberOfRelease04IsRemovedOnlyIfItsAssignmentPrecedesTheDeletion(t *testing.T) {
	h := startHarness(t)
	c := h.newConsumer()
	c.joinWithTestTopic()
	earlierTime := time.Now().Add(-time.Second)
	h.execute(testTopicDeletion)
	h.createTopic(testTopic, 1, nil)
	c.loadStateOfRelease04(h, time.Now().Add(time.Second))
	requireCode(t, nil, c.commit(1))
	c.loadStateOfRelease04(h, earlierTime)
	requireCode(t, kerr.UnknownMemberID, c.commit(7))
}

func TestMemberIsRemovedWhenARestoreOrAnUndeletionReusesItsTopicName(t *testing.T) {
	deletion := controller.Command{DeleteTopic: &controller.DeleteTopic{Name: testTopic, IsUndoable: true}}
	creation := controller.Command{CreateTopic: &controller.CreateTopic{Name: testTopic, GroupCount: 1, ReplicaCount: 3}}
	undeletion := controller.Command{UndeleteTopic: &controller.DeletedTopic{Name: testTopic}}
	for name, steps := range map[string]struct{ beforeJoin, afterJoin []controller.Command }{
		"restore":                      {nil, []controller.Command{deletion, newTestTopicRestore(false), newTestTopicRestore(true)}},
		"undeletion after a successor": {[]controller.Command{deletion, creation}, []controller.Command{testTopicDeletion, undeletion}},
	} {
		t.Run(name, func(t *testing.T) {
			h := startHarness(t)
			c := h.newConsumer()
			for _, command := range steps.beforeJoin {
				h.execute(command)
			}
			c.joinWithTestTopic()
			for _, command := range steps.afterJoin {
				requireCode(t, nil, c.sendHeartbeat())
				h.execute(command)
			}
			requireCode(t, kerr.UnknownMemberID, c.commit(7))
			c.joinWithTestTopic()
			h.node.electLeader(1)
			requireCode(t, nil, c.commit(1))
		})
	}
}

// kafka-python keeps its positions if the commit before its rejoin is refused, and its member ID after ILLEGAL_GENERATION.
func TestKafkaPythonIsRemovedByAHeartbeatAfterItsRefusedCommit(t *testing.T) {
	for _, sendsHeartbeats := range []bool{true, false} {
		h := startHarness(t)
		c := h.newConsumer()
		c.client = h.connectLibrary("kafka-python")
		c.joinWithTestTopic()
		h.execute(testTopicDeletion)
		h.createTopic(testTopic, 1, nil)
		for range 3 {
			requireCode(t, kerr.IllegalGeneration, c.commit(7))
			requireCode(t, nil, c.join().ErrorCode)
			c.assignTopics(testTopic)
		}
		if sendsHeartbeats {
			requireCode(t, kerr.UnknownMemberID, c.sendHeartbeat())
		}
		requireCode(t, kerr.UnknownMemberID, c.commit(7))
		c.requireOffset(-1)
	}
}

// aiokafka commits its positions once more before it joins again, by then without a generation.
func TestRemovedMemberCannotCommitItsOldPositionWithoutAGeneration(t *testing.T) {
	for name, learnRemoval := range map[string]func(*consumer) int16{
		"heartbeat": (*consumer).sendHeartbeat, "commit": func(c *consumer) int16 { return c.commit(7) },
	} {
		t.Run(name, func(t *testing.T) {
			h := startHarness(t)
			c := h.newConsumer()
			c.joinWithTestTopic()
			h.execute(testTopicDeletion)
			h.createTopic(testTopic, 1, nil)
			requireCode(t, kerr.UnknownMemberID, learnRemoval(c))
			c.memberID, c.generation = "", -1
			requireCode(t, kerr.UnknownMemberID, c.commit(7))
			c.requireOffset(-1)
			requireCode(t, nil, h.newConsumer().commit(3))
			c.joinWithTestTopic()
			requireCode(t, nil, c.leave())
			c.memberID, c.generation = "", -1
			requireCode(t, nil, c.commit(5))
		})
	}
}

func TestRemovedMemberCannotCommitItsOldPositionOnANewConnection(t *testing.T) {
	for _, hasNewCoordinator := range []bool{false, true} {
		h := startHarness(t)
		connectConsumer := func(softwareName string) *consumer {
			c := h.newConsumer()
			request := &kmsg.ApiVersionsRequest{} // as aiokafka sends it
			if softwareName != "" {
				request = &kmsg.ApiVersionsRequest{Version: 3, ClientSoftwareName: softwareName}
			}
			exchange[*kmsg.ApiVersionsResponse](c.client, request)
			return c
		}
		c := connectConsumer("")
		c.joinWithTestTopic()
		h.execute(testTopicDeletion)
		h.createTopic(testTopic, 1, nil)
		requireCode(t, kerr.UnknownMemberID, c.sendHeartbeat())
		if c.requireOffset(-1); hasNewCoordinator {
			h.node.electLeader(1)
		}
		reconnected := connectConsumer("")
		requireCode(t, kerr.UnknownMemberID, reconnected.commit(7))
		reconnected.requireOffset(-1)
		requireCode(t, nil, connectConsumer("apache-kafka-java").commit(3))
		requireCode(t, nil, reconnected.commit(5))
	}
}

// kafka-python may never apply an assignment that arrives after its poll has ended. It then sends no heartbeat either.
func TestKafkaPythonHoldsADeletedTopicUntilItsNextHeartbeat(t *testing.T) {
	for hasAppliedAssignment, expected := range map[bool]error{true: nil, false: kerr.UnknownMemberID} {
		h := startHarness(t)
		c := h.newConsumer()
		c.client = h.connectLibrary("kafka-python")
		c.joinWithTestTopic()
		h.execute(testTopicDeletion)
		requireCode(t, nil, c.join().ErrorCode)
		c.assignTopics()
		if hasAppliedAssignment {
			requireCode(t, nil, c.sendHeartbeat())
		}
		h.createTopic(testTopic, 1, nil)
		requireCode(t, nil, c.join().ErrorCode)
		c.assignTopics(testTopic)
		requireCode(t, expected, c.sendHeartbeat())
	}
}

func TestKafkaPythonHoldsADeletedTopicAcrossCoordinators(t *testing.T) {
	for hasAppliedAssignment, expected := range map[bool]error{true: nil, false: kerr.UnknownMemberID} {
		h := startHarness(t)
		c := h.newConsumer()
		c.client = h.connectLibrary("kafka-python")
		c.joinWithTestTopic()
		h.execute(testTopicDeletion)
		requireCode(t, nil, c.join().ErrorCode)
		c.assignTopics()
		if hasAppliedAssignment {
			requireCode(t, nil, c.sendHeartbeat())
		}
		h.createTopic("other", 1, nil)
		commit := c.newCommit(1) // Its answer follows the earlier writes.
		commit.Topics[0].Topic = "other"
		c.send(commit)
		requireCode(t, nil, c.finishCommit())
		h.node.electLeader(1)
		h.createTopic(testTopic, 1, nil)
		requireCode(t, nil, c.join().ErrorCode)
		c.assignTopics(testTopic)
		requireCode(t, expected, c.sendHeartbeat())
	}
}

// Every name counts as reused like this once the catalog has evicted a released name.
func TestCommitWithoutAMemberPassesForATopicThatIsOlderThanTheFormerMembers(t *testing.T) {
	for _, hasNewCoordinator := range []bool{false, true} {
		h := startHarness(t)
		h.execute(testTopicDeletion)
		h.createTopic(testTopic, 1, nil)
		member := h.newConsumer()
		member.joinWithTestTopic()
		requireCode(t, nil, member.leave())
		if member.requireOffset(-1); hasNewCoordinator {
			h.node.electLeader(1)
		}
		requireCode(t, nil, h.commitWithoutMember())
		tool := h.newConsumer()
		exchange[*kmsg.ApiVersionsResponse](tool.client, &kmsg.ApiVersionsRequest{})
		requireCode(t, nil, tool.commit(3))
	}
}

func TestLaterMemberDoesNotHideAFormerHolderOfADeletedTopic(t *testing.T) {
	h := startHarness(t)
	former, later := h.newConsumer(), h.newConsumer()
	former.joinWithTestTopic()
	requireCode(t, nil, former.leave())
	h.execute(testTopicDeletion)
	h.createTopic(testTopic, 1, nil)
	later.joinWithTestTopic()
	requireCode(t, nil, later.leave())
	requireCode(t, kerr.UnknownMemberID, h.commitWithoutMember())
}

// evictReleasedNames deletes more unrelated topics than the catalog keeps names of.
func (h *harness) evictReleasedNames(t *testing.T) {
	for index := range 65 {
		name := "unrelated-" + strconv.Itoa(index) // It sorts after testTopic, which decides among equal times.
		h.createTopic(name, 1, nil)
		h.execute(controller.Command{DeleteTopic: &controller.DeleteTopic{Name: name}})
	}
	require.NotZero(t, h.node.GetCatalog().GetNameReleaseTime(testTopic))
	require.False(t, h.node.GetCatalog().IsNameReleaseRecorded(testTopic))
}

// commitAsUnnamedTool commits to the first partition of topic from outside the consumer group, as aiokafka does.
func (h *harness) commitAsUnnamedTool(topic string) int16 {
	tool := h.newConsumer()
	exchange[*kmsg.ApiVersionsResponse](tool.client, &kmsg.ApiVersionsRequest{})
	request := tool.newCommit(3)
	request.Topics[0].Topic = topic
	tool.send(request)
	return tool.finishCommit()
}

func TestUnrelatedDeletionsRefuseNoCommitWithoutAMember(t *testing.T) {
	for _, coordinatorMove := range []string{"never", "with a member", "without a member"} {
		t.Run(coordinatorMove, func(t *testing.T) {
			h := startHarness(t)
			member := h.newConsumer()
			member.joinWithTestTopic()
			h.evictReleasedNames(t)
			if coordinatorMove == "with a member" {
				h.node.electLeader(1)
			}
			requireCode(t, nil, member.leave())
			if member.requireOffset(-1); coordinatorMove == "without a member" {
				h.node.electLeader(1)
			}
			h.createTopic("invoices", 1, nil)
			requireCode(t, nil, h.commitAsUnnamedTool(testTopic))
			requireCode(t, nil, h.commitAsUnnamedTool("invoices"))
		})
	}
}

func TestUnrelatedDeletionsRefuseNoCommitAfterAMemberOfTheConsumerProtocol(t *testing.T) {
	h := startHarness(t)
	h.evictReleasedNames(t)
	member := h.newProtocolConsumer("member")
	member.waitForPartitions(len(h.node.GetCatalog().Topics[testTopic].Groups))
	member.generation = -1
	requireCode(t, nil, member.exchangeHeartbeat())
	requireCode(t, nil, h.commitAsUnnamedTool(testTopic))
	h.node.electLeader(1)
	h.createTopic("invoices", 1, nil)
	requireCode(t, nil, h.commitAsUnnamedTool("invoices"))
}

func TestUnrelatedDeletionsRefuseNoCommitAfterALostMembership(t *testing.T) {
	h := startHarness(t)
	h.evictReleasedNames(t)
	c := h.newConsumer()
	c.joinWithTestTopic()
	requireCode(t, nil, c.leave())
	requireCode(t, kerr.UnknownMemberID, c.sendHeartbeat())
	c.memberID, c.generation = "", -1
	requireCode(t, nil, c.commit(7))
}

func TestFormerHolderOfADeletedTopicCannotCommitAfterTheEvictionOfItsName(t *testing.T) {
	for _, coordinatorMove := range []string{"never", "with a later member", "without a member"} {
		t.Run(coordinatorMove, func(t *testing.T) {
			h := startHarness(t)
			former, later := h.newConsumer(), h.newConsumer()
			former.joinWithTestTopic()
			h.execute(testTopicDeletion)
			h.evictReleasedNames(t)
			h.createTopic(testTopic, 1, nil)
			requireCode(t, kerr.UnknownMemberID, former.sendHeartbeat())
			later.joinWithTestTopic()
			if coordinatorMove == "with a later member" {
				h.node.electLeader(1)
			}
			requireCode(t, nil, later.leave())
			if later.requireOffset(-1); coordinatorMove == "without a member" {
				h.node.electLeader(1)
			}
			former.memberID, former.generation = "", -1
			requireCode(t, kerr.UnknownMemberID, former.commit(7))
			requireCode(t, kerr.UnknownMemberID, h.commitAsUnnamedTool(testTopic))
		})
	}
}

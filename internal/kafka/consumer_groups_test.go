package kafka

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"pacelog/internal/batch"
	"pacelog/internal/controller"
	"pacelog/internal/node"
)

const testGroup = "billing"

// consumer drives the group protocol of testGroup by hand.
type consumer struct {
	*client
	memberID               string
	instanceID             *string
	generation             int32
	sessionTimeoutMillis   int32
	rebalanceTimeoutMillis int32
	connectionTime         time.Duration // identifies its connection in direct calls of the coordinator
}

func (h *harness) newConsumer() *consumer {
	c := &consumer{client: h.connect(), generation: -1, sessionTimeoutMillis: 600_000, rebalanceTimeoutMillis: 600_000}
	c.connectionTime = h.server.config.Loop.Now()
	found := exchange[*kmsg.FindCoordinatorResponse](c.client, &kmsg.FindCoordinatorRequest{Version: 4, CoordinatorKeys: []string{testGroup}})
	requireCode(h.t, nil, found.Coordinators[0].ErrorCode)
	return c
}

func (c *consumer) newJoin() *kmsg.JoinGroupRequest {
	metadata := (&kmsg.ConsumerMemberMetadata{Version: 3, Topics: []string{testTopic}}).AppendTo(nil)
	return &kmsg.JoinGroupRequest{
		Version: 9, Group: testGroup, MemberID: c.memberID, InstanceID: c.instanceID,
		SessionTimeoutMillis: c.sessionTimeoutMillis, RebalanceTimeoutMillis: c.rebalanceTimeoutMillis,
		ProtocolType: "consumer", Protocols: []kmsg.JoinGroupRequestProtocol{{Name: "range", Metadata: metadata}},
	}
}

func (c *consumer) finishJoin() *kmsg.JoinGroupResponse {
	response := receive[*kmsg.JoinGroupResponse](c.client, c.newJoin())
	c.memberID, c.generation = response.MemberID, response.Generation
	return response
}

func (c *consumer) join() *kmsg.JoinGroupResponse {
	c.send(c.newJoin())
	return c.finishJoin()
}

// startFirstJoin gets a member ID if one is needed, and sends the join that waits.
func (c *consumer) startFirstJoin() {
	if c.instanceID == nil {
		requireCode(c.t, kerr.MemberIDRequired, c.join().ErrorCode)
	}
	c.send(c.newJoin())
}

// sync assigns each of members its own ID.
func (c *consumer) sync(members ...*consumer) *kmsg.SyncGroupResponse {
	request := &kmsg.SyncGroupRequest{Version: 5, Group: testGroup, Generation: c.generation, MemberID: c.memberID, InstanceID: c.instanceID}
	for _, m := range members {
		request.GroupAssignment = append(request.GroupAssignment, kmsg.SyncGroupRequestGroupAssignment{MemberID: m.memberID, MemberAssignment: []byte(m.memberID)})
	}
	return exchange[*kmsg.SyncGroupResponse](c.client, request)
}

func (c *consumer) formGroup() {
	c.startFirstJoin()
	requireCode(c.t, nil, c.finishJoin().ErrorCode)
	requireCode(c.t, nil, c.sync(c).ErrorCode)
}

func (c *consumer) sendHeartbeat() int16 {
	return exchange[*kmsg.HeartbeatResponse](c.client,
		&kmsg.HeartbeatRequest{Version: 4, Group: testGroup, Generation: c.generation, MemberID: c.memberID, InstanceID: c.instanceID}).ErrorCode
}

func (c *consumer) waitForRebalance() {
	for c.sendHeartbeat() == 0 { // the connection's deadline ends the loop
		time.Sleep(pollInterval)
	}
	requireCode(c.t, kerr.RebalanceInProgress, c.sendHeartbeat())
}

func (c *consumer) leave() int16 {
	return exchange[*kmsg.LeaveGroupResponse](c.client, &kmsg.LeaveGroupRequest{Version: 2, Group: testGroup, MemberID: c.memberID}).ErrorCode
}

func (c *consumer) newCommit(offset int64) *kmsg.OffsetCommitRequest {
	return &kmsg.OffsetCommitRequest{
		Version: 9, Group: testGroup, Generation: c.generation, MemberID: c.memberID, InstanceID: c.instanceID,
		Topics: []kmsg.OffsetCommitRequestTopic{{Topic: testTopic, Partitions: []kmsg.OffsetCommitRequestTopicPartition{{Offset: offset}}}},
	}
}

func (c *consumer) finishCommit() int16 {
	return receive[*kmsg.OffsetCommitResponse](c.client, c.newCommit(0)).Topics[0].Partitions[0].ErrorCode
}

func (c *consumer) commit(offset int64) int16 {
	c.send(c.newCommit(offset))
	return c.finishCommit()
}

func (c *consumer) fetchOffset() kmsg.OffsetFetchResponseTopicPartition {
	return exchange[*kmsg.OffsetFetchResponse](c.client, &kmsg.OffsetFetchRequest{
		Version: 7, Group: testGroup, Topics: []kmsg.OffsetFetchRequestTopic{{Topic: testTopic, Partitions: []int32{0}}},
	}).Topics[0].Partitions[0]
}

func (c *consumer) requireOffset(expected int64) {
	c.t.Helper()
	result := c.fetchOffset()
	requireCode(c.t, nil, result.ErrorCode)
	require.Equal(c.t, expected, result.Offset)
}

func (c *consumer) deleteGroup() int16 {
	return exchange[*kmsg.DeleteGroupsResponse](c.client, &kmsg.DeleteGroupsRequest{Groups: []string{testGroup}}).Groups[0].ErrorCode
}

func (c *consumer) describeGroup() kmsg.DescribeGroupsResponseGroup {
	return exchange[*kmsg.DescribeGroupsResponse](c.client, &kmsg.DescribeGroupsRequest{Version: 5, Groups: []string{testGroup}}).Groups[0]
}

func TestRebalanceFencesTheOldGeneration(t *testing.T) {
	h := startHarness(t)
	first, second := h.newConsumer(), h.newConsumer()
	first.formGroup()
	requireCode(t, kerr.UnknownMemberID, second.commit(1))

	second.startFirstJoin()
	first.waitForRebalance()
	requireCode(t, nil, first.commit(2)) // a member may commit before it rejoins
	require.Len(t, first.join().Members, 2)
	require.Empty(t, second.finishJoin().Members)
	requireCode(t, kerr.RebalanceInProgress, first.commit(3))
	require.Equal(t, first.memberID, string(first.sync(first, second).MemberAssignment))
	require.Equal(t, second.memberID, string(second.sync().MemberAssignment))

	first.generation--
	requireCode(t, kerr.IllegalGeneration, first.commit(4))
	first.generation++
	first.requireOffset(2)

	requireCode(t, nil, second.leave())
	requireCode(t, kerr.RebalanceInProgress, first.sendHeartbeat())
	require.Len(t, first.join().Members, 1)
}

func TestMemberWithoutACommonProtocolIsRefused(t *testing.T) {
	h := startHarness(t)
	h.newConsumer().formGroup()
	other := h.newConsumer()
	request := other.newJoin()
	request.Protocols[0].Name = "sticky"
	requireCode(t, kerr.InconsistentGroupProtocol, exchange[*kmsg.JoinGroupResponse](other.client, request).ErrorCode)
}

func TestSilentMemberIsRemoved(t *testing.T) {
	for name, configure := range map[string]func(*consumer){
		"session timeout":   func(c *consumer) { c.sessionTimeoutMillis = 6000 },
		"rebalance timeout": func(c *consumer) { c.rebalanceTimeoutMillis = 3000 },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			h := startHarness(t)
			silent, second := h.newConsumer(), h.newConsumer()
			configure(silent)
			configure(second)
			silent.formGroup()
			second.startFirstJoin()
			require.Len(t, second.finishJoin().Members, 1)
			requireCode(t, kerr.UnknownMemberID, silent.commit(1))
		})
	}
}

func TestStaticMemberRestartsWithoutARebalance(t *testing.T) {
	h := startHarness(t)
	old, restarted := h.newConsumer(), h.newConsumer()
	old.instanceID, restarted.instanceID = new("worker-1"), new("worker-1")
	old.formGroup()
	require.True(t, restarted.join().SkipAssignment)
	require.Equal(t, old.generation, restarted.generation)
	require.Equal(t, old.memberID, string(restarted.sync().MemberAssignment))
	for range 2 {
		requireCode(t, kerr.FencedInstanceID, old.commit(1))
		requireCode(t, nil, restarted.commit(2))
		h.node.electLeader(1)
	}
}

func TestGroupSurvivesACoordinatorChange(t *testing.T) {
	h := startHarness(t)
	c := h.newConsumer()
	c.formGroup()
	requireCode(t, nil, c.commit(5))
	waiting := h.newConsumer()
	waiting.startFirstJoin()
	c.waitForRebalance()

	h.node.electLeader(2)
	requireCode(t, kerr.NotCoordinator, waiting.finishJoin().ErrorCode)
	requireCode(t, kerr.NotCoordinator, c.sendHeartbeat())
	requireCode(t, kerr.NotCoordinator, c.commit(6))

	h.node.electLeader(1)
	requireCode(t, nil, c.sendHeartbeat())
	require.Equal(t, c.memberID, string(c.describeGroup().Members[0].MemberAssignment))
	c.requireOffset(5)
}

func TestOffsetIsNeitherAcknowledgedNorServedBeforeItCommits(t *testing.T) {
	h := startHarness(t)
	writer, reader := h.newConsumer(), h.newConsumer()
	requireCode(t, nil, writer.commit(1))
	held := h.node.holdAppends()

	writer.send(writer.newCommit(2))
	pending := <-held
	reader.requireOffset(1)
	pending.Done(node.AppendResult{Err: node.ErrOverloaded})
	requireCode(t, kerr.CoordinatorNotAvailable, writer.finishCommit())
	reader.requireOffset(1)

	// The next term's copy is loaded before the write's result arrives, so it must not be acknowledged.
	writer.send(writer.newCommit(3))
	pending = <-held
	h.node.electLeader(1)
	reader.requireOffset(1)
	pending.Done(node.AppendResult{})
	requireCode(t, kerr.NotCoordinator, writer.finishCommit())
}

func TestDeposedCoordinatorServesNoOffset(t *testing.T) {
	h := startHarness(t)
	c := h.newConsumer()
	requireCode(t, nil, c.commit(1))
	h.node.isDeposed.Store(true)
	requireCode(t, kerr.NotCoordinator, c.fetchOffset().ErrorCode)
	requireCode(t, kerr.NotCoordinator, c.commit(2))
}

func TestRecreatedTopicHasNoOffsets(t *testing.T) {
	h := startHarness(t)
	c := h.newConsumer()
	requireCode(t, nil, c.commit(7))
	h.execute(controller.Command{DeleteTopic: &controller.DeleteTopic{Name: testTopic}})
	h.createTopic(testTopic, 1, nil)
	c.requireOffset(-1)
	h.node.electLeader(1)
	c.requireOffset(-1)
}

func TestDeletionNeedsAnUnusedGroupAndIsDurable(t *testing.T) {
	h := startHarness(t)
	c := h.newConsumer()
	requireCode(t, kerr.GroupIDNotFound, c.deleteGroup())
	c.formGroup()
	requireCode(t, nil, c.commit(1))
	deleteOffset := func() int16 {
		return exchange[*kmsg.OffsetDeleteResponse](c.client, &kmsg.OffsetDeleteRequest{
			Group: testGroup, Topics: []kmsg.OffsetDeleteRequestTopic{{Topic: testTopic, Partitions: make([]kmsg.OffsetDeleteRequestTopicPartition, 1)}},
		}).Topics[0].Partitions[0].ErrorCode
	}
	requireCode(t, kerr.NonEmptyGroup, c.deleteGroup())
	requireCode(t, kerr.GroupSubscribedToTopic, deleteOffset())

	requireCode(t, nil, c.leave())
	requireCode(t, nil, deleteOffset())
	c.requireOffset(-1)
	c.generation = -1
	requireCode(t, nil, c.commit(2))
	requireCode(t, nil, c.deleteGroup())
	for range 2 {
		c.requireOffset(-1)
		require.Equal(t, "Dead", c.describeGroup().State)
		h.node.electLeader(1)
	}
}

func TestOffsetsExpireOnlyWithoutMembers(t *testing.T) {
	for _, hasMember := range []bool{true, false} {
		h := startHarness(t)
		c := h.newConsumer()
		if hasMember {
			c.formGroup()
		}
		// The log gets a commit from 1970, which the next coordinator loads.
		h.node.setAppendHandler(func(request *node.AppendRequest) {
			h.node.setAppendHandler(nil)
			assert.NoError(t, request.Batch.VisitRecords(func(record *batch.Record) bool {
				var value kmsg.OffsetCommitValue
				assert.NoError(t, value.ReadFrom(record.Value))
				value.CommitTimestamp = 1
				request.Batch = batch.Build([]batch.Record{{Key: record.Key, Value: value.AppendTo(nil)}})
				return false
			}))
			h.node.commit(request)
		})
		requireCode(t, nil, c.commit(3))
		h.node.electLeader(1)
		if hasMember {
			c.requireOffset(3)
			time.Sleep(500 * time.Millisecond) // a loaded shard is swept at the next tick
			c.requireOffset(3)
		} else {
			require.Eventually(t, func() bool { return c.describeGroup().State == "Dead" }, testTimeout, pollInterval)
			c.requireOffset(-1)
		}
	}
}

func TestOffsetsExpireByTheClusterClock(t *testing.T) {
	const month = 30 * 24 * time.Hour
	h := startHarness(t)
	h.node.clockError.Store(int64(month))
	c := h.newConsumer()
	requireCode(t, nil, c.commit(3))
	h.node.electLeader(1)
	c.requireOffset(3)
	time.Sleep(500 * time.Millisecond) // a loaded shard is swept at the next tick
	c.requireOffset(3)
	h.node.clockError.Store(0) // The cluster's clock advances by a month.
	h.node.electLeader(1)
	require.Eventually(t, func() bool { return c.describeGroup().State == "Dead" }, testTimeout, pollInterval)
}

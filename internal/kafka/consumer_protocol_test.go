package kafka

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"
	"github.com/twmb/franz-go/pkg/sasl/plain"

	"pacelog/internal/auth"
	"pacelog/internal/controller"
	"pacelog/internal/node"
)

// protocolConsumer drives the consumer protocol of testGroup by hand. Its generation is its epoch.
type protocolConsumer struct {
	*consumer
	regex  *string
	rackID *string
	owned  []kmsg.ConsumerGroupHeartbeatRequestTopic
}

func (h *harness) newProtocolConsumer(memberID string) *protocolConsumer {
	c := &protocolConsumer{consumer: h.newConsumer()}
	c.memberID, c.generation = memberID, 0
	return c
}

func (c *protocolConsumer) newHeartbeat() *kmsg.ConsumerGroupHeartbeatRequest {
	return &kmsg.ConsumerGroupHeartbeatRequest{
		Version: 1, Group: testGroup, MemberID: c.memberID, MemberEpoch: c.generation, InstanceID: c.instanceID, RackID: c.rackID,
		RebalanceTimeoutMillis: c.rebalanceTimeoutMillis, SubscribedTopicNames: []string{testTopic}, SubscribedTopicRegex: c.regex,
		Topics: append([]kmsg.ConsumerGroupHeartbeatRequestTopic{}, c.owned...),
	}
}

// exchangeHeartbeat sends every field, and takes over the response's assignment.
func (c *protocolConsumer) exchangeHeartbeat() int16 {
	response := exchange[*kmsg.ConsumerGroupHeartbeatResponse](c.client, c.newHeartbeat())
	if response.ErrorCode == 0 && response.Assignment != nil {
		c.generation, c.owned = response.MemberEpoch, nil
		for _, topic := range response.Assignment.Topics {
			c.owned = append(c.owned, kmsg.ConsumerGroupHeartbeatRequestTopic(topic))
		}
	}
	return response.ErrorCode
}

func (c *protocolConsumer) listPartitions() (partitions []int32) {
	for _, topic := range c.owned {
		partitions = append(partitions, topic.Partitions...)
	}
	return partitions
}

func (c *protocolConsumer) waitForPartitions(partitionCount int) {
	c.t.Helper()
	for requireCode(c.t, nil, c.exchangeHeartbeat()); len(c.listPartitions()) != partitionCount; { // the connection's deadline ends the loop
		requireCode(c.t, nil, c.exchangeHeartbeat())
	}
}

func TestNoPartitionHasTwoOwnersDespiteLostResponsesFailedWritesAndElections(t *testing.T) {
	t.Parallel()
	h, random := startHarness(t), rand.New(rand.NewPCG(1, 2))
	members := make([]*protocolConsumer, 4)
	for index := range members {
		members[index] = h.newProtocolConsumer(fmt.Sprint("member-", index))
	}
	for step := range 2000 {
		switch m := members[random.IntN(len(members))]; random.IntN(20) {
		case 0:
			h.node.electLeader(1)
		case 1:
			h.node.setAppendHandler(func(request *node.AppendRequest) { request.Done(node.AppendResult{Err: node.ErrUnavailable}) })
			m.exchangeHeartbeat()
			h.node.setAppendHandler(nil)
		case 2, 3:
			exchange[*kmsg.ConsumerGroupHeartbeatResponse](m.client, m.newHeartbeat()) // the response is lost
		case 4, 5:
			m.generation, m.owned = -1, nil
			m.exchangeHeartbeat()
			m.generation = 0
		default:
			if code := m.exchangeHeartbeat(); code != kerr.CoordinatorNotAvailable.Code {
				requireCode(t, nil, code)
			}
		}
		var owned []int32
		for _, m := range members {
			owned = append(owned, m.listPartitions()...)
		}
		slices.Sort(owned)
		require.Equal(t, slices.Compact(slices.Clone(owned)), owned, "step %d", step)
	}
	for ownerCount := 0; ownerCount != 3; {
		ownerCount = 0
		for _, m := range members {
			if m.exchangeHeartbeat(); len(m.listPartitions()) == 1 {
				ownerCount++
			}
		}
	}
}

func TestConsumerAssignmentIsNotAnnouncedWithoutItsWrite(t *testing.T) {
	t.Parallel()
	h := startHarness(t)
	c := h.newProtocolConsumer("a")
	h.node.setAppendHandler(func(request *node.AppendRequest) { request.Done(node.AppendResult{Err: node.ErrUnavailable}) })
	requireCode(t, kerr.CoordinatorNotAvailable, c.exchangeHeartbeat())
	requireCode(t, kerr.CoordinatorNotAvailable, c.exchangeHeartbeat())
}

func TestCommitWithEarlierEpochIsRefusedOnlyAfterARelease(t *testing.T) {
	t.Parallel()
	h := startHarness(t)
	first, second := h.newProtocolConsumer("a"), h.newProtocolConsumer("b")
	first.waitForPartitions(3)
	beforeRelease := *first.consumer
	second.waitForPartitions(0)
	first.waitForPartitions(2)
	requireCode(t, nil, beforeRelease.commit(1))
	first.waitForPartitions(2)
	requireCode(t, kerr.StaleMemberEpoch, beforeRelease.commit(2))
	afterRelease := *first.consumer
	requireCode(t, nil, second.leave())
	first.waitForPartitions(3)
	require.Greater(t, first.generation, afterRelease.generation)
	requireCode(t, nil, afterRelease.commit(3))
	requireCode(t, kerr.UnknownMemberID, second.commit(4))
}

func TestMemberThatDoesNotReleaseIsRemoved(t *testing.T) {
	t.Parallel()
	h := startHarness(t)
	first, second := h.newProtocolConsumer("a"), h.newProtocolConsumer("b")
	first.rebalanceTimeoutMillis = 1
	first.waitForPartitions(3)
	second.waitForPartitions(0)
	first.waitForPartitions(2)
	second.waitForPartitions(3)
	requireCode(t, kerr.UnknownMemberID, first.exchangeHeartbeat())
}

func TestStaticConsumerKeepsItsPartitionsAcrossRestartAndElection(t *testing.T) {
	t.Parallel()
	h := startHarness(t)
	old, successor := h.newProtocolConsumer("old"), h.newProtocolConsumer("successor")
	old.instanceID, successor.instanceID = new("instance"), new("instance")
	old.waitForPartitions(3)
	epoch := old.generation
	requireCode(t, kerr.UnreleasedInstanceID, successor.exchangeHeartbeat())
	old.generation = -2
	requireCode(t, nil, old.exchangeHeartbeat())
	h.node.electLeader(1)
	successor.waitForPartitions(3)
	require.Equal(t, epoch, successor.generation)
	h.node.electLeader(1)
	old.generation = epoch
	requireCode(t, kerr.FencedInstanceID, old.exchangeHeartbeat())
}

func TestRegexSubscriptionFollowsTopics(t *testing.T) {
	t.Parallel()
	h := startHarness(t)
	c := h.newProtocolConsumer("a")
	c.regex = new("(")
	requireCode(t, kerr.InvalidRegularExpression, c.exchangeHeartbeat())
	c.regex = new("orders|orders-.*|__.*")
	c.waitForPartitions(3)
	h.createTopic("old-orders", 7, nil)
	h.createTopic("orders-eu", 2, nil)
	c.waitForPartitions(5)
}

func TestConsumerOfARecreatedTopicReleasesItBeforeItCommits(t *testing.T) {
	t.Parallel()
	h := startHarness(t)
	c := h.newProtocolConsumer("a")
	c.waitForPartitions(3)
	h.execute(controller.Command{DeleteTopic: &controller.DeleteTopic{Name: testTopic}})
	h.createTopic(testTopic, 2, nil)
	c.waitForPartitions(0)
	requireCode(t, kerr.UnknownTopicOrPartition, c.commit(100))
	c.waitForPartitions(2)
	requireCode(t, nil, c.commit(1))
}

func TestRegexSubscriptionMatchesOnlyTopicsThatTheUserMayDescribe(t *testing.T) {
	t.Parallel()
	h := startSecureHarness(t)
	h.createTopic("salaries", 2, nil)
	h.execute(controller.Command{AddACL: &controller.ACL{User: testUser, Right: auth.Consume, TopicPrefix: testGroup}})
	c := &protocolConsumer{regex: new(".*"), consumer: &consumer{client: h.connectTLS(h.userConfig), memberID: "a", rebalanceTimeoutMillis: 600_000}}
	requireCode(t, nil, c.logIn(plain.Auth{User: testUser, Pass: testPassword}.AsMechanism(), 1))
	exchange[*kmsg.FindCoordinatorResponse](c.client, &kmsg.FindCoordinatorRequest{Version: 6, CoordinatorKeys: []string{testGroup}})
	c.waitForPartitions(3)
	request := c.newHeartbeat()
	request.SubscribedTopicNames = []string{"salaries"}
	requireCode(t, kerr.TopicAuthorizationFailed, exchange[*kmsg.ConsumerGroupHeartbeatResponse](c.client, request).ErrorCode)
	h.execute(controller.Command{AddACL: &controller.ACL{User: testUser, Right: auth.Consume, TopicPrefix: "salaries"}})
	c.waitForPartitions(5)
}

func TestRestoreReplacesConsumerProtocolMembersWithFallbackOffsets(t *testing.T) {
	t.Parallel()
	h := startHarness(t)
	old := h.newProtocolConsumer("old")
	h.node.clockError.Store(int64(time.Hour))
	old.waitForPartitions(3)
	h.node.clockError.Store(0)
	restored := *h.node.GetCatalog()
	restored.Restore = controller.RestoreState{BackupID: "backup", NextGroup: restored.NextGroup, IsFinished: true, FinishMillis: time.Now().Add(-time.Minute).UnixMilli()}
	h.node.catalog.Store(&restored)
	h.node.logStart.Store(restoredLogStart)
	h.node.electLeader(1)
	requireCode(t, kerr.UnknownMemberID, old.exchangeHeartbeat())
	h.node.electLeader(1)
	restarted := h.newProtocolConsumer("restarted")
	restarted.waitForPartitions(3)
	offsets := exchange[*kmsg.OffsetFetchResponse](restarted.client, &kmsg.OffsetFetchRequest{Version: 7, Group: testGroup})
	require.EqualValues(t, restoredLogStart, offsets.Topics[0].Partitions[0].Offset)
}

func TestEmptyConsumerProtocolGroupIsDeletedForGood(t *testing.T) {
	t.Parallel()
	h := startHarness(t)
	c := h.newProtocolConsumer("a")
	c.waitForPartitions(3)
	requireCode(t, nil, c.commit(1))
	deletion := &kmsg.OffsetDeleteRequest{Group: testGroup, Topics: []kmsg.OffsetDeleteRequestTopic{{Topic: testTopic, Partitions: []kmsg.OffsetDeleteRequestTopicPartition{{}}}}}
	requireCode(t, kerr.GroupSubscribedToTopic, exchange[*kmsg.OffsetDeleteResponse](c.client, deletion).Topics[0].Partitions[0].ErrorCode)
	require.Len(t, c.describeGroup().Members, 1)
	c.generation = -1
	requireCode(t, nil, c.exchangeHeartbeat())
	requireCode(t, nil, exchange[*kmsg.DeleteGroupsResponse](c.client, &kmsg.DeleteGroupsRequest{Version: 3, Groups: []string{testGroup}}).Groups[0].ErrorCode)
	h.node.electLeader(1)
	require.Empty(t, exchange[*kmsg.ListGroupsResponse](c.client, &kmsg.ListGroupsRequest{Version: 5}).Groups)
}

func TestSuccessorOfAClassicStaticMemberInheritsNoJoinDeadline(t *testing.T) {
	t.Parallel()
	h := startHarness(t)
	other, old, successor := h.newProtocolConsumer("other"), h.newConsumer(), h.newProtocolConsumer("successor")
	old.instanceID, successor.instanceID, old.rebalanceTimeoutMillis = new("instance"), new("instance"), 2000
	other.waitForPartitions(3)
	requireCode(t, nil, old.join().ErrorCode)
	other.waitForPartitions(2)
	other.waitForPartitions(2)
	old.waitForRebalance()
	successor.waitForPartitions(1)
	time.Sleep(2500 * time.Millisecond)
	requireCode(t, nil, successor.exchangeHeartbeat())
}

func TestOffsetFetchChecksTheMemberEpoch(t *testing.T) {
	t.Parallel()
	h := startHarness(t)
	first, second := h.newProtocolConsumer("a"), h.newProtocolConsumer("b")
	fetchAs := func(memberID *string, epoch int32) int16 {
		request := &kmsg.OffsetFetchRequest{Version: 9, Groups: []kmsg.OffsetFetchRequestGroup{{Group: testGroup, MemberID: memberID, MemberEpoch: epoch}}}
		return exchange[*kmsg.OffsetFetchResponse](first.client, request).Groups[0].ErrorCode
	}
	first.waitForPartitions(3)
	epochBeforeRelease := first.generation
	second.waitForPartitions(0)
	first.waitForPartitions(2)
	first.waitForPartitions(2)
	requireCode(t, nil, fetchAs(new("a"), first.generation))
	requireCode(t, kerr.StaleMemberEpoch, fetchAs(new("a"), epochBeforeRelease))
	requireCode(t, kerr.UnknownMemberID, fetchAs(new("c"), first.generation))
	requireCode(t, nil, fetchAs(nil, -1))
}

func TestConsumerSessionFollowsTheClusterSetting(t *testing.T) {
	t.Parallel()
	h := startHarness(t)
	silent, live := h.newProtocolConsumer("a"), h.newProtocolConsumer("b")
	silent.waitForPartitions(3)
	h.execute(controller.Command{AlterSettings: &controller.AlterSettings{Set: map[string]string{controller.ConsumerSessionTimeoutSetting: "6000"}}})
	startTime := time.Now()
	require.EqualValues(t, 2000, exchange[*kmsg.ConsumerGroupHeartbeatResponse](silent.client, silent.newHeartbeat()).HeartbeatIntervalMillis)
	for len(live.listPartitions()) < 3 {
		time.Sleep(100 * time.Millisecond)
		requireCode(t, nil, live.exchangeHeartbeat())
	}
	require.WithinRange(t, time.Now(), startTime.Add(6*time.Second), startTime.Add(40*time.Second))
	requireCode(t, kerr.UnknownMemberID, silent.exchangeHeartbeat())
}

func TestConsumerGetsThePartitionsWithAReplicaInItsRack(t *testing.T) {
	t.Parallel()
	h := startHarness(t)
	h.execute(controller.Command{DeleteTopic: &controller.DeleteTopic{Name: testTopic}})
	h.execute(controller.Command{CreateTopic: &controller.CreateTopic{Name: testTopic, GroupCount: 3, ReplicaCount: 1}})
	catalog := h.node.GetCatalog()
	var members []*protocolConsumer
	for index, partition := range []int{1, 0, 2} { // not the order that the assignor gives without racks
		m := h.newProtocolConsumer(fmt.Sprint("member-", index))
		m.rackID = &catalog.Nodes[catalog.Groups[h.getGroup(partition)].Voters[0]].Rack
		members = append(members, m)
	}
	var owned [][]int32
	for range 4 {
		owned = nil
		for _, m := range members {
			requireCode(t, nil, m.exchangeHeartbeat())
			owned = append(owned, m.listPartitions())
		}
	}
	require.Equal(t, [][]int32{{1}, {0}, {2}}, owned)
}

package kafka

import (
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"pacelog/internal/controller"
	"pacelog/internal/kafka/coordinator"
	"pacelog/internal/node"
)

func (h *harness) newStaticConsumer(index int) *consumer {
	c := h.newConsumer()
	c.instanceID = new("worker-" + strconv.Itoa(index))
	return c
}

// startJoin returns once the coordinator has processed request. awaitResponse also updates c.
func (h *harness) startJoin(c *consumer, request *kmsg.JoinGroupRequest) (awaitResponse func() *kmsg.JoinGroupResponse) {
	processed, responses := make(chan struct{}, 2), make(chan *kmsg.JoinGroupResponse, 1)
	go func() {
		responses <- h.server.coordinator.JoinGroup(h.t.Context(), request, coordinator.Client{ConnectionTime: c.connectionTime}, func() bool { return false }, func() { processed <- struct{}{} })
		processed <- struct{}{}
	}()
	<-processed
	return func() *kmsg.JoinGroupResponse {
		response := <-responses
		c.memberID, c.generation = response.MemberID, response.Generation
		return response
	}
}

// formStaticGroup returns the members of a stable consumer group, with the leader first.
func (h *harness) formStaticGroup(memberCount int) []*consumer {
	members := []*consumer{h.newStaticConsumer(0)}
	members[0].formGroup()
	var joins []func() *kmsg.JoinGroupResponse
	for index := 1; index < memberCount; index++ {
		c := h.newStaticConsumer(index)
		members, joins = append(members, c), append(joins, h.startJoin(c, c.newJoin()))
	}
	requireCode(h.t, nil, members[0].join().ErrorCode)
	for _, awaitResponse := range joins {
		requireCode(h.t, nil, awaitResponse().ErrorCode)
	}
	requireCode(h.t, nil, members[0].sync(members...).ErrorCode)
	return members
}

func (h *harness) restartMembers(members []*consumer) (joins []func() *kmsg.JoinGroupResponse) {
	for _, c := range members {
		c.memberID = ""
		joins = append(joins, h.startJoin(c, c.newJoin()))
	}
	return joins
}

func TestRestartedStaticMembersShareOneStateWrite(t *testing.T) {
	h := startHarness(t)
	members := h.formStaticGroup(8)
	generation := members[0].generation
	held := h.node.holdAppends()
	joins := h.restartMembers(members)
	require.Len(t, held, 1)
	(<-held).Done(node.AppendResult{Err: node.ErrOverloaded})
	requireCode(t, kerr.CoordinatorNotAvailable, joins[0]().ErrorCode)
	h.node.commit(<-held)
	for _, awaitResponse := range joins[1:] {
		require.Equal(t, generation, awaitResponse().Generation)
	}
	require.Empty(t, held)

	h.node.electLeader(1)
	for _, c := range members[1:] {
		requireCode(t, nil, c.sendHeartbeat())
	}
}

func TestRebalanceStoresTheIDsOfMembersThatAwaitAStateWrite(t *testing.T) {
	h := startHarness(t)
	members := h.formStaticGroup(3)
	generation := members[0].generation
	held := h.node.holdAppends()
	joins := h.restartMembers(members[:2])
	requireCode(t, nil, members[2].leave())
	h.node.setAppendHandler(nil)
	require.Len(t, held, 1)
	h.node.commit(<-held)
	for _, awaitResponse := range joins {
		require.Equal(t, generation+1, awaitResponse().Generation)
	}

	h.node.electLeader(1)
	for _, c := range members[:2] {
		requireCode(t, kerr.IllegalGeneration, c.sendHeartbeat())
	}
}

func TestRestartedStaticLeaderRebalancesForAnUnassignedPartition(t *testing.T) {
	for name, test := range map[string]struct {
		assignedPartitions []int32
		expected           error
	}{
		"unchanged topic": {[]int32{1, 0}, nil},
		"added partition": {[]int32{0}, kerr.RebalanceInProgress},
		"created topic":   {nil, kerr.RebalanceInProgress},
	} {
		t.Run(name, func(t *testing.T) {
			h := startHarness(t)
			c := h.newStaticConsumer(0)
			join := c.newJoin()
			join.Protocols[0].Metadata = (&kmsg.ConsumerMemberMetadata{Topics: []string{"invoices", "missing"}}).AppendTo(nil)
			requireCode(t, nil, h.startJoin(c, join)().ErrorCode)
			assignment := kmsg.ConsumerMemberAssignment{Topics: []kmsg.ConsumerMemberAssignmentTopic{{Topic: "invoices", Partitions: test.assignedPartitions}}}
			requireCode(t, nil, exchange[*kmsg.SyncGroupResponse](c.client, &kmsg.SyncGroupRequest{
				Group: testGroup, Generation: c.generation, MemberID: c.memberID,
				GroupAssignment: []kmsg.SyncGroupRequestGroupAssignment{{MemberID: c.memberID, MemberAssignment: assignment.AppendTo(nil)}},
			}).ErrorCode)
			h.execute(controller.Command{CreateTopic: &controller.CreateTopic{Name: "invoices", GroupCount: 2, ReplicaCount: 3}})
			h.node.electLeader(1)

			require.True(t, h.startJoin(c, join)().SkipAssignment)
			requireCode(t, test.expected, c.sync().ErrorCode)
			requireCode(t, test.expected, c.sendHeartbeat())

			// An assignor may omit partitions without causing another rebalance.
			require.False(t, c.join().SkipAssignment)
			requireCode(t, nil, c.sync().ErrorCode)
			requireCode(t, nil, c.sendHeartbeat())
		})
	}
}

func TestFullGroupRefusesRetriablyUntilItsMembersHaveRejoined(t *testing.T) {
	h := startHarness(t)
	startLargeJoin := func(c *consumer) func() *kmsg.JoinGroupResponse {
		request := c.newJoin()
		request.Version, request.Protocols[0].Metadata = 3, make([]byte, 6<<20)
		return h.startJoin(c, request)
	}
	crashed, first, second := h.newConsumer(), h.newConsumer(), h.newConsumer()
	requireCode(t, nil, startLargeJoin(crashed)().ErrorCode)
	awaitFirst := startLargeJoin(first)
	requireCode(t, kerr.CoordinatorLoadInProgress, startLargeJoin(second)().ErrorCode)

	requireCode(t, nil, crashed.leave())
	requireCode(t, nil, awaitFirst().ErrorCode)
	awaitSecond := startLargeJoin(second)
	requireCode(t, nil, startLargeJoin(first)().ErrorCode)
	requireCode(t, nil, awaitSecond().ErrorCode)
	third := h.newConsumer()
	requireCode(t, kerr.CoordinatorLoadInProgress, startLargeJoin(third)().ErrorCode)
	requireCode(t, nil, first.sendHeartbeat())
	requireCode(t, nil, second.sendHeartbeat())
	requireCode(t, kerr.GroupMaxSizeReached, startLargeJoin(third)().ErrorCode)
}

func TestRebalancesDoNotAccumulateStateWrites(t *testing.T) {
	h := startHarness(t)
	leader, observer := h.newConsumer(), h.newConsumer()
	leader.startFirstJoin()
	requireCode(t, nil, leader.finishJoin().ErrorCode)
	held := h.node.holdAppends()
	rejoinDuringWrite := func(metadata string) (*node.AppendRequest, func() *kmsg.JoinGroupResponse) {
		leader.send(&kmsg.SyncGroupRequest{Group: testGroup, Generation: leader.generation, MemberID: leader.memberID})
		write, join := <-held, leader.newJoin()
		join.Protocols[0].Metadata = []byte(metadata)
		return write, h.startJoin(leader, join)
	}
	firstWrite, awaitResponse := rejoinDuringWrite("a")
	requireCode(t, nil, awaitResponse().ErrorCode)
	secondWrite, awaitResponse := rejoinDuringWrite("b")
	require.Equal(t, "PreparingRebalance", observer.describeGroup().State)
	h.node.commit(firstWrite)
	requireCode(t, nil, awaitResponse().ErrorCode)
	h.node.commit(secondWrite)
}

func TestPartitionAddedAfterAStaticLeaderRestartCausesOneRebalance(t *testing.T) {
	for name, test := range map[string]struct {
		changesCoordinator bool
		userDataBytes      int
	}{
		"same coordinator":      {false, 0},
		"new coordinator":       {true, 0},
		"evicted subscriptions": {true, 1 << 16},
	} {
		t.Run(name, func(t *testing.T) {
			h := startHarness(t)
			c := h.newStaticConsumer(0)
			join := c.newJoin()
			subscription := kmsg.ConsumerMemberMetadata{Topics: []string{testTopic}, UserData: make([]byte, test.userDataBytes)}
			join.Version, join.Protocols[0].Metadata = 5, subscription.AppendTo(nil)
			joinAndSync := func() {
				requireCode(t, nil, h.startJoin(c, join)().ErrorCode)
				assignment := kmsg.ConsumerMemberAssignment{Topics: []kmsg.ConsumerMemberAssignmentTopic{{Topic: testTopic, Partitions: []int32{0, 1, 2}}}}
				requireCode(t, nil, exchange[*kmsg.SyncGroupResponse](c.client, &kmsg.SyncGroupRequest{
					Group: testGroup, Generation: c.generation, MemberID: c.memberID,
					GroupAssignment: []kmsg.SyncGroupRequestGroupAssignment{{MemberID: c.memberID, MemberAssignment: assignment.AppendTo(nil)}},
				}).ErrorCode)
				requireCode(t, nil, c.sendHeartbeat())
			}
			joinAndSync()
			generation := c.generation
			joinAndSync() // a restart, because join has no member ID
			require.Equal(t, generation, c.generation)
			if test.changesCoordinator {
				h.node.electLeader(1)
			}
			h.createTopic("unsubscribed", 1, nil)
			requireCode(t, nil, c.sendHeartbeat())

			h.execute(controller.Command{AlterTopic: &controller.AlterTopic{Name: testTopic, GroupCount: 4}})
			requireCode(t, kerr.RebalanceInProgress, c.sendHeartbeat())

			// An assignor may omit the partition without causing another rebalance.
			join.MemberID = c.memberID
			joinAndSync()
			h.createTopic("unsubscribed-2", 1, nil)
			requireCode(t, nil, c.sendHeartbeat())
		})
	}
}

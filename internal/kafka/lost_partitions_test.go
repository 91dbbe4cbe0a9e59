package kafka

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"pacelog/internal/node"
)

// These tests cover ways in which a partition was left without a consumer, or had two.

// statusCountingNode counts the calls of GetCatalogStatus, of which the coordinator makes one per tick.
type statusCountingNode struct {
	*fakeNode
	callCount atomic.Int64
}

func (n *statusCountingNode) GetCatalogStatus() node.CatalogStatus {
	defer n.callCount.Add(1)
	return n.fakeNode.GetCatalogStatus()
}

func (n *statusCountingNode) waitForTick(t *testing.T) {
	start := n.callCount.Load()
	require.Eventually(t, func() bool { return n.callCount.Load() >= start+3 }, testTimeout, pollInterval)
}

func TestAssignmentThatOmitsATopicIsRepeatedOnceAfterAnOutage(t *testing.T) {
	t.Parallel()
	for name, assignedTopics := range map[string][]string{"omitted": nil, "complete": {testTopic}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			counting := &statusCountingNode{}
			h := startHarness(t, func(n *fakeNode, config *Config) { counting.fakeNode, config.Node = n, counting })
			c := h.newConsumer()
			h.node.mayHaveMissedChanges.Store(true)
			counting.waitForTick(t)
			c.startFirstJoin()
			requireCode(t, nil, c.finishJoin().ErrorCode)
			c.assignTopics(assignedTopics...)
			counting.waitForTick(t)
			h.node.mayHaveMissedChanges.Store(false)
			counting.waitForTick(t)
			h.node.clockError.Store(-int64(time.Minute))
			if assignedTopics == nil {
				requireCode(t, kerr.RebalanceInProgress, c.sendHeartbeat())
				requireCode(t, nil, c.join().ErrorCode)
				c.assignTopics() // by the assignor's own choice
				h.node.clockError.Store(-int64(2 * time.Minute))
			}
			requireCode(t, nil, c.sendHeartbeat())
		})
	}
}

// heldLookupNode keeps the coordinator from loading until isReleased is closed.
type heldLookupNode struct {
	*fakeNode
	isReleased chan struct{}
}

func (n heldLookupNode) StartLookup(lookup *node.Lookup) {
	go func() {
		<-n.isReleased
		n.fakeNode.StartLookup(lookup)
	}()
}

func TestLoadingCoordinatorEndsNoClassicConsumer(t *testing.T) {
	t.Parallel()
	isReleased := make(chan struct{})
	defer close(isReleased)
	h := startHarness(t, func(n *fakeNode, config *Config) { config.Node = heldLookupNode{n, isReleased} })
	member, syncing := h.newConsumer(), h.newConsumer()
	request := &kmsg.SyncGroupRequest{Version: 5, Group: testGroup}
	syncing.send(request)
	requireCode(t, nil, member.sendHeartbeat())
	requireCode(t, kerr.RebalanceInProgress, receive[*kmsg.SyncGroupResponse](syncing.client, request).ErrorCode)
}

// exchangeChanges is a heartbeat of a client that reports its partitions only after they have changed.
func (c *protocolConsumer) exchangeChanges() {
	request := &kmsg.ConsumerGroupHeartbeatRequest{Version: 1, Group: testGroup, MemberID: c.memberID, MemberEpoch: c.generation, RebalanceTimeoutMillis: -1}
	for {
		response := exchange[*kmsg.ConsumerGroupHeartbeatResponse](c.client, request)
		requireCode(c.t, nil, response.ErrorCode)
		previousCount := len(c.listPartitions())
		if c.generation = response.MemberEpoch; response.Assignment != nil {
			c.owned = nil
			for _, topic := range response.Assignment.Topics {
				c.owned = append(c.owned, kmsg.ConsumerGroupHeartbeatRequestTopic(topic))
			}
		}
		if len(c.listPartitions()) == previousCount {
			return
		}
		request.MemberEpoch, request.Topics = c.generation, c.newHeartbeat().Topics
	}
}

// shareTestTopic returns a member with two partitions, whose peer has just left the third.
func (h *harness) shareTestTopic() *protocolConsumer {
	first, second := h.newProtocolConsumer("first"), h.newProtocolConsumer("second")
	first.waitForPartitions(3)
	requireCode(h.t, nil, second.exchangeHeartbeat())
	first.waitForPartitions(2)
	requireCode(h.t, nil, first.exchangeHeartbeat())
	second.waitForPartitions(1)
	second.generation = -1
	requireCode(h.t, nil, second.exchangeHeartbeat())
	return first
}

func TestPartitionOfALostGrantReachesItsNextOwner(t *testing.T) {
	h := startHarness(t)
	first := h.shareTestTopic()
	for lost := *first; len(lost.listPartitions()) != 3; {
		lost.consumer = new(*first.consumer)
		requireCode(t, nil, lost.exchangeHeartbeat())
	}
	third := h.newProtocolConsumer("third")
	for third.generation <= first.generation+1 { // until the target assignment has it
		requireCode(t, nil, third.exchangeHeartbeat())
	}
	previousCount := len(first.listPartitions())
	if requireCode(t, nil, first.exchangeHeartbeat()); len(first.listPartitions()) != previousCount {
		requireCode(t, nil, first.exchangeHeartbeat())
		requireCode(t, nil, first.exchangeHeartbeat())
	}
	first.exchangeChanges()
	requireCode(t, nil, third.exchangeHeartbeat())
	require.Len(t, third.listPartitions(), 1)
	require.NotContains(t, first.listPartitions(), third.listPartitions()[0])
}

func TestDelayedHeartbeatReleasesNoPartition(t *testing.T) {
	h := startHarness(t)
	first := h.shareTestTopic()
	abandoned, delayed := first.client, first.newHeartbeat()
	first.client = h.connect()
	first.waitForPartitions(3)
	requireCode(t, nil, first.exchangeHeartbeat())
	third := h.newProtocolConsumer("third")
	for third.generation <= first.generation {
		requireCode(t, nil, third.exchangeHeartbeat())
	}
	first.waitForPartitions(2) // it has not released the third yet
	exchange[*kmsg.ConsumerGroupHeartbeatResponse](abandoned, delayed)
	requireCode(t, nil, third.exchangeHeartbeat())
	require.Empty(t, third.listPartitions())
	requireCode(t, nil, first.exchangeHeartbeat())
	third.waitForPartitions(1)
}

func TestConsumerGroupsJoinAndCommitOnFullDisks(t *testing.T) {
	t.Parallel()
	for _, usesConsumerProtocol := range []bool{false, true} {
		h := startHarness(t)
		h.node.setAppendHandler(func(request *node.AppendRequest) {
			if request.UsesDiskReserve {
				h.node.commit(request)
			} else {
				request.Done(node.AppendResult{Err: node.ErrDiskFull})
			}
		})
		c := h.newProtocolConsumer("member")
		if usesConsumerProtocol {
			c.waitForPartitions(3)
		} else {
			c.joinWithTestTopic()
		}
		requireCode(t, nil, c.commit(7))
		c.requireOffset(7)
	}
}

func TestJoinThatRunsAfterItsRetryFencesNoMember(t *testing.T) {
	h := startHarness(t)
	first, second := h.newProtocolConsumer("first"), h.newProtocolConsumer("second")
	join := first.newHeartbeat()
	first.waitForPartitions(3)
	for second.generation <= first.generation {
		requireCode(t, nil, second.exchangeHeartbeat())
	}
	require.Greater(t, exchange[*kmsg.ConsumerGroupHeartbeatResponse](first.client, join).MemberEpoch, first.generation)
	first.owned = nil
	requireCode(t, nil, first.exchangeHeartbeat())
}

func TestRestartedCoordinatorRepeatsAnAssignmentThatOmitsATopicOnce(t *testing.T) {
	for name, assignedTopics := range map[string][]string{"omitted": nil, "complete": {testTopic}} {
		t.Run(name, func(t *testing.T) {
			h := startHarness(t)
			c := h.newConsumer()
			c.startFirstJoin()
			requireCode(t, nil, c.finishJoin().ErrorCode)
			c.assignTopics(assignedTopics...)
			h.node.clockError.Store(-int64(time.Minute))
			c.client = startHarness(t, func(_ *fakeNode, config *Config) { config.Node = h.node }).connect()
			c.requireOffset(-1) // waits for the load
			if assignedTopics == nil {
				requireCode(t, kerr.RebalanceInProgress, c.sendHeartbeat())
				requireCode(t, nil, c.join().ErrorCode)
				c.assignTopics() // by the assignor's own choice
			}
			requireCode(t, nil, c.sendHeartbeat())
		})
	}
}

// discardHeartbeatResponse sends a heartbeat without optional fields, and returns the assignment that the member misses.
func (c *protocolConsumer) discardHeartbeatResponse() *kmsg.ConsumerGroupHeartbeatResponseAssignment {
	response := exchange[*kmsg.ConsumerGroupHeartbeatResponse](c.client, &kmsg.ConsumerGroupHeartbeatRequest{
		Version: 1, Group: testGroup, MemberID: c.memberID, MemberEpoch: c.generation, RebalanceTimeoutMillis: -1,
	})
	requireCode(c.t, nil, response.ErrorCode)
	return response.Assignment
}

func TestLostAssignmentIsRepeatedUntilTheMemberReportsIt(t *testing.T) {
	h := startHarness(t)
	first, second := h.newProtocolConsumer("first"), h.newProtocolConsumer("second")
	first.waitForPartitions(3)
	requireCode(t, nil, first.exchangeHeartbeat())
	for second.generation <= first.generation { // until the target assignment has it
		requireCode(t, nil, second.exchangeHeartbeat())
	}
	require.NotNil(t, first.discardHeartbeatResponse())
	first.exchangeChanges()
	require.Len(t, first.listPartitions(), 2, "the revocation")
	require.NotNil(t, second.discardHeartbeatResponse())
	second.exchangeChanges()
	require.Len(t, second.listPartitions(), 1, "the grant")
	require.Nil(t, second.discardHeartbeatResponse())
}

func TestPartitionOfATimedOutGrantReachesItsNextOwner(t *testing.T) {
	h := startHarness(t)
	first := h.shareTestTopic()
	for lost := *first; len(lost.listPartitions()) != 3; {
		lost.consumer = new(*first.consumer)
		requireCode(t, nil, lost.exchangeHeartbeat())
	}
	third := h.newProtocolConsumer("third")
	for third.generation <= first.generation+1 { // until the target assignment has it
		requireCode(t, nil, third.exchangeHeartbeat())
	}
	first.client = h.connect() // librdkafka's only reaction to the timeout
	first.exchangeChanges()
	requireCode(t, nil, third.exchangeHeartbeat())
	require.Len(t, third.listPartitions(), 1)
	require.NotContains(t, first.listPartitions(), third.listPartitions()[0])
}

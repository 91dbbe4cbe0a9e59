package kafka

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"pacelog/internal/kafka/coordinator"
)

func TestStaticJoinOfAClosedConnectionDoesNotFenceItsRetry(t *testing.T) {
	gates, gate := make(chan chan struct{}, 1), make(chan struct{})
	h := startHarness(t, func(n *fakeNode, config *Config) { config.Node = delayedConfirmationNode{n, gates} })
	abandoned, retried := h.newStaticConsumer(0), h.newStaticConsumer(0)
	gates <- gate
	metadata := newMetadata(12, testTopic)
	abandoned.send(metadata)
	abandoned.startFirstJoin()
	require.Eventually(t, func() bool { return len(gates) == 0 }, testTimeout, pollInterval)
	closeClientOutput(t, h, abandoned.client)
	retried.formGroup()

	close(gate)
	receive[kmsg.Response](abandoned.client, metadata)
	code := abandoned.finishJoin().ErrorCode
	requireCode(t, nil, retried.sendHeartbeat())
	requireCode(t, kerr.CoordinatorNotAvailable, code)
}

func TestFullGroupRefusesRetriablyUntilEachMemberHasSentAHeartbeat(t *testing.T) {
	for _, isStable := range []bool{false, true} {
		h := startHarness(t)
		startLargeJoin := func(c *consumer) func() *kmsg.JoinGroupResponse {
			request := c.newJoin()
			request.Version = 3
			request.Protocols = append(request.Protocols, kmsg.JoinGroupRequestProtocol{Name: "large", Metadata: make([]byte, 6<<20)})
			return h.startJoin(c, request)
		}
		leader, follower, joining := h.newConsumer(), h.newConsumer(), h.newConsumer()
		requireCode(t, nil, startLargeJoin(leader)().ErrorCode)
		awaitFollower := startLargeJoin(follower)
		requireCode(t, nil, startLargeJoin(leader)().ErrorCode)
		requireCode(t, nil, awaitFollower().ErrorCode)
		if isStable {
			requireCode(t, nil, leader.sync(leader, follower).ErrorCode)
		}
		for _, member := range []*consumer{leader, follower} {
			requireCode(t, kerr.CoordinatorLoadInProgress, startLargeJoin(joining)().ErrorCode)
			requireCode(t, nil, member.sendHeartbeat())
		}
		requireCode(t, kerr.GroupMaxSizeReached, startLargeJoin(joining)().ErrorCode)
	}
}

func (h *harness) startSizedJoin(c *consumer, metadataBytes int) func() *kmsg.JoinGroupResponse {
	request := c.newJoin()
	request.Version = 3
	request.Protocols = append(request.Protocols, kmsg.JoinGroupRequestProtocol{Name: "large", Metadata: make([]byte, metadataBytes)})
	return h.startJoin(c, request)
}

// startLivenessCheck fills a consumer group, has it refuse the join of refused retriably, and sends a heartbeat of each member.
func startLivenessCheck(t *testing.T) (h *harness, refused *consumer, sendHeartbeats func()) {
	h = startHarness(t)
	leader, follower, refused := h.newConsumer(), h.newConsumer(), h.newConsumer()
	requireCode(t, nil, h.startSizedJoin(leader, 6<<20)().ErrorCode)
	awaitFollower := h.startSizedJoin(follower, 6<<20)
	requireCode(t, nil, h.startSizedJoin(leader, 6<<20)().ErrorCode)
	requireCode(t, nil, awaitFollower().ErrorCode)
	requireCode(t, kerr.CoordinatorLoadInProgress, h.startSizedJoin(refused, 5<<20)().ErrorCode)
	sendHeartbeats = func() {
		requireCode(t, nil, leader.sendHeartbeat())
		requireCode(t, nil, follower.sendHeartbeat())
	}
	sendHeartbeats()
	return h, refused, sendHeartbeats
}

func TestCrashAfterAJustifiedRefusalEndsNoJoiningConsumer(t *testing.T) {
	h, refused, _ := startLivenessCheck(t)
	requireCode(t, kerr.GroupMaxSizeReached, h.startSizedJoin(refused, 5<<20)().ErrorCode)
	for _, joining := range []*consumer{h.newConsumer(), refused} {
		requireCode(t, kerr.CoordinatorLoadInProgress, h.startSizedJoin(joining, 5<<20)().ErrorCode)
	}
}

func TestCrashDuringAnUnfinishedLivenessCheckEndsNoJoiningConsumer(t *testing.T) {
	h, _, _ := startLivenessCheck(t)
	joining := h.newConsumer()
	for range 2 {
		requireCode(t, kerr.CoordinatorLoadInProgress, h.startSizedJoin(joining, 5<<20)().ErrorCode)
	}
}

func TestOneRoundOfHeartbeatsRefusesAllWaitingConsumers(t *testing.T) {
	h, first, sendHeartbeats := startLivenessCheck(t)
	second := h.newConsumer()
	requireCode(t, kerr.CoordinatorLoadInProgress, h.startSizedJoin(second, 5<<20)().ErrorCode)
	sendHeartbeats()
	for _, joining := range []*consumer{first, second} {
		requireCode(t, kerr.GroupMaxSizeReached, h.startSizedJoin(joining, 5<<20)().ErrorCode)
	}
}

func TestGrowingMemberOfAFullGroupRetriesUntilACrashedMemberIsRemoved(t *testing.T) {
	h := startHarness(t)
	healthy, crashed, restarted := h.newConsumer(), h.newConsumer(), h.newConsumer()
	requireCode(t, nil, h.startSizedJoin(healthy, 3<<20)().ErrorCode)
	awaitCrashed := h.startSizedJoin(crashed, 6<<20)
	requireCode(t, nil, h.startSizedJoin(healthy, 3<<20)().ErrorCode)
	requireCode(t, nil, awaitCrashed().ErrorCode)
	awaitRestarted := h.startSizedJoin(restarted, 6<<20)
	requireCode(t, kerr.CoordinatorLoadInProgress, h.startSizedJoin(healthy, 5<<20)().ErrorCode)

	requireCode(t, nil, crashed.leave())
	requireCode(t, nil, h.startSizedJoin(healthy, 5<<20)().ErrorCode)
	requireCode(t, nil, awaitRestarted().ErrorCode)
}

func TestRebalanceDoesNotWaitForTheExpiryOfAMemberThatCannotFit(t *testing.T) {
	h := startHarness(t)
	growing, added := h.newConsumer(), h.newConsumer()
	requireCode(t, nil, h.startSizedJoin(growing, 3<<20)().ErrorCode)
	h.startSizedJoin(h.newConsumer(), 6<<20)
	awaitAdded := h.startSizedJoin(added, 6<<20)
	requireCode(t, kerr.UnknownMemberID, h.startSizedJoin(growing, 5<<20)().ErrorCode)
	requireCode(t, nil, awaitAdded().ErrorCode)
}

func TestFullGroupOfTheConsumerProtocolRefusesRetriablyUntilEachMemberHasSentAHeartbeat(t *testing.T) {
	h := startHarness(t)
	topics := make([]string, 24_000) // about 6 MiB
	for index := range topics {
		topics[index] = fmt.Sprintf("%0240d", index)
	}
	sendHeartbeat := func(c *protocolConsumer) int16 {
		request := c.newHeartbeat()
		request.SubscribedTopicNames = topics
		response := h.server.coordinator.HandleConsumerHeartbeat(t.Context(), request, coordinator.Client{ConnectionTime: c.connectionTime}, nil)
		c.generation = response.MemberEpoch
		return response.ErrorCode
	}
	members, joining := []*protocolConsumer{h.newProtocolConsumer("first"), h.newProtocolConsumer("second")}, h.newProtocolConsumer("joining")
	for _, member := range members {
		requireCode(t, nil, sendHeartbeat(member))
	}
	for _, member := range members {
		requireCode(t, kerr.CoordinatorLoadInProgress, sendHeartbeat(joining))
		requireCode(t, nil, sendHeartbeat(member))
	}
	requireCode(t, kerr.GroupMaxSizeReached, sendHeartbeat(joining))
}

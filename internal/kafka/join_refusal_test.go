package kafka

import (
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"pacelog/internal/expectedtest"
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

// startLivenessCheck fills a consumer group, has it refuse one join retriably, and sends a heartbeat of each member.
func startLivenessCheck(t *testing.T) (joinNewConsumer func() int16) {
	h := startHarness(t)
	leader, follower := h.newConsumer(), h.newConsumer()
	requireCode(t, nil, h.startSizedJoin(leader, 6<<20)().ErrorCode)
	awaitFollower := h.startSizedJoin(follower, 6<<20)
	requireCode(t, nil, h.startSizedJoin(leader, 6<<20)().ErrorCode)
	requireCode(t, nil, awaitFollower().ErrorCode)
	joinNewConsumer = func() int16 { return h.startSizedJoin(h.newConsumer(), 5<<20)().ErrorCode }
	requireCode(t, kerr.CoordinatorLoadInProgress, joinNewConsumer())
	requireCode(t, nil, leader.sendHeartbeat())
	requireCode(t, nil, follower.sendHeartbeat())
	return joinNewConsumer
}

func TestCrashAfterAJustifiedRefusalEndsNoJoiningConsumer(t *testing.T) {
	joinNewConsumer := startLivenessCheck(t)
	requireCode(t, kerr.GroupMaxSizeReached, joinNewConsumer())
	requireCode(t, kerr.CoordinatorLoadInProgress, joinNewConsumer())
}

func TestCrashDuringAnUnfinishedLivenessCheckEndsNoJoiningConsumer(t *testing.T) {
	joinNewConsumer := startLivenessCheck(t)
	expectedtest.RequireFailure(t, func() error {
		if err := kerr.ErrorForCode(joinNewConsumer()); !kerr.IsRetriable(err) {
			return err
		}
		return nil
	}(), "GROUP_MAX_SIZE_REACHED")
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

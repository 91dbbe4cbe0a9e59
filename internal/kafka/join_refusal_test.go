package kafka

import (
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"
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

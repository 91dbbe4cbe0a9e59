package kafka

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kerr"

	"pacelog/internal/ids"
	"pacelog/internal/node"
)

func TestEachRedirectExtendsTheWaitUpToItsTimeout(t *testing.T) {
	for timeout, expected := range map[time.Duration]time.Duration{time.Minute: 5 * time.Second, 4 * time.Second: 4 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			s := &Server{startTime: time.Now()}
			time.AfterFunc(1500*time.Millisecond, s.noteRedirect)
			time.AfterFunc(3*time.Second, s.noteRedirect)
			ctx, cancel := context.WithTimeout(t.Context(), timeout)
			defer cancel()
			s.WaitForRedirects(ctx, 2*time.Second)
			require.Equal(t, expected, time.Since(s.startTime))
		})
	}
}

func TestOnlyARefusedRequestCountsAsRedirect(t *testing.T) {
	h := startHarness(t)
	c := h.connect()
	for _, isDeposed := range []bool{false, true} {
		h.node.isDeposed.Store(isDeposed)
		c.produce(newProduce(9, testTopic, 0, buildBatch(1)))
		require.Equal(t, isDeposed, h.server.redirectUptime.Swap(0) > 0)
		c.fetch(h.newFetch(12, 0, 0))
		require.Equal(t, isDeposed, h.server.redirectUptime.Swap(0) > 0)
	}
}

func TestConsumersThatBackOffAreRedirectedWithoutAnError(t *testing.T) {
	h := startHarness(t)
	h.node.isDeposed.Store(true)
	requireCode(t, kerr.NotLeaderForPartition, h.connectLibrary("sarama").fetch(h.newFetch(11, 0, 0)).ErrorCode)
	h.node.electLeader(2)
	for _, test := range []struct {
		softwareName    string
		version         int16
		expectedCode    int16
		expectedReplica int32
	}{
		{"sarama", 11, 0, 2},
		{"librdkafka", 16, 0, 2},
		{"librdkafka", 15, kerr.NotLeaderForPartition.Code, -1},
		{"apache-kafka-java", 16, kerr.NotLeaderForPartition.Code, -1},
	} {
		fetched := h.connectLibrary(test.softwareName).fetch(h.newFetch(test.version, 0, 0))
		require.Equal(t, test.expectedCode, fetched.ErrorCode, test)
		require.Equal(t, test.expectedReplica, fetched.PreferredReadReplica, test)
	}
}

func TestRefusedFetchWaitsUntilTheViewNamesANewerLeader(t *testing.T) {
	n := newFakeNode()
	s, refused := &Server{node: n}, node.GroupRead{Err: node.ErrNotLeader, Term: 1}
	require.False(t, s.lacksSuccessor(node.GroupRead{Term: 1}))
	require.True(t, s.lacksSuccessor(refused))
	for leader, expected := range map[ids.Node]bool{ids.NoNode: true, 1: false, 2: false} {
		n.electLeader(leader)
		require.Equal(t, expected, s.lacksSuccessor(refused))
	}
}

func TestOnlySaramaMayFetchWithAnOldEpoch(t *testing.T) {
	h := startHarness(t)
	h.node.electLeader(1)
	request := h.newFetch(11, 0, 0)
	request.Topics[0].Partitions[0].CurrentLeaderEpoch = 1
	require.Zero(t, h.connectLibrary("sarama").fetch(request).ErrorCode)
	requireCode(t, kerr.FencedLeaderEpoch, h.connectLibrary("librdkafka").fetch(request).ErrorCode)
}

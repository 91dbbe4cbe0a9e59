package httpapi

import (
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/batch"
	"pacelog/internal/ids"
	"pacelog/internal/memory"
	"pacelog/internal/node"
	"pacelog/internal/transport"
)

// meteredNode counts the bytes of its calls and their replies on the lane of replication.
type meteredNode struct {
	fakeNode
	liveBytes atomic.Int64
}

func (n *meteredNode) Call(target ids.Node, lane transport.Lane, method string, payload []byte, timeout time.Duration, done func(node.CallResult)) {
	n.fakeNode.Call(target, lane, method, payload, timeout, func(result node.CallResult) {
		if lane == transport.Live {
			n.liveBytes.Add(int64(len(payload) + len(result.Payload)))
		}
		done(result)
	})
}

func TestLargeForwardedRecordsAvoidTheLiveLane(t *testing.T) {
	cluster := newFakeCluster(t)
	cluster.startServer(1, Config{})
	metered := &meteredNode{fakeNode: fakeNode{cluster, 2}}
	follower := startTestServer(t, Config{Node: metered})
	follower.sendPost(appendPath, strings.Repeat("v", 900_000)).requireOK()
	follower.openTail("?offset=0").requireEvent(`^id: 0\n`)
	require.Zero(t, metered.liveBytes.Load())
	follower.sendPost(appendPath, "small").requireOK()
	require.Positive(t, metered.liveBytes.Load())
}

// startBubbleServers returns servers without listeners, and a function that waits at offset 0 as a tail on the follower.
func startBubbleServers(t *testing.T, cluster *fakeCluster) (leader *Server, awaitEvents func() string) {
	startServer := func(id ids.Node) *Server {
		server := New(Config{Node: fakeNode{cluster, id}, Memory: memory.NewClientBudgets(512 << 20)})
		t.Cleanup(server.Close)
		return server
	}
	leader, follower := startServer(1), startServer(2)
	return leader, func() string {
		c := &cursor{server: follower, target: partition{cluster.GetCatalog().Topics["events"], 0}, timeout: defaultTimeout}
		c.filter = new(parameters).getRecordFilter()
		c.memory = follower.newExchange(follower.config.Memory.Responses, nodeOwner, nil, defaultTimeout)
		defer c.memory.Release()
		events, _, _ := c.awaitEvents(t.Context(), pageLabel{})
		return string(events)
	}
}

func appendLocally(t *testing.T, leader *Server, value string) {
	group := leader.node.GetCatalog().Topics["events"].Groups[0]
	require.NoError(t, leader.runLocally(&groupRequest{group: group, batch: batch.Build([]batch.Record{{Value: []byte(value)}})}).err)
}

func TestIdleTailsShareOneForwardedRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const tailCount = 100
		cluster := newFakeCluster(t)
		leader, awaitEvents := startBubbleServers(t, cluster)
		results := make(chan string, tailCount)
		for range tailCount {
			go func() { results <- awaitEvents() }()
		}
		synctest.Wait()
		appendLocally(t, leader, "shared")
		for range tailCount {
			require.Contains(t, <-results, `"shared"`)
		}
		require.Equal(t, 1, cluster.callCount)
	})
}

func TestForwardedWaitsAreBounded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		leader, awaitEvents := startBubbleServers(t, newFakeCluster(t))
		leader.forwardedWaitCount.Store(maxForwardedWaitCount)
		require.Equal(t, ": overloaded\n\n", awaitEvents())
		appendLocally(t, leader, "existing")
		require.Contains(t, awaitEvents(), `"existing"`)
		require.EqualValues(t, maxForwardedWaitCount, leader.forwardedWaitCount.Load())
	})
}

func TestUnansweredForwardedAppendsAreBounded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := newFakeCluster(t)
		cluster.unreachableNode = 2
		server, _ := startBubbleServers(t, cluster)
		data, errs := make(batch.Batch, batch.MaxBytes), make(chan error, 5)
		for _, group := range []ids.Group{2, 2, 3, 4, 5} {
			go func() {
				errs <- server.runRemotely(&groupRequest{group: group, batch: data, timeout: defaultTimeout}, 2, defaultTimeout, false).err
			}()
			synctest.Wait()
		}
		for _, expected := range []error{node.ErrOverloaded, node.ErrOverloaded, node.ErrOutcomeUnknown, node.ErrOutcomeUnknown, node.ErrOutcomeUnknown} {
			require.ErrorIs(t, <-errs, expected)
		}
		require.Empty(t, server.groupWindows.windows)
		require.Empty(t, server.nodeWindows.windows)
	})
}

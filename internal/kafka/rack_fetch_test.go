package kafka

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"pacelog/internal/ids"
	"pacelog/internal/node"
)

// readInterceptor lets a test see and change each read before it completes.
type readInterceptor struct {
	*fakeNode
	intercept func(*node.ReadRequest)
}

func (n readInterceptor) Read(request *node.ReadRequest) {
	done := request.Done
	request.Done = func() {
		n.intercept(request)
		done()
	}
	n.fakeNode.Read(request)
}

func startHarnessWithReads(t *testing.T, intercept func(*node.ReadRequest)) *harness {
	return startHarness(t, func(n *fakeNode, config *Config) { config.Node = readInterceptor{n, intercept} })
}

func TestRefusingFollowerNamesTheLeaderAsPreferredReplica(t *testing.T) {
	h := startHarness(t)
	h.node.electLeader(2)
	c, request := h.connect(), h.newFetch(11, 0, 0)
	c.nameSoftware()
	requireCode(t, kerr.NotLeaderForPartition, c.fetch(request).ErrorCode)
	request.Rack = "rack-1"
	result := c.fetch(request)
	requireCode(t, nil, result.ErrorCode)
	require.EqualValues(t, 2, result.PreferredReadReplica)
}

func TestLeaderPrefersNoLaggingFollower(t *testing.T) {
	h := startHarnessWithReads(t, func(request *node.ReadRequest) {
		request.Groups[0].LaggingNodes = []ids.Node{2}
	})
	c, request := h.connect(), h.newFetch(11, 0, 0)
	c.nameSoftware()
	c.produce(newProduce(11, testTopic, 0, buildBatch(10)))
	request.Rack = "rack-2"
	result := c.fetch(request)
	require.EqualValues(t, ids.NoNode, result.PreferredReadReplica)
	require.NotEmpty(t, result.RecordBatches)
}

func (c *client) nameSoftware() {
	exchange[*kmsg.ApiVersionsResponse](c, &kmsg.ApiVersionsRequest{Version: 3, ClientSoftwareName: "kafka-python", ClientSoftwareVersion: "3"})
}

func TestLeaderDoesNotSendKafkaJSToAFollower(t *testing.T) {
	h := startHarness(t)
	h.connect().produce(newProduce(11, testTopic, 0, buildBatch(10)))
	request := h.newFetch(11, 0, 0)
	request.Rack = "rack-2"
	seed, other := h.connect(), h.connect()
	exchange[*kmsg.ApiVersionsResponse](seed, &kmsg.ApiVersionsRequest{Version: 2})
	for _, c := range []*client{seed, other} {
		result := c.fetch(request)
		require.EqualValues(t, ids.NoNode, result.PreferredReadReplica)
		require.NotEmpty(t, result.RecordBatches)
	}
}

func TestFollowerNamesNoPreferredReplicaToKafkaJS(t *testing.T) {
	h := startHarness(t)
	h.node.electLeader(2)
	request := h.newFetch(11, 0, 0)
	request.Rack = "rack-1"
	seed, other := h.connect(), h.connect()
	exchange[*kmsg.ApiVersionsResponse](seed, &kmsg.ApiVersionsRequest{Version: 2})
	for _, c := range []*client{seed, other} {
		result := c.fetch(request)
		requireCode(t, kerr.NotLeaderForPartition, result.ErrorCode)
		require.EqualValues(t, ids.NoNode, result.PreferredReadReplica)
	}
}

func TestLeaderServesAClientThatIgnoresItsPreferredReplica(t *testing.T) {
	h := startHarness(t)
	c, request := h.connect(), h.newFetch(11, 0, 0)
	c.nameSoftware()
	c.produce(newProduce(11, testTopic, 0, buildBatch(10)))
	request.Rack = "rack-2"
	for range 2 {
		require.EqualValues(t, 2, c.fetch(request).PreferredReadReplica)
		require.NotEmpty(t, c.fetch(request).RecordBatches)
	}
}

func TestLibrdkafkaGetsTheAddressOfItsPreferredReplica(t *testing.T) {
	h := startHarness(t)
	c, request := h.connect(), h.newFetch(16, 0, 0)
	exchange[*kmsg.ApiVersionsResponse](c, &kmsg.ApiVersionsRequest{Version: 3, ClientSoftwareName: "librdkafka", ClientSoftwareVersion: "2"})
	request.Rack = "rack-2"
	response := exchange[*kmsg.FetchResponse](c, request)
	result := response.Topics[0].Partitions[0]
	require.EqualValues(t, 2, result.PreferredReadReplica)
	require.EqualValues(t, 1, result.CurrentLeader.LeaderID)
	require.True(t, slices.ContainsFunc(response.Brokers, func(b kmsg.FetchResponseBroker) bool { return b.NodeID == 2 && b.Port == 22 }))
}

func TestBatchWithoutRecordsNeverPrecedesTheClientsDeadline(t *testing.T) {
	waits := make(chan time.Duration, 1)
	h := startHarnessWithReads(t, func(request *node.ReadRequest) {
		request.Groups[0].NextOffset++
		waits <- request.MaxWait + request.CompactedEndExtension
	})
	c, request := h.connect(), h.newFetch(10, 0, 0)
	for clientWait, expectsBatch := range map[time.Duration]bool{time.Second: true, 45 * time.Second: true, time.Hour: false} {
		request.MaxWaitMillis = int32(clientWait.Milliseconds())
		require.Equal(t, expectsBatch, len(c.fetch(request).RecordBatches) > 0)
		require.Equal(t, expectsBatch, <-waits >= clientWait)
	}
}

package kafka

import (
	"encoding/binary"
	"io"
	"net"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"pacelog/internal/kafka/kafkatest"
	"pacelog/internal/node"
)

func addSize(body []byte) []byte {
	return append(binary.BigEndian.AppendUint32(nil, uint32(len(body))), body...)
}

func (h *harness) requireRequestBudgetsFree() {
	// Connections are accepted in order, so none is left in the listener's backlog once the server has closed this one.
	last := h.connect()
	require.NoError(h.t, last.Conn.(*net.TCPConn).CloseWrite())
	last.requireClosed()
	require.Eventually(h.t, func() bool { return len(h.server.listConnections()) == 0 }, testTimeout, pollInterval)
	budgets := h.server.config.Memory
	require.Zero(h.t, budgets.Appends.GetUsage().UsedBytes)
	require.Zero(h.t, budgets.Requests.GetUsage().UsedBytes)
	require.Zero(h.t, budgets.Responses.GetUsage().UsedBytes)
}

func TestMalformedRequestClosesItsConnectionAndWritesNothing(t *testing.T) {
	h := startHarness(t)
	twoBatches := newProduce(11, testTopic, 0, buildBatch(10))
	twoBatches.Topics = append(twoBatches.Topics, newProduce(11, testTopic, 0, buildBatch(50_000)).Topics...)
	body := kafkatest.EncodeRequest(twoBatches, 0)[4:]
	metadata := kafkatest.EncodeRequest(newMetadata(12, testTopic), 0)[4:]
	for name, input := range map[string][]byte{
		"HTTP":                []byte("GET / HTTP/1.1\r\n\r\n"),
		"negative size":       {0xff, 0xff, 0xff, 0xff},
		"empty":               addSize(nil),
		"unknown API":         addSize([]byte{0x7f, 0, 0, 0, 0, 0, 0, 0, 0, 0}),
		"unsupported API":     kafkatest.EncodeRequest(kmsg.NewPtrAllocateProducerIDsRequest(), 0),
		"unsupported version": kafkatest.EncodeRequest(newProduce(14, testTopic, 0, buildBatch(10)), 0),
		"oversized for API":   kafkatest.EncodeRequest(&kmsg.HeartbeatRequest{Group: string(make([]byte, 20_000))}, 0),
		"truncated Produce":   addSize(body[:len(body)-20]),
		"trailing bytes":      addSize(append(body, 1)),
		"truncated Metadata":  addSize(metadata[:len(metadata)-6]),
	} {
		t.Log(name)
		c := h.connect()
		_, err := c.Write(input)
		require.NoError(t, err)
		c.requireClosed()
		c.Close()
	}
	c := h.connect()
	_, err := c.Write(addSize(body)[:30_000])
	require.NoError(t, err)
	c.Close()
	h.requireRequestBudgetsFree()
	require.Zero(t, h.node.countBatches(h.getGroup(0)))
}

func TestNewerAPIVersionsGetsTheSupportedRange(t *testing.T) {
	c := startHarness(t).connect()
	frame := kafkatest.EncodeRequest(&kmsg.ApiVersionsRequest{Version: 4}, 0)
	frame[7] = 99
	_, err := c.Write(frame)
	require.NoError(t, err)
	response := receive[*kmsg.ApiVersionsResponse](c, &kmsg.ApiVersionsRequest{})
	requireCode(t, kerr.UnsupportedVersion, response.ErrorCode)
	require.Equal(t, []kmsg.ApiVersionsResponseApiKey{{ApiKey: 18, MaxVersion: 5}}, response.ApiKeys)
}

func listEmptyRequests() []kmsg.Request {
	var requests []kmsg.Request
	for key, description := range listAPIs() {
		for version := description.minVersion; version <= description.maxVersion; version++ {
			request := kmsg.RequestForKey(key)
			request.SetVersion(version)
			if produce, isProduce := request.(*kmsg.ProduceRequest); isProduce {
				produce.Acks = -1
			}
			requests = append(requests, request)
		}
	}
	return requests
}

func TestEveryAdvertisedVersionIsAnswered(t *testing.T) {
	h := startHarness(t)
	for _, request := range listEmptyRequests() {
		c := h.connect()
		exchange[kmsg.Response](c, request)
		c.Close()
	}
	h.requireRequestBudgetsFree()
}

func TestConnectionLimit(t *testing.T) {
	h := startHarness(t, func(_ *fakeNode, config *Config) { config.Limits.MaxConnections = 1 })
	first := h.connect()
	exchange[*kmsg.MetadataResponse](first, newMetadata(12))
	h.requireConnectionReset()
	exchange[*kmsg.MetadataResponse](first, newMetadata(12))
}

func TestIdleAndStalledConnectionsAreClosed(t *testing.T) {
	h := startHarness(t, func(_ *fakeNode, config *Config) { config.Limits.IdleTimeout = 200 * time.Millisecond })
	idle, stalled := h.connect(), h.connect()
	_, err := stalled.Write(kafkatest.EncodeRequest(newProduce(11, testTopic, 0, buildBatch(100_000)), 0)[:50_000])
	require.NoError(t, err)
	idle.requireClosed()
	stalled.requireClosed()
	h.requireRequestBudgetsFree()
}

func TestIsolatedNodeClosesConnections(t *testing.T) {
	h := startHarness(t)
	c := h.connect()
	exchange[*kmsg.MetadataResponse](c, newMetadata(12))
	h.node.changeTopology(func() { h.node.isIsolated.Store(true) })
	c.requireClosed()
	h.requireConnectionReset()
}

// requireConnectionReset accepts a reset that arrives before the dial has returned.
func (h *harness) requireConnectionReset() {
	conn, err := net.Dial("tcp", h.address)
	if err == nil {
		defer conn.Close()
		_, err = conn.Read(make([]byte, 1))
	}
	require.ErrorIs(h.t, err, syscall.ECONNRESET)
}

func TestCloseDeliversOutstandingResponses(t *testing.T) {
	h := startHarness(t)
	c, held := h.connect(), h.node.holdAppends()
	request := newProduce(11, testTopic, 0, buildBatch(10))
	c.send(request)
	pending := <-held
	go h.server.Close()
	<-h.server.ctx.Done()
	h.node.electLeader(2)
	pending.Done(node.AppendResult{Err: node.ErrNotLeader})
	require.EqualValues(t, 2, receive[*kmsg.ProduceResponse](c, request).Topics[0].Partitions[0].CurrentLeader.LeaderID)
	c.requireClosed()
}

// FuzzRequest requires that any frame is followed by an orderly close, without a panic.
func FuzzRequest(f *testing.F) {
	for _, request := range append(listEmptyRequests(), newProduce(11, testTopic, 0, buildBatch(10)), newProduce(3, testTopic, 0, buildBatch(10))) {
		f.Add(kafkatest.EncodeRequest(request, 0)[4:])
	}
	h := startHarness(f)
	f.Fuzz(func(t *testing.T, body []byte) {
		conn, err := net.Dial("tcp", h.address)
		require.NoError(t, err)
		c := newClient(t, conn)
		_, err = c.Write(addSize(body))
		require.NoError(t, err)
		require.NoError(t, conn.(*net.TCPConn).CloseWrite())
		_, err = io.Copy(io.Discard, conn)
		require.NoError(t, err)
	})
}

package kafka

import (
	"bytes"
	"log/slog"
	"net"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"
	"go.uber.org/goleak"

	"pacelog/internal/batch"
	"pacelog/internal/controller"
	"pacelog/internal/ids"
	"pacelog/internal/kafka/kafkatest"
	"pacelog/internal/loop"
	"pacelog/internal/memory"
)

const (
	testTimeout  = time.Minute
	pollInterval = 5 * time.Millisecond
	testTopic    = "events"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

// harness is a server on a fakeNode that has testTopic, with 3 partitions.
type harness struct {
	t       testing.TB
	node    *fakeNode
	server  *Server
	address string
}

func startHarness(t testing.TB, configure ...func(*fakeNode, *Config)) *harness {
	h := &harness{t: t, node: newFakeNode()}
	h.createTopic(testTopic, 3, nil)
	eventLoop, err := loop.NewRealtime()
	require.NoError(t, err)
	t.Cleanup(eventLoop.Close)
	config := Config{Node: h.node, Loop: eventLoop, Memory: memory.NewClientBudgets(512 << 20), Logger: slog.New(slog.DiscardHandler)}
	for _, apply := range configure {
		apply(h.node, &config)
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	h.server, h.address = NewServer(config), listener.Addr().String()
	served := make(chan error)
	go func() { served <- h.server.Serve(listener) }()
	t.Cleanup(func() {
		h.server.Close()
		require.NoError(t, <-served)
	})
	return h
}

func (h *harness) execute(command controller.Command) {
	h.t.Helper()
	h.node.Execute(command, testTimeout, func(err error) { require.NoError(h.t, err) })
}

func (h *harness) createTopic(name string, partitionCount int, config map[string]string) {
	h.execute(controller.Command{CreateTopic: &controller.CreateTopic{Name: name, GroupCount: partitionCount, ReplicaCount: 3, Config: config}})
}

func (h *harness) getGroup(partition int) ids.Group {
	return h.node.GetCatalog().Topics[testTopic].Groups[partition]
}

// client sends kmsg's encodings and decodes with kmsg, which checks the server's own codecs.
type client struct {
	*kafkatest.Client
	t testing.TB
}

func (h *harness) connect() *client {
	conn, err := net.Dial("tcp", h.address)
	require.NoError(h.t, err)
	return newClient(h.t, conn)
}

func newClient(t testing.TB, conn net.Conn) *client {
	require.NoError(t, conn.SetDeadline(time.Now().Add(testTimeout)))
	t.Cleanup(func() { conn.Close() })
	return &client{Client: kafkatest.NewClient(conn), t: t}
}

func (c *client) send(request kmsg.Request) {
	c.t.Helper()
	require.NoError(c.t, c.SendRequests(request))
}

// receive requires the next response to be in order, and to be the canonical encoding of its content.
func receive[Response kmsg.Response](c *client, request kmsg.Request) Response {
	c.t.Helper()
	body, err := c.ReceiveBody(request)
	require.NoError(c.t, err)
	response := request.ResponseKind()
	require.NoError(c.t, response.ReadFrom(body))
	require.True(c.t, bytes.Equal(body, response.AppendTo(nil)), "%T version %d is not canonical", response, request.GetVersion())
	return response.(Response)
}

func exchange[Response kmsg.Response](c *client, request kmsg.Request) Response {
	c.t.Helper()
	c.send(request)
	return receive[Response](c, request)
}

func (c *client) requireClosed() {
	c.t.Helper()
	frame, err := c.ReadFrame()
	require.Error(c.t, err, "received %x", frame)
	require.NotErrorIs(c.t, err, os.ErrDeadlineExceeded)
}

func requireCode(t testing.TB, expected error, code int16) {
	t.Helper()
	require.Equal(t, expected, kerr.ErrorForCode(code))
}

func buildBatch(valueBytes int) []byte {
	return batch.Build([]batch.Record{{Timestamp: 1, Value: bytes.Repeat([]byte{'v'}, valueBytes)}})
}

func newProduce(version int16, topic string, partition int32, records []byte) *kmsg.ProduceRequest {
	return &kmsg.ProduceRequest{Version: version, Acks: -1, TimeoutMillis: 1000, Topics: []kmsg.ProduceRequestTopic{
		{Topic: topic, Partitions: []kmsg.ProduceRequestTopicPartition{{Partition: partition, Records: records}}},
	}}
}

func (c *client) produce(request *kmsg.ProduceRequest) kmsg.ProduceResponseTopicPartition {
	c.t.Helper()
	return exchange[*kmsg.ProduceResponse](c, request).Topics[0].Partitions[0]
}

func (h *harness) newFetch(version int16, partition int32, offset int64) *kmsg.FetchRequest {
	request, requested := kmsg.NewPtrFetchRequest(), kmsg.NewFetchRequestTopicPartition()
	requested.Partition, requested.FetchOffset, requested.PartitionMaxBytes = partition, offset, 1<<20
	request.Version, request.Topics = version, []kmsg.FetchRequestTopic{
		{Topic: testTopic, TopicID: h.node.GetCatalog().Topics[testTopic].ID, Partitions: []kmsg.FetchRequestTopicPartition{requested}},
	}
	return request
}

func (c *client) fetch(request *kmsg.FetchRequest) kmsg.FetchResponseTopicPartition {
	c.t.Helper()
	return exchange[*kmsg.FetchResponse](c, request).Topics[0].Partitions[0]
}

func newMetadata(version int16, topics ...string) *kmsg.MetadataRequest {
	request := &kmsg.MetadataRequest{Version: version}
	for _, topic := range topics {
		request.Topics = append(request.Topics, kmsg.MetadataRequestTopic{Topic: &topic})
	}
	return request
}

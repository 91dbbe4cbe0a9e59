// Package memory checks that clients cannot push a node's resident memory past --memory-limit. As root with
// PACELOG_TEST_KERNEL=1, each node also runs in a cgroup with that limit.
package memory

import (
	"bytes"
	"compress/gzip"
	"context"
	"fmt"
	"io"
	"maps"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"pacelog/internal/api"
	"pacelog/internal/batch"
	"pacelog/internal/kafka/kafkatest"
	"pacelog/internal/localcluster"
	"pacelog/internal/memory"
	"pacelog/test/testcluster"
)

const (
	topic = "events"
	// loadDuration only sets how much load a scenario offers. No assertion depends on it.
	loadDuration = 4 * time.Second
)

// scenario is one node under the load of many clients.
type scenario struct {
	*localcluster.Node
	t       *testing.T
	cluster *testcluster.Cluster
	clients sync.WaitGroup
	sockets []net.Conn
	cgroup  string // its directory, or empty
}

func (s *scenario) joinCgroup() {
	if s.cgroup != "" {
		writeNumber(s.t, filepath.Join(s.cgroup, "cgroup.procs"), s.GetProcessID())
	}
}

// startClients opens connections that each run use until the scenario closes them.
func (s *scenario) startClients(address string, clientCount int, use func(net.Conn)) {
	for range clientCount {
		socket, err := net.Dial("tcp", address)
		require.NoError(s.t, err)
		require.NoError(s.t, socket.(*net.TCPConn).SetReadBuffer(4096)) // or the kernel would take whole responses
		s.sockets = append(s.sockets, socket)
		s.clients.Go(func() { use(socket) })
	}
}

// sendOnce returns a client that sends data and reads nothing. Clients ignore errors, because the node may reset them.
func sendOnce(data []byte) func(net.Conn) {
	return func(socket net.Conn) { _, _ = socket.Write(data) }
}

func (s *scenario) sendRepeatedly(data []byte) func(net.Conn) {
	return func(socket net.Conn) {
		s.clients.Go(func() { _, _ = io.Copy(io.Discard, socket) })
		for err := error(nil); err == nil; {
			_, err = socket.Write(data)
		}
	}
}

func (s *scenario) produceValues(value []byte, recordCount int, codec kgo.CompressionCodec) (lastOffset int64) {
	ctx, cancel := context.WithTimeout(s.t.Context(), testcluster.Timeout)
	defer cancel()
	client := s.cluster.NewKafkaClient(kgo.ProducerBatchMaxBytes(batch.MaxDecompressedBytes), kgo.ProducerBatchCompression(codec))
	for range recordCount {
		record := &kgo.Record{Topic: topic, Value: value}
		require.NoError(s.t, client.ProduceSync(ctx, record).FirstErr())
		lastOffset = record.Offset
	}
	return lastOffset
}

func (s *scenario) waitUntilReservationsAreReleased() {
	s.cluster.WaitUntil("all client memory is released", func(ctx context.Context) error {
		request, err := http.NewRequestWithContext(ctx, http.MethodGet, s.cluster.GetURL(s.ID)+"/metrics", nil)
		require.NoError(s.t, err)
		response, err := s.cluster.HTTPClient.Do(request)
		require.True(s.t, s.IsRunning(), "the node has exited")
		if err != nil {
			return err
		}
		defer response.Body.Close()
		metrics, err := io.ReadAll(response.Body)
		for _, budget := range []string{"appends", "requests", "responses"} {
			if !bytes.Contains(metrics, fmt.Appendf(nil, "pacelog_client_memory_bytes{budget=%q} 0\n", budget)) {
				return fmt.Errorf("budget %s is in use", budget)
			}
		}
		return err
	})
}

func encodeRequest(request kmsg.Request) []byte {
	return kafkatest.EncodeRequest(request, 0)
}

func encodeProduce(records []byte) []byte {
	return encodeRequest(&kmsg.ProduceRequest{Version: 9, Acks: -1, TimeoutMillis: 10_000, Topics: []kmsg.ProduceRequestTopic{
		{Topic: topic, Partitions: []kmsg.ProduceRequestTopicPartition{{Records: records}}},
	}})
}

func encodeFetch(offset int64, maxBytes int32, partitionCount int) []byte {
	partitions := make([]kmsg.FetchRequestTopicPartition, partitionCount)
	for index := range partitions {
		partitions[index] = kmsg.FetchRequestTopicPartition{Partition: int32(index), CurrentLeaderEpoch: -1, FetchOffset: offset, PartitionMaxBytes: maxBytes}
	}
	return encodeRequest(&kmsg.FetchRequest{
		Version: 11, ReplicaID: -1, MinBytes: 1, MaxBytes: maxBytes, Topics: []kmsg.FetchRequestTopic{{Topic: topic, Partitions: partitions}},
	})
}

func encodePost(route, encoding string, body []byte) []byte {
	const format = "POST /v1/topics/%s/%s HTTP/1.1\r\nHost: localhost\r\nContent-Encoding: %s\r\nContent-Length: %d\r\n\r\n%s"
	return fmt.Appendf(nil, format, topic, route, encoding, len(body), body)
}

func encodeGet(route string) []byte {
	return fmt.Appendf(nil, "GET /v1/topics/%s/partitions/0/%s HTTP/1.1\r\nHost: localhost\r\n\r\n", topic, route)
}

const stalledConsumerLoad = "consumers of large batches that read nothing"

var loads = map[string]func(*scenario){
	"batches that expand in every codec": func(s *scenario) {
		for codec := uint16(1); codec < batch.CodecCount; codec++ {
			for _, valueBytes := range []int{1_000_000, 30_000_000, 40_000_000} {
				compressed, err := batch.Build([]batch.Record{{Value: make([]byte, valueBytes)}}).Compress(codec)
				require.NoError(s.t, err)
				s.startClients(s.KafkaAddress, 16, sendOnce(encodeProduce(compressed)))
			}
		}
	},
	"uploads that stall before their last byte": func(s *scenario) {
		value := make([]byte, 4_000_000)
		produce, post := encodeProduce(batch.Build([]batch.Record{{Value: value}})), encodePost("records", "identity", value)
		s.startClients(s.KafkaAddress, 150, sendOnce(produce[:len(produce)-1]))
		s.startClients(s.HTTPAddress, 150, sendOnce(post[:len(post)-1]))
	},
	"thousands of incomplete uploads": func(s *scenario) {
		produce := encodeProduce(batch.Build([]batch.Record{{Value: make([]byte, 1_000_000)}}))
		s.startClients(s.KafkaAddress, 3000, sendOnce(produce[:70_000]))
	},
	stalledConsumerLoad: func(s *scenario) {
		s.produceValues(make([]byte, batch.MaxBytes-1000), 20, kgo.NoCompression()) // small on disk, so read fast
		// Responses share batches that are in memory, but each has its own copy of those from segments.
		s.cluster.Terminate(s.ID)
		s.cluster.Restart(s.ID)
		s.cluster.WaitUntilHealthy()
		s.joinCgroup()
		for offset := range int64(20) {
			s.startClients(s.KafkaAddress, 10, sendOnce(bytes.Repeat(encodeFetch(offset, 100_000, 1), 4)))
			s.startClients(s.KafkaAddress, 10, sendOnce(bytes.Repeat(encodeFetch(offset, 50<<20, 1), 4)))
			s.startClients(s.HTTPAddress, 10, sendOnce(encodeGet(fmt.Sprint("records?wait_ms=1&offset=", offset))))
		}
	},
	"HTTP readers of a record that expands": func(s *scenario) {
		offset := s.produceValues(make([]byte, 30_000_000), 1, kgo.ZstdCompression())
		s.startClients(s.HTTPAddress, 30, sendOnce(encodeGet(fmt.Sprint("records?offset=", offset))))
		s.startClients(s.HTTPAddress, 30, sendOnce(encodeGet(fmt.Sprint("tail?offset=", offset))))
	},
	"HTTP bodies that expand": func(s *scenario) {
		manyRecords := `{"records":[` + strings.Repeat(`{"value":""},`, 49_999) + `{"value":""}]}`
		for _, body := range []string{manyRecords, `{"records":[{"value":"` + strings.Repeat("v", 8_000_000) + `"}]}`} {
			var compressed bytes.Buffer
			writer := gzip.NewWriter(&compressed)
			_, err := io.WriteString(writer, body)
			require.NoError(s.t, err)
			require.NoError(s.t, writer.Close())
			s.startClients(s.HTTPAddress, 100, sendOnce(encodePost("batches", "gzip", compressed.Bytes())))
		}
		s.startClients(s.HTTPAddress, 100, sendOnce(encodePost("batches", "identity", []byte(manyRecords))))
	},
	"requests that expand when decoded": func(s *scenario) {
		s.startClients(s.KafkaAddress, 10, sendOnce(encodeFetch(0, 1, 140_000)))
		metadata := &kmsg.MetadataRequest{Version: 9, Topics: make([]kmsg.MetadataRequestTopic, 5000)}
		for index := range metadata.Topics {
			metadata.Topics[index].Topic = new("x")
		}
		s.startClients(s.KafkaAddress, 200, sendOnce(encodeRequest(metadata)))
	},
	"producers of large batches at full speed": func(s *scenario) {
		s.startClients(s.KafkaAddress, 100, s.sendRepeatedly(encodeProduce(batch.Build([]batch.Record{{Value: make([]byte, 1_000_000)}}))))
	},
}

func TestClientsStayWithinTheMemoryLimit(t *testing.T) {
	if testing.Short() {
		t.Skip("offers gigabytes of requests")
	}
	scenarios := maps.Clone(loads)
	scenarios["all at once"] = func(s *scenario) {
		loads[stalledConsumerLoad](s) // first, because it restarts the node
		for _, name := range slices.Sorted(maps.Keys(loads)) {
			if name != stalledConsumerLoad {
				loads[name](s)
			}
		}
	}
	for name, startLoad := range scenarios {
		t.Run(name, func(t *testing.T) {
			var cgroup string
			if os.Getenv("PACELOG_TEST_KERNEL") != "" {
				cgroup = createCgroup(t, memory.BaseLimitBytes)
			}
			cluster := testcluster.Start(t, testcluster.Options{NodeCount: 1, Arguments: []string{"--memory-limit=512MiB"}})
			s := &scenario{Node: cluster.GetNode(1), t: t, cluster: cluster, cgroup: cgroup}
			s.joinCgroup()
			cluster.CreateTopic(api.CreateTopicRequest{Name: topic, GroupCount: 1, ReplicaCount: 1})

			startLoad(s)
			time.Sleep(loadDuration)
			for _, socket := range s.sockets {
				_ = socket.(*net.TCPConn).SetLinger(0) // The node may have reset it first.
				socket.Close()
			}
			s.clients.Wait()
			s.waitUntilReservationsAreReleased()
			s.produceValues(make([]byte, 1_000_000), 1, kgo.NoCompression())

			peakBytes := getPeakResidentBytes(t, s.GetProcessID())
			t.Logf("peak RSS is %d MiB", peakBytes>>20)
			require.LessOrEqual(t, peakBytes, memory.BaseLimitBytes)
		})
	}
}

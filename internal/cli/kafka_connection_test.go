package cli

import (
	"bufio"
	"context"
	"encoding/binary"
	"io"
	"net"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kbin"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"
	"github.com/twmb/franz-go/pkg/kversion"

	"pacelog/internal/expectedtest"
)

const packetBytes = 1024

// fakeBroker serves the groups 0 and 1 of the topic events, over a link that takes packetDuration per packet.
type fakeBroker struct {
	packetDuration     time.Duration
	electionTime       time.Time // group 1 has no leader before it
	transfers          transferMonitor
	compressor         slowLinkCompressor
	port               int32         // advertised; 0 if newClient connects through a pipe
	connectionLifetime time.Duration // 0 without a limit

	mutex        sync.Mutex
	refusalCount int // of the batches still to refuse
	logEnds      [2]int64
	batches      map[[2]int64][]byte // by group and first offset
	fetchLimits  [][2]int32          // of each fetch: in total and per group
}

func (b *fakeBroker) newClient(t *testing.T) *kgo.Client {
	client, err := kgo.NewClient(kgo.MaxVersions(kversion.V0_11_0()), kgo.DisableIdempotentWrite(), kgo.DefaultProduceTopic("events"),
		kgo.ProducerBatchCompression(kgo.NoCompression()), kgo.MetadataMinAge(retryInterval),
		kgo.RecordPartitioner(kgo.BasicConsistentPartitioner(func(string) func(*kgo.Record, int) int {
			return func(record *kgo.Record, _ int) int { return int(record.Value[0] - '0') }
		})),
		kgo.Dialer(func(context.Context, string, string) (net.Conn, error) {
			socket, accepted := net.Pipe()
			go b.serveConnection(accepted)
			return newKafkaConnection(socket, &b.transfers), nil
		}))
	require.NoError(t, err)
	t.Cleanup(func() {
		client.Close()
		time.Sleep(time.Minute) // lets the client's goroutines end
	})
	return client
}

func (b *fakeBroker) serveConnection(socket net.Conn) {
	defer socket.Close()
	if b.connectionLifetime > 0 {
		_ = socket.SetDeadline(time.Now().Add(b.connectionLifetime)) // fails only on a closed socket
	}
	for size := int32(0); binary.Read(socket, binary.BigEndian, &size) == nil; {
		reader := kbin.Reader{Src: make([]byte, size)}
		for packet := range slices.Chunk(reader.Src, packetBytes) {
			time.Sleep(b.packetDuration)
			if _, err := io.ReadFull(socket, packet); err != nil {
				return
			}
		}
		request := kmsg.RequestForKey(reader.Int16())
		request.SetVersion(reader.Int16())
		correlationID, _ := reader.Int32(), reader.NullableString()
		if request.IsFlexible() {
			kmsg.SkipTags(&reader)
		}
		if request.ReadFrom(reader.Src) != nil {
			return
		}
		frame := kbin.AppendBytes(nil, b.answerRequest(request).AppendTo(kbin.AppendInt32(nil, correlationID)))
		for packet := range slices.Chunk(frame, packetBytes) {
			time.Sleep(b.packetDuration)
			if _, err := socket.Write(packet); err != nil {
				return
			}
		}
	}
}

func (b *fakeBroker) answerRequest(request kmsg.Request) kmsg.Response {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	response := request.ResponseKind()
	switch response := response.(type) {
	case *kmsg.ApiVersionsResponse:
		response.ApiKeys = []kmsg.ApiVersionsResponseApiKey{
			{ApiKey: kmsg.Produce.Int16(), MaxVersion: 3}, {ApiKey: kmsg.Fetch.Int16(), MaxVersion: 4}, {ApiKey: kmsg.Metadata.Int16(), MaxVersion: 1},
			{ApiKey: kmsg.SASLHandshake.Int16(), MaxVersion: 1}, {ApiKey: kmsg.SASLAuthenticate.Int16()},
		}
	case *kmsg.MetadataResponse:
		partitions := []kmsg.MetadataResponseTopicPartition{{}, {Partition: 1}}
		if time.Now().Before(b.electionTime) {
			partitions[1].Leader, partitions[1].ErrorCode = -1, kerr.LeaderNotAvailable.Code
		}
		response.Brokers = []kmsg.MetadataResponseBroker{{Host: "127.0.0.1", Port: b.port}}
		response.Topics = []kmsg.MetadataResponseTopic{{Topic: new("events"), Partitions: partitions}}
	case *kmsg.ProduceResponse:
		response.Topics = []kmsg.ProduceResponseTopic{{Topic: "events"}}
		for _, partition := range request.(*kmsg.ProduceRequest).Topics[0].Partitions {
			response.Topics[0].Partitions = append(response.Topics[0].Partitions, b.appendBatch(partition.Partition, partition.Records))
		}
	case *kmsg.FetchResponse:
		partition := request.(*kmsg.FetchRequest).Topics[0].Partitions[0]
		b.fetchLimits = append(b.fetchLimits, [2]int32{request.(*kmsg.FetchRequest).MaxBytes, partition.PartitionMaxBytes})
		response.Topics = []kmsg.FetchResponseTopic{{Topic: "events", Partitions: []kmsg.FetchResponseTopicPartition{{
			Partition: partition.Partition, HighWatermark: b.logEnds[partition.Partition],
			RecordBatches: b.batches[[2]int64{int64(partition.Partition), partition.FetchOffset}],
		}}}}
	}
	return response
}

func (b *fakeBroker) appendBatch(group int32, data []byte) kmsg.ProduceResponseTopicPartition {
	result := kmsg.ProduceResponseTopicPartition{Partition: group, BaseOffset: b.logEnds[group]}
	var batch kmsg.RecordBatch
	if b.refusalCount > 0 || group == 1 && time.Now().Before(b.electionTime) || batch.ReadFrom(data) != nil {
		b.refusalCount--
		result.ErrorCode = kerr.NotLeaderForPartition.Code
		return result
	}
	if b.batches == nil {
		b.batches = map[[2]int64][]byte{}
	}
	batch.FirstOffset = result.BaseOffset
	b.batches[[2]int64{int64(group), batch.FirstOffset}] = batch.AppendTo(nil)
	b.logEnds[group] += int64(batch.NumRecords)
	return result
}

func (b *fakeBroker) runProducer(t *testing.T, input io.Reader, timeout time.Duration) (produceResult, error) {
	p := &producer{
		client: b.newClient(t), topic: &topicInfo{maxBatchBytes: defaultMaxBatchBytes}, options: produceOptions{format: newChoice("lines")},
		failed: make(chan struct{}), pendingLines: map[int]int64{}, requests: &produceRequestCounter{}, transfers: &b.transfers,
		compressor: &b.compressor,
	}
	return p.run(t.Context(), input, timeout)
}

// buildLines returns lineCount lines of 1,000 bytes for the group with the given digit.
func buildLines(group string, lineCount int) string {
	return strings.Repeat(strings.Repeat(group, 999)+"\n", lineCount)
}

func TestProduceAndConsumeCrossAVerySlowLink(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		broker := &fakeBroker{packetDuration: 64 * time.Millisecond, refusalCount: 1} // 128 kbit/s
		input := buildLines("0", 2500)
		_, err := broker.runProducer(t, strings.NewReader(input), 30*time.Second)
		require.NoError(t, err)

		var output strings.Builder
		c := &consumer{
			client: broker.newClient(t), poller: broker.newClient(t), transfers: &broker.transfers, topic: &topicInfo{name: "events"},
			timeout: 30 * time.Second, ranges: map[int32]*offsetRange{0: {end: 2500}}, output: bufio.NewWriter(&output),
		}
		require.NoError(t, c.run(t.Context()))
		require.NoError(t, c.output.Flush())
		require.Equal(t, len(input), output.Len())
	})
}

func TestEndlessRetriesOverASlowLinkTimeOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		broker := &fakeBroker{packetDuration: 64 * time.Millisecond, refusalCount: 2 * transferAttemptCount}
		_, err := broker.runProducer(t, strings.NewReader(strings.Repeat("0", 900_000)), 30*time.Second)
		require.ErrorContains(t, err, "no append was acknowledged")
	})
}

func TestUnavailableGroupDoesNotBlockProduceToOthers(t *testing.T) {
	for _, timeout := range []time.Duration{10 * time.Second, 30 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			broker := &fakeBroker{electionTime: time.Now().Add(40 * time.Second)}
			input, writer := io.Pipe()
			defer input.Close()
			go func() {
				_, err := io.WriteString(writer, buildLines("1", 3000))
				for i := 0; i < 60 && err == nil; i++ {
					time.Sleep(time.Second)
					_, err = io.WriteString(writer, buildLines("0", 1))
				}
				writer.CloseWithError(err)
			}()
			result, err := broker.runProducer(t, input, timeout)
			require.NoError(t, err)
			require.Equal(t, 3060, result.RecordCount)
		})
	}
}

func TestStalledTransferTimesOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		socket, peer := net.Pipe()
		go func() {
			for range 10 {
				time.Sleep(5 * time.Second)
				_, _ = io.CopyN(io.Discard, peer, writeChunkBytes) // the write reports a failure
			}
		}()
		conn, startTime := newKafkaConnection(socket, &transferMonitor{}), time.Now()
		require.NoError(t, conn.SetWriteDeadline(startTime.Add(10*time.Second)))
		_, err := conn.Write(make([]byte, 1<<20))
		require.ErrorIs(t, err, os.ErrDeadlineExceeded)
		require.Equal(t, 70*time.Second, time.Since(startTime))
		require.False(t, conn.transfers.hasTimedOut(startTime, 21*time.Second))
		require.True(t, conn.transfers.hasTimedOut(startTime, 19*time.Second))
	})
}

func TestProgressDoesNotUndoACancellation(t *testing.T) {
	var applied time.Time
	deadline := idleDeadline{applyDeadline: func(value time.Time) error { applied = value; return nil }}
	for _, expected := range []time.Time{time.Now(), {}} {
		require.NoError(t, deadline.setDeadline(time.Now().Add(time.Hour)))
		require.NoError(t, deadline.setDeadline(expected))
		deadline.renewDeadline(time.Now())
		require.Equal(t, expected, applied)
	}
}

// Linux accepts writes in steps of up to 64 KiB, which take 20 s when five connections share 128 kbit/s.
func TestWriteOutlastsTheSendBufferOfAVerySlowLink(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		socket, peer := net.Pipe()
		var reader sync.WaitGroup
		defer reader.Wait()
		defer socket.Close()
		reader.Go(func() {
			for range 2 {
				_, _ = io.CopyN(io.Discard, peer, 64<<10) // the write reports a failure
				time.Sleep(20 * time.Second)
			}
		})
		conn, startTime := newKafkaConnection(socket, &transferMonitor{}), time.Now()
		go conn.watchSendProgress(t.Context(), func() sendProgress {
			const bytesPerSecond = 64 << 10 / 20
			return sendProgress{acknowledgedBytes: uint64(min(time.Since(startTime).Seconds(), 20) * bytesPerSecond), hasBacklog: true}
		})
		require.NoError(t, conn.SetWriteDeadline(time.Now().Add(10*time.Second)))
		_, err := conn.Write(make([]byte, 128<<10))
		require.NoError(t, err)

		_, err = conn.Write(make([]byte, 128<<10)) // the peer acknowledges nothing more
		require.ErrorIs(t, err, os.ErrDeadlineExceeded)
		require.Less(t, time.Since(startTime), time.Minute)
	})
}

// A proxy whose checks time out on a saturated link closes each connection after a few seconds.
func TestProduceProgressesBetweenFailedProxyChecks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		broker := &fakeBroker{packetDuration: 64 * time.Millisecond, connectionLifetime: 3 * time.Second}
		_, err := broker.runProducer(t, strings.NewReader(buildLines("0", 2500)), 30*time.Second)
		expectedtest.RequireFailure(t, err, "no append was acknowledged")
	})
}

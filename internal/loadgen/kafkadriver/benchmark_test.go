package kafkadriver

import (
	"bufio"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kmsg"

	"pacelog/internal/loadgen"
)

const topic = "fleet"

// getCannedResponses returns, by key, the answers of a server that stores nothing.
func getCannedResponses(port int32, partitionCount int32) map[int16][]byte {
	versions := &kmsg.ApiVersionsResponse{}
	metadata := &kmsg.MetadataResponse{
		Version: 1, Brokers: []kmsg.MetadataResponseBroker{{Host: "127.0.0.1", Port: port}},
		Topics: []kmsg.MetadataResponseTopic{{Topic: new(topic)}},
	}
	offsets := &kmsg.ListOffsetsResponse{Version: 1, Topics: []kmsg.ListOffsetsResponseTopic{{}}}
	for index := range partitionCount {
		metadata.Topics[0].Partitions = append(metadata.Topics[0].Partitions, kmsg.MetadataResponseTopicPartition{Partition: index})
		offsets.Topics[0].Partitions = append(offsets.Topics[0].Partitions, kmsg.ListOffsetsResponseTopicPartition{Partition: index})
	}
	produce := &kmsg.ProduceResponse{Version: 8, Topics: []kmsg.ProduceResponseTopic{{Topic: topic, Partitions: make([]kmsg.ProduceResponseTopicPartition, 1)}}}
	encoded := map[int16][]byte{}
	for _, response := range []kmsg.Response{metadata, offsets, produce, &kmsg.InitProducerIDResponse{}, versions} {
		versions.ApiKeys = append(versions.ApiKeys, kmsg.ApiVersionsResponseApiKey{ApiKey: response.Key(), MaxVersion: response.GetVersion()})
		encoded[response.Key()] = response.AppendTo(nil)
	}
	return encoded
}

func serveCannedResponses(connection net.Conn, responses map[int16][]byte) {
	defer connection.Close()
	reader := bufio.NewReaderSize(connection, 16<<10)
	var output []byte
	for {
		header := make([]byte, 12)
		if _, err := io.ReadFull(reader, header); err != nil {
			return
		}
		_, _ = reader.Discard(int(binary.BigEndian.Uint32(header)) - 8)
		body := responses[int16(binary.BigEndian.Uint16(header[4:]))]
		output = binary.BigEndian.AppendUint32(slices.Grow(output, 8+len(body)), uint32(4+len(body)))
		if output = append(append(output, header[8:]...), body...); reader.Buffered() == 0 {
			_, _ = connection.Write(output) // the next read fails too
			output = output[:0]
		}
	}
}

func getCPUTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkGenerator runs for three seconds per iteration. Its CPU time includes the server's system calls.
func BenchmarkGenerator(b *testing.B) {
	for _, workload := range []loadgen.Workload{{Rate: 300_000, KeyCount: 40_000, ClientCount: 8}, {Rate: 60_000, KeyCount: 4000, ClientCount: 4000}} {
		b.Run(fmt.Sprintf("%.0f per second on %d connections", workload.Rate, workload.ClientCount), func(b *testing.B) {
			listener, err := net.Listen("tcp", "127.0.0.1:0")
			require.NoError(b, err)
			defer listener.Close()
			responses := getCannedResponses(int32(listener.Addr().(*net.TCPAddr).Port), 200)
			go func() {
				for connection, err := listener.Accept(); err == nil; connection, err = listener.Accept() {
					go serveCannedResponses(connection, responses)
				}
			}()
			for b.Loop() {
				driver, err := Open(b.Context(), Config{Seeds: []string{listener.Addr().String()}, Topic: topic})
				require.NoError(b, err)
				runner, err := loadgen.Start(b.Context(), driver, loadgen.Config{Workloads: []loadgen.Workload{workload}})
				require.NoError(b, err)
				startCPUTime := getCPUTime(b)
				runner.WaitUntil(b.Context(), 3*time.Second)
				result, err := runner.Finish(b.Context())
				require.NoError(b, err)
				total := result.Series[0].GetTotal().Summarize()
				b.ReportMetric(float64((getCPUTime(b)-startCPUTime).Microseconds())/float64(total.AcknowledgedCount), "cpu-µs/append")
				b.ReportMetric(float64(total.AcknowledgedCount)/result.Duration.Seconds(), "appends/s")
				b.ReportMetric(float64(total.P99), "p99-ms")
				driver.Close()
			}
		})
	}
}

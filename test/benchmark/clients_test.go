// Package benchmark measures the client protocols on a local cluster of three processes. It has no tests:
//
//	go test ./test/benchmark -run '^$' -bench . -benchtime 1x -timeout 30m
package benchmark

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"runtime/debug"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/sasl"
	"github.com/twmb/franz-go/pkg/sasl/scram"

	"pacelog/internal/api"
	"pacelog/internal/auth"
	"pacelog/internal/loadgen"
	"pacelog/internal/loadgen/httpdriver"
	"pacelog/internal/loadgen/kafkadriver"
	"pacelog/test/testcluster"
)

const (
	// nodeCoreCount is the GOMAXPROCS of each node.
	nodeCoreCount  = "4"
	appendDuration = 4 * time.Second
	groupCount     = 30
	producerCount  = 2010 // about three servers' share of the fleet
	password       = "benchmark"
)

// The protocols. A Kafka client always talks to the leader; an HTTP client may, or uses any node.
const (
	kafkaProtocol      = "kafka"
	httpProtocol       = "http"
	httpLeaderProtocol = "http-leader"
)

type driver interface {
	loadgen.Driver
	Close()
}

// environment is a cluster, which with TLS also has the user "load" with every right on topics.
type environment struct {
	*testcluster.Cluster
	b       *testing.B
	userTLS *tls.Config
	user    string
	login   sasl.Mechanism
}

func startEnvironment(b *testing.B, useTLS bool) *environment {
	b.Setenv("GOMAXPROCS", nodeCoreCount)
	debug.SetGCPercent(1000) // The clients' own collections would count as the servers' latency.
	e := &environment{Cluster: testcluster.Start(b, testcluster.Options{UseTLS: useTLS}), b: b}
	if useTLS {
		var err error
		e.userTLS, err = auth.LoadClientConfig(e.CertificateDirectory)
		require.NoError(b, err)
		e.user, e.login = "load", scram.Auth{User: "load", Pass: password}.AsSha256Mechanism()
		require.NoError(b, e.GetClient().CreateUser(b.Context(), api.Login{Name: e.user, Password: password}))
		e.MustRun("", "acl", "add", e.user, "admin", "")
	}
	return e
}

func (e *environment) createTopic(name string, groupCount int) {
	e.CreateTopic(api.CreateTopicRequest{Name: name, GroupCount: groupCount, Config: map[string]string{"max.message.bytes": "4000000"}})
}

func (e *environment) openDriver(protocol, topic string) driver {
	var opened driver
	var err error
	if protocol == kafkaProtocol {
		opened, err = kafkadriver.Open(e.b.Context(), kafkadriver.Config{Seeds: e.GetKafkaAddresses(), Topic: topic, TLS: e.userTLS, SASL: e.login})
	} else {
		opened, err = httpdriver.Open(e.b.Context(), httpdriver.Config{
			URLs: []string{e.GetURL(1), e.GetURL(2), e.GetURL(3)}, Topic: topic,
			TLS: e.userTLS, User: e.user, Password: password, PreferLeaders: protocol == httpLeaderProtocol,
		})
	}
	require.NoError(e.b, err)
	e.b.Cleanup(opened.Close)
	return opened
}

// getCPUTime returns the user and system time of all nodes.
func (e *environment) getCPUTime() (total time.Duration) {
	const userTimeField, clockTick = 13, 10 * time.Millisecond
	for _, node := range e.Nodes {
		content, err := os.ReadFile(fmt.Sprintf("/proc/%d/stat", node.GetProcessID()))
		require.NoError(e.b, err)
		for _, field := range strings.Fields(string(content))[userTimeField : userTimeField+2] {
			ticks, err := strconv.Atoi(field)
			require.NoError(e.b, err)
			total += time.Duration(ticks) * clockTick
		}
	}
	return total
}

// BenchmarkClients appends at a fixed rate, one record per request; then measures a tail's delay under that
// load; then replays the topic from the page cache.
func BenchmarkClients(b *testing.B) {
	for _, size := range []struct {
		name     string
		workload loadgen.Workload
	}{
		{"100B", loadgen.Workload{RecordBytes: 100, Rate: 6000, KeyCount: producerCount}},
		{"1KB", loadgen.Workload{RecordBytes: 1000, Rate: 6000, KeyCount: producerCount}},
		{"1MB", loadgen.Workload{RecordBytes: 1_000_000, Rate: 30, KeyCount: groupCount}},
	} {
		size.workload.Skew = new(0.0) // A busy producer would batch its records, and each protocol differently.
		for _, payload := range []loadgen.Payload{loadgen.Telemetry, loadgen.Random} {
			size.workload.Payload = payload
			for _, useTLS := range []bool{false, true} {
				for _, protocol := range []string{kafkaProtocol, httpProtocol, httpLeaderProtocol} {
					b.Run(fmt.Sprintf("size=%s/payload=%s/tls=%t/protocol=%s", size.name, payload, useTLS, protocol), func(b *testing.B) {
						startEnvironment(b, useTLS).measureProtocol(protocol, size.workload)
					})
				}
			}
		}
	}
}

func (e *environment) measureProtocol(protocol string, workload loadgen.Workload) {
	b := e.b
	e.createTopic("load", groupCount)
	e.createTopic("probe", 1)
	load := e.openDriver(protocol, "load")
	runner, err := loadgen.Start(b.Context(), load, loadgen.Config{Workloads: []loadgen.Workload{workload}, Window: time.Second, Verify: true})
	require.NoError(b, err)

	runner.WaitUntil(b.Context(), time.Second)
	cpuTime := e.getCPUTime()
	runner.WaitUntil(b.Context(), time.Second+appendDuration)
	cpuTime = e.getCPUTime() - cpuTime
	tailDelay := e.measureTailDelay(protocol, workload.RecordBytes)
	result, err := runner.Finish(b.Context())
	require.NoError(b, err)
	require.NoError(b, result.Verification.Err())

	appends := result.Series[0].GetWindows(1, 1+int(appendDuration/time.Second)).GetTotal().Summarize()
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(float64(appends.P99), "append-p99-ms")
	b.ReportMetric(float64(cpuTime.Microseconds())/float64(appends.AcknowledgedCount), "cpu-µs/append")
	b.ReportMetric(100*float64(result.MergedCount)/float64(result.Series[0].GetTotal().AcknowledgedCount), "batched-%")
	b.ReportMetric(tailDelay.Seconds()*1000, "tail-p99-ms")
	b.ReportMetric(e.measureReplay(load)/1e6, "replay-MB/s")
}

// measureTailDelay returns the p99 of the time from an append's acknowledgement until a consumer has the
// record. It is negative if the consumer is first.
func (e *environment) measureTailDelay(protocol string, recordBytes int) time.Duration {
	probeCount := min(300, 100_000_000/recordBytes)
	ctx, cancel := context.WithTimeout(e.b.Context(), testcluster.Timeout)
	defer cancel()
	deliveryTimes, consumer := make(chan time.Time, probeCount+1), e.openDriver(protocol, "probe")
	go func() {
		defer close(deliveryTimes)
		_ = consumer.Read(ctx, map[int]int64{0: 0}, func(int, int64, loadgen.Record) { deliveryTimes <- time.Now() })
	}()
	appendValue, value := e.newProbeProducer(protocol), bytes.Repeat([]byte("v"), recordBytes)
	var delays []time.Duration
	for range probeCount + 1 {
		appendValue(value)
		acknowledgementTime := time.Now()
		deliveryTime, isDelivered := <-deliveryTimes
		require.True(e.b, isDelivered)
		delays = append(delays, deliveryTime.Sub(acknowledgementTime))
	}
	delays = delays[1:] // The first includes the consumer's login.
	slices.Sort(delays)
	return delays[len(delays)*99/100-1]
}

func (e *environment) newProbeProducer(protocol string) func(value []byte) {
	if protocol == kafkaProtocol {
		client := e.NewKafkaClient(kgo.ProducerLinger(0), kgo.ProducerBatchMaxBytes(4_000_000), kgo.ProducerBatchCompression(kgo.NoCompression()))
		return func(value []byte) {
			require.NoError(e.b, client.ProduceSync(e.b.Context(), &kgo.Record{Topic: "probe", Value: value}).FirstErr())
		}
	}
	client := &http.Client{Transport: &http.Transport{TLSClientConfig: e.TLSConfig}}
	url := e.GetURL(e.WaitForLeader("probe:0")) + "/v1/topics/probe/records"
	return func(value []byte) {
		for status := 0; status != http.StatusOK; {
			response, err := client.Post(url, "text/plain", bytes.NewReader(value))
			require.NoError(e.b, err)
			body, err := io.ReadAll(response.Body)
			require.NoError(e.b, errors.Join(err, response.Body.Close()))
			status = response.StatusCode
			require.Contains(e.b, []int{http.StatusOK, http.StatusTooManyRequests}, status, "%s", body)
		}
	}
}

// measureReplay returns the bytes of values per second at which one consumer reads all groups.
func (e *environment) measureReplay(consumer driver) float64 {
	endOffsets, err := consumer.GetEndOffsets(e.b.Context())
	require.NoError(e.b, err)
	var remainingCount, byteCount atomic.Int64
	positions := map[int]int64{}
	for group, endOffset := range endOffsets {
		positions[group] = 0
		remainingCount.Add(endOffset)
	}
	ctx, cancel := context.WithTimeout(e.b.Context(), testcluster.Timeout)
	defer cancel()
	startTime, duration := time.Now(), time.Duration(0)
	err = consumer.Read(ctx, positions, func(_ int, _ int64, record loadgen.Record) {
		byteCount.Add(int64(len(record.Value)))
		if remainingCount.Add(-1) == 0 {
			duration = time.Since(startTime)
			cancel()
		}
	})
	require.Zero(e.b, remainingCount.Load(), "the replay ended with: %v", err)
	return float64(byteCount.Load()) / duration.Seconds()
}

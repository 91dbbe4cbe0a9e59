package benchmark

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"net/url"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/api"
	"pacelog/internal/loadgen"
)

const (
	lookupTopic = "positions"
	// lookupRecordCount records of 1 KB with distinct keys make a group of 2 GB that compaction cannot shrink.
	lookupRecordCount = 2_000_000
)

// BenchmarkLatestValue looks up random keys in a compacted group of 2 GB, through a follower, and compares the nodes' CPU
// time per append without and with the index.
func BenchmarkLatestValue(b *testing.B) {
	const loadRate, appendRate, appendDuration = 100_000, 10_000, 5 * time.Second
	e := startEnvironment(b, false)
	e.CreateTopic(api.CreateTopicRequest{Name: lookupTopic, GroupCount: 1, Config: map[string]string{"cleanup.policy": "compact"}})
	runAppends := func(rate float64, recordsPerBatch int, duration time.Duration) {
		runner, err := loadgen.Start(b.Context(), e.openDriver(kafkaProtocol, lookupTopic), loadgen.Config{Workloads: []loadgen.Workload{{
			Name: "load", Rate: rate, RecordsPerBatch: recordsPerBatch, KeyCount: 100, DistinctKeys: true, Skew: new(0.0),
		}}})
		require.NoError(b, err)
		runner.WaitUntil(b.Context(), duration)
		runner.Drain(b.Context())
	}
	measureAppendMicros := func() float64 {
		startOffset, startTime := e.readPage(-1).LogEnd, e.getCPUTime()
		runAppends(appendRate, 1, appendDuration)
		return float64((e.getCPUTime() - startTime).Microseconds()) / float64(e.readPage(-1).LogEnd-startOffset)
	}
	for e.readPage(-1).LogEnd < lookupRecordCount {
		runAppends(loadRate, 20, 4*time.Second)
	}
	e.MustRun("", "topic", "compact", lookupTopic, "--retain=0", "--force")
	e.WaitUntil("the group is compacted", func(context.Context) error {
		if point := e.readPage(-1).CompactionPoint; point < lookupRecordCount {
			return fmt.Errorf("the compaction point is %d", point)
		}
		return nil
	})
	records := make([]api.Record, 3001)
	for index := range records {
		records[index] = e.readPage(rand.Int64N(lookupRecordCount)).Records[0]
	}
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(measureAppendMicros(), "µs/append")

	client := e.GetNodeClient(e.WaitForLeader(lookupTopic+":0")%3 + 1)
	startTime := time.Now()
	e.WaitUntil("the group is indexed", func(ctx context.Context) error { return checkLatestValue(ctx, client, records[0]) })
	b.ReportMetric(time.Since(startTime).Seconds(), "first-lookup-s")
	b.ReportMetric(measureAppendMicros(), "indexed-µs/append")
	reportLookups(b, "idle", client, records[1:1501])
	isDone := make(chan struct{})
	go func() {
		defer close(isDone)
		reportLookups(b, "appending", client, records[1501:])
	}()
	runAppends(appendRate, 1, appendDuration+3*time.Second)
	<-isDone
}

// readPage returns the record at offset of lookupTopic, or only its position if offset is negative.
func (e *environment) readPage(offset int64) *api.RecordPage {
	query := url.Values{"offset": {"end"}, "limit": {"1"}, "max_bytes": {"1"}, "encoding": {"base64"}}
	if offset >= 0 {
		query.Set("offset", strconv.FormatInt(offset, 10))
	}
	page, err := e.GetClient().ReadRecords(e.b.Context(), lookupTopic, 0, query)
	require.NoError(e.b, err)
	return page
}

func checkLatestValue(ctx context.Context, client *api.Client, expected api.Record) error {
	latest, err := client.GetLatestRecord(ctx, lookupTopic, url.Values{"key": {string(expected.Key)}, "encoding": {"base64"}})
	if err == nil && !bytes.Equal(latest.Record.Value, expected.Value) {
		return fmt.Errorf("key %q has the value at offset %d, expected that at offset %d", expected.Key, latest.Record.Offset, expected.Offset)
	}
	return err
}

// reportLookups starts 200 lookups per second, and measures each from its scheduled time.
func reportLookups(b *testing.B, label string, client *api.Client, records []api.Record) {
	const interval = 5 * time.Millisecond
	results, startTime := make(chan time.Duration), time.Now()
	for index, record := range records {
		scheduledTime := startTime.Add(time.Duration(index) * interval)
		time.AfterFunc(time.Until(scheduledTime), func() {
			if err := checkLatestValue(b.Context(), client, record); err != nil {
				b.Error(err)
			}
			results <- time.Since(scheduledTime)
		})
	}
	var latencies []time.Duration
	for range records {
		latencies = append(latencies, <-results)
	}
	slices.Sort(latencies)
	b.ReportMetric(latencies[len(latencies)/2].Seconds()*1000, label+"-p50-ms")
	b.ReportMetric(latencies[len(latencies)*99/100].Seconds()*1000, label+"-p99-ms")
}

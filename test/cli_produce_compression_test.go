package test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kgo"

	"pacelog/internal/api"
	"pacelog/test/testcluster"
)

// A node's block compression gains nothing on batches that the client has compressed.
func TestProduceSendsUncompressedBatches(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{NodeCount: 1})
	c.CreateTopic(api.CreateTopicRequest{Name: "events"})
	c.MustRun(strings.Repeat("compressible ", 1000), "produce", "events")
	fetches := c.NewKafkaClient(kgo.ConsumeTopics("events")).PollFetches(t.Context())
	require.NoError(t, fetches.Err())
	require.Equal(t, kgo.CodecNone, kgo.CompressionCodecType(fetches.Records()[0].Attrs.CompressionType()))
}

func TestProduceSplitsABacklogIntoPermittedRequests(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{NodeCount: 1})
	c.CreateTopic(api.CreateTopicRequest{Name: "events", GroupCount: 120})
	consumer, result := c.NewKafkaClient(kgo.ConsumeTopics("events")), make(chan testcluster.Result, 1)
	go func() { result <- c.Run(strings.Repeat(strings.Repeat("x", 999)+"\n", 120_000), "produce", "events") }()
	for recordCount := 0; recordCount < 9000; { // a pause within the first 8 MiB would turn on compression
		fetches := consumer.PollFetches(t.Context())
		require.NoError(t, fetches.Err())
		recordCount += fetches.NumRecords()
	}
	consumer.Close()
	c.Pause(1)
	time.Sleep(2 * time.Second)
	c.Resume(1)
	produced := <-result
	require.Zero(t, produced.ExitCode, produced.Stderr)
}

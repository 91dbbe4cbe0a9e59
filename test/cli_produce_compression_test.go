package test

import (
	"strings"
	"testing"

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

package test

import (
	"context"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kgo"

	"pacelog/internal/api"
	"pacelog/test/testcluster"
)

func TestConsumersSeeTheTimestampTypeAndCompressionOfTheTopic(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{})
	cluster.CreateTopic(api.CreateTopicRequest{Name: "events", GroupCount: 1, Config: map[string]string{
		"cleanup.policy": "delete", "message.timestamp.type": "LogAppendTime", "compression.type": "zstd", "segment.ms": "1000",
	}})
	require.Regexp(t, `segment.ms +1000 \(no effect\)`, cluster.Run("", "topic", "describe", "events").Stdout)
	ctx, cancel := context.WithTimeout(t.Context(), testcluster.Timeout)
	defer cancel()
	previousTime := time.Now().Truncate(time.Millisecond)
	client := cluster.NewKafkaClient(kgo.ConsumeTopics("events"), kgo.ProducerBatchCompression(kgo.GzipCompression()))
	require.NoError(t, client.ProduceSync(ctx, &kgo.Record{Topic: "events", Value: make([]byte, 1000), Timestamp: time.Unix(1, 0)}).FirstErr())
	for _, node := range cluster.Nodes { // Two of them forward the append.
		response, err := cluster.HTTPClient.Post(cluster.GetURL(node.ID)+"/v1/topics/events/records", "text/plain", strings.NewReader("value"))
		require.NoError(t, err)
		response.Body.Close()
		require.Equal(t, http.StatusOK, response.StatusCode)
	}
	for recordCount := 0; recordCount < 1+len(cluster.Nodes); {
		fetches := client.PollFetches(ctx)
		require.NoError(t, fetches.Err())
		for record := range fetches.RecordsAll() {
			require.EqualValues(t, 1, record.Attrs.TimestampType())
			require.Zero(t, record.Attrs.CompressionType())
			require.WithinRange(t, record.Timestamp, previousTime, time.Now())
			previousTime, recordCount = record.Timestamp, recordCount+1
		}
	}
}

func TestStatusNamesATopicWithASingleReplica(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{})
	cluster.CreateTopic(api.CreateTopicRequest{Name: "replicated", ReplicaCount: 2})
	cluster.CreateTopic(api.CreateTopicRequest{Name: "scratch", ReplicaCount: 1})
	require.Contains(t, cluster.Run("", "cluster", "status").Stdout, "blocks rolling restarts: 1 topic (scratch)")
}

package test

import (
	"context"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kgo"

	"pacelog/internal/api"
	"pacelog/test/testcluster"
)

// throttleCounter counts the responses with a throttle time.
type throttleCounter struct{ atomic.Int64 }

func (c *throttleCounter) OnBrokerThrottle(kgo.BrokerMetadata, time.Duration, bool) { c.Add(1) }

func setUserQuota(t *testing.T, cluster *testcluster.Cluster, user, name string, bytesPerSecond float64) {
	results, err := kadm.NewClient(cluster.NewKafkaClient()).AlterClientQuotas(t.Context(), []kadm.AlterClientQuotaEntry{{
		Entity: kadm.ClientQuotaEntity{{Type: "user", Name: &user}}, Ops: []kadm.AlterClientQuotaOp{{Key: name, Value: bytesPerSecond}},
	}})
	require.NoError(t, err)
	require.NoError(t, results[0].Err)
}

// The bounds on the durations are lower ones, which a slow machine cannot break.
func TestQuotaSlowsOnlyItsUserAndLosesNothing(t *testing.T) {
	t.Parallel()
	const bytesPerSecond, valueBytes, recordCount = 100_000, 20_000, 20 // 1 s of burst, 3 s at the rate
	cluster := startSecuredCluster(t, testcluster.Options{NodeCount: 1})
	cluster.createUser("noisy", "produce", "consume")
	cluster.createUser("quiet", "produce")
	setUserQuota(t, cluster.Cluster, "noisy", "producer_byte_rate", bytesPerSecond)
	setUserQuota(t, cluster.Cluster, "noisy", "consumer_byte_rate", bytesPerSecond)
	ctx, cancel := context.WithTimeout(t.Context(), testcluster.Timeout)
	defer cancel()
	produceAs := func(user string) (time.Duration, int64) {
		throttles, start := &throttleCounter{}, time.Now()
		client := cluster.newUserClient(newSCRAMMechanism(user), kgo.WithHooks(throttles), kgo.ProducerBatchCompression(kgo.NoCompression()))
		for range recordCount {
			require.NoError(t, client.ProduceSync(ctx, &kgo.Record{Topic: "telemetry", Value: make([]byte, valueBytes)}).FirstErr())
		}
		return time.Since(start), throttles.Load()
	}
	duration, _ := produceAs("noisy")
	require.Greater(t, duration, 2500*time.Millisecond)

	consumer, start := cluster.newUserClient(newSCRAMMechanism("noisy"), kgo.ConsumeTopics("telemetry")), time.Now()
	for fetchedCount := 0; fetchedCount < recordCount; {
		fetches := consumer.PollFetches(ctx)
		require.NoError(t, fetches.Err())
		fetchedCount += fetches.NumRecords()
	}
	require.Greater(t, time.Since(start), 1500*time.Millisecond)
	_, throttleCount := produceAs("quiet")
	require.Zero(t, throttleCount)
	require.EqualValues(t, 2*recordCount, getLogEnds(cluster.Cluster, "telemetry")[0])
	require.Regexp(t, `pacelog_quota_bytes_total\{client_id="",quota="producer_byte_rate",user="noisy"\} 40\d{4}\n`, readMetrics(t, cluster.Cluster, 1))
}

func TestQuotaAppliesToBothProtocolsAndSurvivesARestore(t *testing.T) {
	t.Parallel()
	source, directory := testcluster.Start(t, testcluster.Options{NodeCount: 1}), t.TempDir()
	source.CreateTopic(api.CreateTopicRequest{Name: "events"})
	setUserQuota(t, source, "anonymous", "producer_byte_rate", 10)
	setUserQuota(t, source, "anonymous", "consumer_byte_rate", 10)
	createBackup(t, source, directory)
	cluster := testcluster.Start(t, testcluster.Options{NodeCount: 1})
	restoreBackup(cluster, directory)

	throttles := &throttleCounter{}
	client := cluster.NewKafkaClient(kgo.WithHooks(throttles), kgo.ProducerBatchCompression(kgo.NoCompression()))
	require.NoError(t, client.ProduceSync(t.Context(), &kgo.Record{Topic: "events", Value: []byte(strings.Repeat("v", 100_000))}).FirstErr())
	require.EqualValues(t, 1, throttles.Load())
	caller := newHTTPCaller(t, cluster)
	response, err := caller.openResponse(t.Context(), 1, "POST events/records", "v")
	require.NoError(t, err)
	defer response.Body.Close()
	require.Equal(t, http.StatusTooManyRequests, response.StatusCode)
	require.Regexp(t, `^\d{4,5}$`, response.Header.Get("Retry-After"))
	require.Len(t, caller.sendUntilAnswered(1, "GET events/partitions/0/records", "", "").Records, 1)
	require.Equal(t, "quota_exceeded", caller.send(1, "GET events/partitions/0/records", "").Code)
	cluster.Terminate(1) // the paused connection does not delay a stop
}

// Each batch pauses its client for longer than the command's timeout.
func TestProduceAndConsumeOutlastTheirTimeoutUnderAQuota(t *testing.T) {
	if testing.Short() {
		t.Skip("waits for the quota")
	}
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{NodeCount: 1})
	cluster.CreateTopic(api.CreateTopicRequest{Name: "events", GroupCount: 1, Config: map[string]string{"max.message.bytes": "20000"}})
	setUserQuota(t, cluster, "anonymous", "producer_byte_rate", 1000)
	setUserQuota(t, cluster, "anonymous", "consumer_byte_rate", 1000)
	lines := strings.Repeat("a", 12_000) + "\n" + strings.Repeat("b", 6000) + "\n"
	cluster.MustRun(lines, "produce", "events", "--key", "k", "--timeout", "8s")
	require.Equal(t, lines, cluster.MustRun("", "consume", "events", "--timeout", "8s"))
	require.Equal(t, lines, cluster.MustRun("", "consume", "events", "--key", "k", "--timeout", "4s"))
}

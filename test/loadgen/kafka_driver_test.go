package loadgen_test

import (
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"net"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kfake"
	"github.com/twmb/franz-go/pkg/kmsg"
	"github.com/twmb/franz-go/pkg/sasl/scram"

	recordbatch "pacelog/internal/batch"
	"pacelog/internal/loadgen"
	"pacelog/internal/loadgen/kafkadriver"
)

const topic = "fleet"

func startCluster(t *testing.T, options ...kfake.Opt) *kfake.Cluster {
	cluster, err := kfake.NewCluster(append(options, kfake.NumBrokers(3), kfake.SeedTopics(6, topic))...)
	require.NoError(t, err)
	t.Cleanup(cluster.Close)
	return cluster
}

func openDriver(t *testing.T, cluster *kfake.Cluster, config kafkadriver.Config) *kafkadriver.Driver {
	config.Seeds, config.Topic, config.TrustNotLeader = cluster.ListenAddrs(), topic, true
	driver, err := kafkadriver.Open(t.Context(), config)
	require.NoError(t, err)
	t.Cleanup(driver.Close)
	return driver
}

// runVerified runs until over 1,000 appends are scheduled and all conditions hold. It checks that every append was
// acknowledged, delivered and verified.
func runVerified(t *testing.T, driver *kafkadriver.Driver, workload loadgen.Workload, conditions ...func(*loadgen.Result) bool) {
	workload.Rate, workload.RecordBytes = 2000, 200
	config := loadgen.Config{Workloads: []loadgen.Workload{workload}, TailCount: 1, Verify: true, Timeout: time.Minute}
	runner, err := loadgen.Start(t.Context(), driver, config)
	require.NoError(t, err)
	defer runner.Close()
	runner.WaitUntil(t.Context(), time.Second)
	conditions = append(conditions, func(result *loadgen.Result) bool { return result.Series[0].GetTotal().ScheduledCount > 1000 })
	for index, condition := range conditions {
		require.Eventually(t, func() bool { return condition(runner.GetResult()) }, time.Minute, 10*time.Millisecond, "condition %d", index)
	}
	result, err := runner.Finish(t.Context())
	require.NoError(t, err)
	require.NoError(t, result.Verification.Err(), result.FormatSummary())
	total := result.Series[0].GetTotal()
	require.Equal(t, total.ScheduledCount, result.Verification.AcknowledgedCount, result.FormatSummary())
	require.Equal(t, total.ScheduledCount, result.Delivery.GetTotal().AcknowledgedCount)
}

func TestAppendsAreVerified(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	runVerified(t, openDriver(t, cluster, kafkadriver.Config{}), loadgen.Workload{})
	runVerified(t, openDriver(t, cluster, kafkadriver.Config{}), loadgen.Workload{ProducerCount: 3, ClientCount: 2, RecordsPerBatch: 5, Payload: loadgen.Random})
}

func TestLingeringAppendsShareCompressedBatches(t *testing.T) {
	t.Parallel()
	driver := openDriver(t, startCluster(t), kafkadriver.Config{Linger: 200 * time.Millisecond, UsesZstd: true})
	runVerified(t, driver, loadgen.Workload{KeyCount: 20}, func(result *loadgen.Result) bool {
		return result.MergedCount > result.Series[0].GetTotal().ScheduledCount/2
	})
}

func TestTLSAndSCRAM(t *testing.T) {
	t.Parallel()
	server := httptest.NewTLSServer(nil) // for its certificate
	defer server.Close()
	cluster := startCluster(t, kfake.TLS(&tls.Config{Certificates: server.TLS.Certificates}),
		kfake.EnableSASL(), kfake.Superuser("SCRAM-SHA-256", "truck", "secret"))
	config := kafkadriver.Config{
		TLS: server.Client().Transport.(*http.Transport).TLSClientConfig, RequestTimeout: time.Minute,
		SASL: scram.Auth{User: "truck", Pass: "secret"}.AsSha256Mechanism(),
	}
	runVerified(t, openDriver(t, cluster, config), loadgen.Workload{ClientCount: 2})

	config.Seeds, config.Topic, config.SASL = cluster.ListenAddrs(), topic, scram.Auth{User: "truck", Pass: "wrong"}.AsSha256Mechanism()
	_, err := kafkadriver.Open(t.Context(), config)
	require.Error(t, err)
}

// lossyConn closes the connection instead of delivering some responses, after the server has acted. The first
// Produce response is one of them.
type lossyConn struct {
	net.Conn
	readCounts  *readCounts
	hasProduced atomic.Bool
}

type readCounts struct{ produce, other atomic.Int64 }

func (c *lossyConn) Write(requests []byte) (int, error) {
	c.hasProduced.Store(kmsg.Key(binary.BigEndian.Uint16(requests[4:])) == kmsg.Produce)
	return c.Conn.Write(requests)
}

func (c *lossyConn) Read(buffer []byte) (int, error) {
	count, err := c.Conn.Read(buffer)
	isProduce := c.hasProduced.Load()
	if isProduce && count > 0 && c.readCounts.produce.Add(1)%150 == 1 || !isProduce && c.readCounts.other.Add(1)%150 == 0 {
		return 0, errors.Join(errors.New("injected loss of a response"), c.Close())
	}
	return count, err
}

func TestRetriesWriteOnceAcrossLostResponsesAndLeaderChanges(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	var readCounts readCounts
	driver := openDriver(t, cluster, kafkadriver.Config{Dial: func(ctx context.Context, address string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", address)
		return &lossyConn{Conn: conn, readCounts: &readCounts}, err
	}})
	var produceCount int
	cluster.ControlKey(int16(kmsg.Produce), func(kmsg.Request) (kmsg.Response, error, bool) {
		if produceCount++; produceCount%100 == 0 {
			go cluster.ShufflePartitionLeaders()
		}
		return nil, nil, false
	})
	runVerified(t, driver, loadgen.Workload{KeyCount: 12}, func(result *loadgen.Result) bool {
		// A refusal and a metadata refresh race to reveal a new leader.
		return result.Retries["connection lost"] > 0 && result.Retries[kerr.NotLeaderForPartition.Message]+result.Retries["leader changed"] > 0
	})
}

func TestRefusedAppendsAreAbandonedAndLaterOnesSucceed(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	// The overload lasts until the driver abandons a batch, which raises its producer's epoch.
	hasAbandoned := false
	cluster.ControlKey(int16(kmsg.Produce), func(request kmsg.Request) (kmsg.Response, error, bool) {
		records := request.(*kmsg.ProduceRequest).Topics[0].Partitions[0].Records
		if hasAbandoned = hasAbandoned || recordbatch.Batch(records).GetProducerEpoch() > 0; hasAbandoned {
			return nil, nil, false
		}
		cluster.KeepControl()
		response := request.ResponseKind().(*kmsg.ProduceResponse)
		response.Topics = []kmsg.ProduceResponseTopic{{
			Topic: topic, Partitions: []kmsg.ProduceResponseTopicPartition{{ErrorCode: kerr.NotEnoughReplicas.Code}},
		}}
		return response, nil, true
	})
	runner, err := loadgen.Start(t.Context(), openDriver(t, cluster, kafkadriver.Config{}), loadgen.Config{
		Workloads: []loadgen.Workload{{Rate: 500, KeyCount: 6}}, Timeout: 300 * time.Millisecond, Verify: true,
	})
	require.NoError(t, err)
	defer runner.Close()
	runner.SetReplayCount(t.Context(), 1)
	require.Eventually(t, func() bool {
		result := runner.GetResult()
		return result.Series[0].GetTotal().AcknowledgedCount > 200 && result.ReplayedBytes > 0
	}, time.Minute, 10*time.Millisecond)
	result, err := runner.Finish(t.Context())
	require.NoError(t, err)
	require.NoError(t, result.Verification.Err(), result.FormatSummary())
	require.Positive(t, result.Verification.RefusedCount)
	require.Positive(t, result.Series[0].GetTotal().RefusalCount)
}

func TestMissingTopicIsNamed(t *testing.T) {
	t.Parallel()
	_, err := kafkadriver.Open(t.Context(), kafkadriver.Config{Seeds: startCluster(t).ListenAddrs(), Topic: "absent"})
	require.ErrorContains(t, err, `topic "absent": UNKNOWN_TOPIC_OR_PARTITION`)
}

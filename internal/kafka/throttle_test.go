package kafka

import (
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kmsg"

	"pacelog/internal/controller"
	"pacelog/internal/quota"
)

func TestFetchOverItsQuotaIsAnsweredWithoutRecordsOrCharge(t *testing.T) {
	var limiter *quota.Limiter
	h := startHarness(t, func(n *fakeNode, config *Config) {
		limiter = quota.NewLimiter(n.GetCatalog, slog.New(slog.DiscardHandler))
		config.Quotas = limiter
	})
	getDelay := func() time.Duration {
		return limiter.GetDelay(quota.Client{Direction: controller.Fetched, User: "anonymous"})
	}
	setRate := func(bytesPerSecond float64) {
		h.execute(controller.Command{AlterQuotas: []controller.Quota{{
			Entity: controller.QuotaEntity{User: controller.QuotaName{IsDefault: true}}, Rates: map[controller.Direction]float64{controller.Fetched: bytesPerSecond},
		}}})
	}
	fetchOn := func(c *client) (throttleMillis int32, result kmsg.FetchResponseTopicPartition) {
		response := exchange[*kmsg.FetchResponse](c, h.newFetch(12, 0, 0))
		result = response.Topics[0].Partitions[0]
		requireCode(t, nil, result.ErrorCode)
		require.EqualValues(t, 1, result.HighWatermark)
		return response.ThrottleMillis, result
	}
	first, records := h.connect(), buildBatch(100_000)
	first.produce(newProduce(11, testTopic, 0, records))
	setRate(10)
	_, result := fetchOn(first)
	firstDelay := getDelay()
	require.Len(t, result.RecordBatches, len(records))

	// A client whose request timed out would connect again.
	for _, c := range []*client{first, h.connect(), h.connect()} {
		throttleMillis, result := fetchOn(c)
		require.Empty(t, result.RecordBatches)
		require.Positive(t, throttleMillis)
		require.LessOrEqual(t, throttleMillis, int32(10_000), "KafkaJS sends no heartbeat meanwhile")
		require.Less(t, getDelay(), firstDelay)
	}
	setRate(0)
	_, result = fetchOn(first)
	require.Len(t, result.RecordBatches, len(records))
}

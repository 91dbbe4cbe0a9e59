package kafka

import (
	"log/slog"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kmsg"

	"pacelog/internal/controller"
	"pacelog/internal/quota"
)

func TestFetchOverItsQuotaIsAnsweredWithoutRecordsOrCharge(t *testing.T) {
	h := startHarness(t, func(n *fakeNode, config *Config) {
		config.Quotas = quota.NewLimiter(n.GetCatalog, slog.New(slog.DiscardHandler))
	})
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
	firstThrottleMillis, result := fetchOn(first)
	require.Len(t, result.RecordBatches, len(records))

	// A client whose request timed out would connect again.
	for _, c := range []*client{first, h.connect(), h.connect()} {
		throttleMillis, result := fetchOn(c)
		require.Empty(t, result.RecordBatches)
		require.Positive(t, throttleMillis)
		require.Less(t, throttleMillis, firstThrottleMillis)
	}
	setRate(0)
	_, result = fetchOn(first)
	require.Len(t, result.RecordBatches, len(records))
}

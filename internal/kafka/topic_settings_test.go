package kafka

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"pacelog/internal/batch"
	"pacelog/internal/memory"
	"pacelog/internal/node"
)

func compressBatch(t *testing.T, plain batch.Batch, codec uint16) batch.Batch {
	compressed, err := plain.Compress(codec)
	require.NoError(t, err)
	return compressed
}

func TestCompressionTypeStoresPlainBatchesWithinLimits(t *testing.T) {
	budget := memory.NewBudget(memory.Limits{SmallPoolBytes: 1 << 20, LargePoolBytes: 1 << 20, SlowDuration: time.Hour})
	h := startHarness(t, func(_ *fakeNode, config *Config) { config.Memory.Appends = budget })
	h.createTopic("plain", 1, map[string]string{"compression.type": "zstd"})
	h.createTopic("limited", 1, map[string]string{"compression.type": "uncompressed", "max.message.bytes": "1000"})
	c, held := h.connect(), h.node.holdAppends()
	var requests []*node.AppendRequest
	send := func(topic string, records batch.Batch) *node.AppendRequest {
		c.send(newProduce(11, topic, 0, records))
		requests = append(requests, <-held)
		return requests[len(requests)-1]
	}
	for codec := uint16(1); codec < batch.CodecCount; codec++ {
		compressed := compressBatch(t, buildBatch(2000), codec)
		fingerprint, err := batch.Validate(compressed, false)
		require.NoError(t, err)
		request := send("plain", compressed)
		require.EqualValues(t, buildBatch(2000), request.Batch)
		fingerprint.HasStableTimestamps = request.Fingerprint.HasStableTimestamps // depends on the client, not the batch
		require.Equal(t, fingerprint, request.Fingerprint, "a retry matches in either form")
		require.Equal(t, compressed, send("limited", compressed).Batch)
		require.Equal(t, compressed, send(testTopic, compressed).Batch)
	}
	require.True(t, send("plain", compressBatch(t, buildBatch(maxExpandedBatchBytes), 1)).Batch.IsCompressed())

	large := compressBatch(t, buildBatch(600<<10), 1)
	require.False(t, send("plain", large).Batch.IsCompressed())
	require.Greater(t, budget.GetUsage().UsedBytes, 600<<10)
	require.True(t, send("plain", large).Batch.IsCompressed(), "the budget has no room for a second copy")
	for _, request := range requests {
		request.Done(node.AppendResult{})
		receive[*kmsg.ProduceResponse](c, newProduce(11, "plain", 0, nil))
	}
	require.Zero(t, budget.GetUsage().UsedBytes)

	damaged := slices.Clone(large)
	damaged[30]++ // in the base timestamp, which only the checksum protects
	requireCode(t, kerr.CorruptMessage, c.produce(newProduce(11, "plain", 0, damaged)).ErrorCode)
	exchange[*kmsg.MetadataResponse](c, newMetadata(12)) // waits until the cost of the response queue is 0
}

func TestLogAppendTimeReplacesTimestamps(t *testing.T) {
	h := startHarness(t)
	h.createTopic("stamped", 1, map[string]string{"message.timestamp.type": "LogAppendTime", "message.timestamp.before.max.ms": "0"})
	c, held := h.connect(), h.node.holdAppends()
	request := newProduce(11, "stamped", 0, compressBatch(t, batch.Build([]batch.Record{{Timestamp: 1}, {Timestamp: 2}}), 1))
	startTime := time.Now().UnixMilli()
	c.send(request)
	appended := <-held
	appended.Done(node.AppendResult{})
	appendTime := receive[*kmsg.ProduceResponse](c, request).Topics[0].Partitions[0].LogAppendTime
	require.GreaterOrEqual(t, appendTime, startTime)

	compacted, err := appended.Batch.AppendFiltered(nil, func(record batch.KeyedRecord) bool { return record.Offset == 0 })
	require.NoError(t, err)
	var timestamps []int64
	for _, stored := range []batch.Batch{appended.Batch, compacted} {
		require.NoError(t, stored.VisitRecords(func(record *batch.Record) bool {
			timestamps = append(timestamps, record.Timestamp)
			return true
		}))
	}
	require.Equal(t, []int64{appendTime, appendTime, appendTime}, timestamps)
	requireCode(t, kerr.InvalidRecord, c.produce(newProduce(11, testTopic, 0, appended.Batch)).ErrorCode)
}

func TestTimestampLimits(t *testing.T) {
	h := startHarness(t)
	h.createTopic("limited", 1, map[string]string{"message.timestamp.difference.max.ms": "36000000", "message.timestamp.after.max.ms": "3600000"})
	c, now := h.connect(), time.Now()
	for timestamp, expected := range map[int64]error{
		-1:                                   nil,
		now.Add(-11 * time.Hour).UnixMilli(): kerr.InvalidTimestamp,
		now.Add(-9 * time.Hour).UnixMilli():  nil,
		now.Add(time.Minute).UnixMilli():     nil,
		now.Add(2 * time.Hour).UnixMilli():   kerr.InvalidTimestamp,
	} {
		records := batch.Build([]batch.Record{{Timestamp: now.UnixMilli()}, {Timestamp: timestamp}})
		requireCode(t, expected, c.produce(newProduce(11, "limited", 0, records)).ErrorCode)
	}
}

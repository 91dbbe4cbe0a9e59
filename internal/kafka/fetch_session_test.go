package kafka

import (
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"
)

// newWideFetch creates the topic "wide", and returns a full fetch of it that asks for a session.
func (h *harness) newWideFetch(partitionCount int) *kmsg.FetchRequest {
	h.createTopic("wide", partitionCount, nil)
	request := h.newFetch(18, 0, 0)
	topic := &request.Topics[0]
	request.SessionEpoch, topic.TopicID = initialSessionEpoch, h.node.GetCatalog().Topics["wide"].ID
	for requested := topic.Partitions[0]; len(topic.Partitions) < partitionCount; topic.Partitions = append(topic.Partitions, requested) {
		requested.Partition++
	}
	return request
}

func TestFetchSessionListsOnlyChangedPartitions(t *testing.T) {
	t.Parallel()
	h := startHarness(t)
	c, request := h.connect(), h.newWideFetch(40)
	topic, full := request.Topics[0], exchange[*kmsg.FetchResponse](c, request)
	require.Len(t, full.Topics[0].Partitions, 40)
	require.NotZero(t, full.SessionID)
	request.SessionID, request.Topics = full.SessionID, nil
	fetchChanges := func() (recordBytes map[int32]int) {
		request.SessionEpoch++
		response := exchange[*kmsg.FetchResponse](c, request)
		requireCode(t, nil, response.ErrorCode)
		request.Topics, request.ForgottenTopics, recordBytes = nil, nil, map[int32]int{}
		for _, partition := range response.Topics[0].Partitions {
			recordBytes[partition.Partition] = len(partition.RecordBatches)
		}
		return recordBytes
	}
	require.Equal(t, map[int32]int{0: 0}, fetchChanges())

	records := buildBatch(10)
	for _, partition := range []int32{7, 9} {
		requireCode(t, nil, c.produce(newProduce(9, "wide", partition, records)).ErrorCode)
	}
	require.Equal(t, map[int32]int{0: 0, 7: len(records), 9: len(records)}, fetchChanges())
	require.Equal(t, map[int32]int{0: 0, 7: len(records), 9: len(records)}, fetchChanges(), "the fetch offsets have not moved")
	topic.Partitions[7].FetchOffset = 1
	request.Topics = []kmsg.FetchRequestTopic{{TopicID: topic.TopicID, Partitions: topic.Partitions[7:8]}}
	request.ForgottenTopics = []kmsg.FetchRequestForgottenTopic{{TopicID: topic.TopicID, Partitions: []int32{9}}}
	require.Equal(t, map[int32]int{0: 0}, fetchChanges())

	h.node.electLeader(2)
	require.Len(t, fetchChanges(), 39, "every error is listed")
	requireCode(t, kerr.FetchSessionIDNotFound, exchange[*kmsg.FetchResponse](h.connect(), request).ErrorCode)
	requireCode(t, kerr.InvalidFetchSessionEpoch, exchange[*kmsg.FetchResponse](c, request).ErrorCode)
}

func TestFetchSessionsStayWithinTheirBudgetAndEndWithTheirConnections(t *testing.T) {
	t.Parallel()
	h := startHarness(t)
	request := h.newWideFetch(1000)
	const expectedSessionCount = (512 << 20) / 32 / (1000 * sessionPartitionBytes)
	for range expectedSessionCount - 1 {
		require.NotZero(t, exchange[*kmsg.FetchResponse](h.connect(), request).SessionID)
	}
	last, declined := h.connect(), h.connect()
	require.NotZero(t, exchange[*kmsg.FetchResponse](last, request).SessionID)
	response := exchange[*kmsg.FetchResponse](declined, request)
	require.Zero(t, response.SessionID)
	require.Len(t, response.Topics[0].Partitions, 1000)
	last.send(&kmsg.FetchRequest{Version: 3}) // an unsupported version closes the connection
	last.requireClosed()
	require.Eventually(t, func() bool { return exchange[*kmsg.FetchResponse](declined, request).SessionID != 0 }, testTimeout, pollInterval)
}

// BenchmarkIdleFetch polls 1,000 idle partitions. Its time includes the client's codec, and no read of a real node.
func BenchmarkIdleFetch(b *testing.B) {
	for name, usesSession := range map[string]bool{"full": false, "session": true} {
		b.Run(name, func(b *testing.B) {
			h := startHarness(b)
			c, request := h.connect(), h.newWideFetch(1000)
			if request.SessionEpoch = finalSessionEpoch; usesSession {
				request.SessionEpoch = initialSessionEpoch
				request.SessionID, request.Topics = exchange[*kmsg.FetchResponse](c, request).SessionID, nil
			}
			var response []byte
			for b.Loop() {
				if usesSession {
					request.SessionEpoch++
				}
				c.send(request)
				response, _ = c.ReceiveBody(request)
			}
			b.ReportMetric(float64(len(request.AppendTo(nil))+len(response)), "wire-B/op")
		})
	}
}

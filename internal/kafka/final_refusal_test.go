package kafka

import (
	"hash/crc32"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"pacelog/internal/batch"
	"pacelog/internal/node"
	"pacelog/internal/replica"
)

func buildSequencedBatch(t *testing.T, sequence int32, valueBytes int) []byte {
	const checksummedStart = 21
	var records kmsg.RecordBatch
	require.NoError(t, records.ReadFrom(buildBatch(valueBytes)))
	records.ProducerID, records.ProducerEpoch, records.FirstSequence = 1, 0, sequence
	records.CRC = int32(crc32.Checksum(records.AppendTo(nil)[checksummedStart:], crc32.MakeTable(crc32.Castagnoli)))
	return records.AppendTo(nil)
}

func TestRenumberingClientsGetAFinalErrorOnlyForTheirOldestBatch(t *testing.T) {
	for _, softwareName := range []string{"apache-kafka-java", "librdkafka"} {
		h := startHarness(t)
		h.createTopic("small", 1, map[string]string{"max.message.bytes": "1000"})
		c := h.connect()
		exchange[*kmsg.ApiVersionsResponse](c, &kmsg.ApiVersionsRequest{Version: 3, ClientSoftwareName: softwareName, ClientSoftwareVersion: "1"})
		produce := func(sequence int32, valueBytes int) int16 {
			return c.produce(newProduce(11, "small", 0, buildSequencedBatch(t, sequence, valueBytes))).ErrorCode
		}
		for range 2 { // The client has no outcome of its first batch.
			requireCode(t, nil, produce(0, 10))
			requireCode(t, kerr.NotEnoughReplicas, produce(1, 2000))
			requireCode(t, kerr.NotEnoughReplicas, produce(2, 10))
		}
		requireCode(t, kerr.MessageTooLarge, produce(1, 2000))
	}
}

func TestBatchAfterFinalErrorsNamesTheSkippedSequences(t *testing.T) {
	var c connection
	buildPartition := func(sequence int32) *producePartition {
		return &producePartition{records: buildSequencedBatch(t, sequence, 10)}
	}
	for sequence, kind := range []*kerr.Error{kerr.NotLeaderForPartition, kerr.MessageTooLarge, kerr.InvalidRecord} {
		requireCode(t, kind, getAppendErrorCode(c.refuseBatch(buildPartition(int32(sequence)), refuse(kind, ""))))
	}
	require.Equal(t, new(int32(1)), c.getSkippedSequence(buildPartition(3)))
	require.Nil(t, c.getSkippedSequence(buildPartition(1)))
	require.Nil(t, c.getSkippedSequence(buildPartition(4)))
}

func TestTimestampsAreStableOnlyForKnownClients(t *testing.T) {
	h := startHarness(t)
	held := h.node.holdAppends()
	for _, test := range []struct {
		softwareName, softwareVersion, clientID string
		isStable                                bool
	}{
		{"apache-kafka-java", "4.4.0", "gateway", true}, {"librdkafka", "2.16.2", "gateway", true},
		{"kgo", "v1.20.7", "gateway", true}, {"gateway", "1.0.0", "kgo", false}, {"", "", "kgo", true},
		{"kgo", "v1.22.0", "gateway", true}, {"kgo", "v1.22.1", "gateway", true}, {"kgo", "v1.22.2-0.20261001000000-0123456789ab", "gateway", true},
		{"kgo", "v1.22.2", "kgo", false}, {"kgo", "v1.22.10", "kgo", false},
		{"kgo", "v1.22.5", "kgo", false}, {"sarama", "v1.62.0", "kgo", false}, {"", "", "kafkajs", false},
		{"gateway", "1.0.0", "gateway", false}, {"", "", "gateway", false},
		{"", "v1.22.5", "kgo", false}, // ApiVersions without a name
	} {
		c := h.connect()
		if test.softwareName == "" && test.softwareVersion != "" {
			exchange[*kmsg.ApiVersionsResponse](c, &kmsg.ApiVersionsRequest{Version: 0})
		} else if test.softwareName != "" {
			exchange[*kmsg.ApiVersionsResponse](c, &kmsg.ApiVersionsRequest{Version: 3, ClientSoftwareName: test.softwareName, ClientSoftwareVersion: test.softwareVersion})
		}
		for _, version := range []int16{7, 11} {
			formatter := kmsg.NewRequestFormatter(kmsg.FormatterClientID(test.clientID))
			_, err := c.Write(formatter.AppendRequest(nil, newProduce(version, testTopic, 0, buildBatch(10)), 0))
			require.NoError(t, err)
			appended := <-held
			h.node.commit(appended)
			require.Equal(t, test.isStable, appended.Fingerprint.HasStableTimestamps, "%+v at version %d", test, version)
			require.Equal(t, slices.Contains([]string{"apache-kafka-java", "librdkafka"}, test.softwareName), appended.Fingerprint.HasUniqueSequences, "%+v", test)
		}
	}
}

func TestStoredBatchAboveTheSizeLimitIsAcknowledged(t *testing.T) {
	h := startHarness(t)
	h.createTopic("small", 1, map[string]string{"max.message.bytes": "1000"})
	h.node.mutex.Lock()
	h.node.onAppend = func(request *node.AppendRequest) { request.Done(node.AppendResult{BaseOffset: 7, IsDuplicate: true}) }
	h.node.mutex.Unlock()
	response := h.connect().produce(newProduce(11, "small", 0, buildSequencedBatch(t, 0, 2000)))
	requireCode(t, nil, response.ErrorCode)
	require.EqualValues(t, 7, response.BaseOffset)
}

func TestAnswerToAnUnverifiableRetryDependsOnTheSoftwareName(t *testing.T) {
	t.Parallel()
	for _, cause := range []error{replica.ErrSequenceTooOld, replica.ErrBatchRemoved, replica.ErrAppendLost} {
		h := startHarness(t)
		h.node.mutex.Lock()
		h.node.onAppend = func(request *node.AppendRequest) { request.Done(node.AppendResult{Err: cause}) }
		h.node.mutex.Unlock()
		for softwareName, expected := range map[string]*kerr.Error{
			"apache-kafka-java": kerr.ProducerFenced, "librdkafka": kerr.UnknownProducerID, "confluent-kafka-go": kerr.UnknownProducerID,
			"kgo": kerr.UnknownServerError, "sarama": kerr.UnknownServerError, "": kerr.UnknownServerError,
		} {
			response := h.connectLibrary(softwareName).produce(newProduce(11, testTopic, 0, buildSequencedBatch(t, 0, 10)))
			requireCode(t, expected, response.ErrorCode)
			require.False(t, expected.Retriable)
			require.Equal(t, cause.Error(), *response.ErrorMessage)
		}
	}
}

// A retry with new timestamps is new records to a group that compares them.
func TestUnidentifiedClientWithFranzGoEncodingMayChangeItsTimestamps(t *testing.T) {
	h := startHarness(t)
	held := h.node.holdAppends()
	for _, request := range []*kmsg.ApiVersionsRequest{nil, {Version: 0}, {Version: 3, ClientSoftwareName: "gateway", ClientSoftwareVersion: "1"}} {
		c := h.connect()
		if request != nil {
			exchange[*kmsg.ApiVersionsResponse](c, request)
		}
		for _, leaderEpoch := range []int32{-1, 0} {
			data := batch.Batch(buildBatch(10))
			data.SetPosition(0, leaderEpoch)
			_, err := c.Write(kmsg.NewRequestFormatter(kmsg.FormatterClientID("gateway")).AppendRequest(nil, newProduce(11, testTopic, 0, data), 0))
			require.NoError(t, err)
			appended := <-held
			h.node.commit(appended)
			require.False(t, appended.Fingerprint.HasStableTimestamps, "leader epoch %d after %+v", leaderEpoch, request)
		}
	}
}

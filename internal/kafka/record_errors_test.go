package kafka

import (
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"pacelog/internal/batch"
)

func TestProduceNamesTheInvalidRecords(t *testing.T) {
	t.Parallel()
	h := startHarness(t)
	h.createTopic("keyed", 1, map[string]string{"cleanup.policy": "compact"})
	records := []batch.Record{{Key: []byte("k")}, {}, {Key: []byte("k")}, {}}
	for _, version := range []int16{8, 11} { // the fixed and the flexible encoding
		response := h.connect().produce(newProduce(version, "keyed", 0, batch.Build(records)))
		requireCode(t, kerr.InvalidRecord, response.ErrorCode)
		require.Len(t, response.ErrorRecords, 2)
		for position, record := range response.ErrorRecords {
			require.EqualValues(t, 1+2*position, record.RelativeOffset)
			require.Contains(t, *record.ErrorMessage, "no key")
		}
	}
}

func TestRecordErrorsOfARequestAreBounded(t *testing.T) {
	t.Parallel()
	const partitionCount = 4
	h := startHarness(t)
	h.createTopic("keyed", partitionCount, map[string]string{"cleanup.policy": "compact"})
	data := batch.Build(make([]batch.Record, batch.MaxRecordErrors+1))
	request := newProduce(11, "keyed", 0, data)
	for index := int32(1); index < partitionCount; index++ {
		request.Topics[0].Partitions = append(request.Topics[0].Partitions, kmsg.ProduceRequestTopicPartition{Partition: index, Records: data})
	}
	var counts []int
	for _, partition := range exchange[*kmsg.ProduceResponse](h.connect(), request).Topics[0].Partitions {
		counts = append(counts, len(partition.ErrorRecords))
	}
	require.Equal(t, []int{batch.MaxRecordErrors, 1, 1, 1}, counts)
}

package kafkadriver

import (
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	recordbatch "pacelog/internal/batch"
	"pacelog/internal/loadgen"
)

func encodeProduceResponse(version int16, correlationID int32, errorCode int16) []byte {
	partition := kmsg.NewProduceResponseTopicPartition()
	partition.ErrorCode, partition.BaseOffset = errorCode, 7
	response := kmsg.ProduceResponse{Version: version, Topics: []kmsg.ProduceResponseTopic{{Topic: topic, Partitions: []kmsg.ProduceResponseTopicPartition{partition}}}}
	frame := binary.BigEndian.AppendUint32(make([]byte, 4), uint32(correlationID))
	if response.IsFlexible() {
		frame = append(frame, 0)
	}
	frame = response.AppendTo(frame)
	binary.BigEndian.PutUint32(frame, uint32(len(frame)-4))
	return frame
}

func TestProduceResponsesDecodeInEachVersion(t *testing.T) {
	for _, version := range []int16{8, 11} {
		d := &Driver{config: Config{Topic: topic}, produceVersion: version}
		result, err := d.decodeProduceResponse(encodeProduceResponse(version, 3, 0)[4:], 3)
		require.NoError(t, err)
		require.Equal(t, reply{baseOffset: 7}, result)
		result, err = d.decodeProduceResponse(encodeProduceResponse(version, 3, kerr.NotEnoughReplicas.Code)[4:], 3)
		require.NoError(t, err)
		require.True(t, result.isRefusal)
		_, err = d.decodeProduceResponse(encodeProduceResponse(version, 3, 0)[4:], 4)
		require.ErrorContains(t, err, "correlation ID 3")
	}
}

func TestResponsesMaySpanReads(t *testing.T) {
	input := slices.Concat(encodeProduceResponse(11, 0, 0), encodeProduceResponse(11, 1, 0), encodeProduceResponse(11, 2, 0))
	for readBytes := 1; readBytes <= len(input); readBytes++ {
		finished := attempt{batch: &batch{stream: &stream{}}}
		c := &connection{client: &client{driver: &Driver{config: Config{Topic: topic}, produceVersion: 11}}, attempts: []attempt{finished, finished, finished}}
		for part := range slices.Chunk(input, readBytes) {
			require.NoError(t, c.handleInput(part, time.Now()))
		}
		require.Empty(t, c.attempts)
		require.Empty(t, c.partial)
	}
}

func TestOnlyIntactPlainBatchesBypassTheClientLibrary(t *testing.T) {
	buildBatch := func(offset int64, recordCount int) []byte {
		built := recordbatch.Build(slices.Repeat([]recordbatch.Record{{Key: []byte("key"), Value: []byte("value")}}, recordCount))
		built.SetPosition(offset, 1)
		return built
	}
	damaged := buildBatch(9, 1)
	damaged[len(damaged)-2]++
	for _, other := range [][]byte{{}, damaged, buildBatch(9, 2), buildBatch(9, 1)[:70], buildBatch(8, 1)} {
		var offsets []int64
		nextOffset, remainder := visitPlainBatches(slices.Concat(buildBatch(5, 1), buildBatch(8, 1), other), 0, 5, func(_ int, offset int64, record loadgen.Record) {
			require.Equal(t, loadgen.Record{Key: []byte("key"), Value: []byte("value")}, record)
			offsets = append(offsets, offset)
		})
		require.Equal(t, []int64{5, 8}, offsets)
		require.EqualValues(t, 9, nextOffset)
		require.Equal(t, other, remainder)
	}
}

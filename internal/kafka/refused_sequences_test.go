package kafka

import (
	"hash/crc32"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"
)

func TestNoBatchOvertakesOneThatTheFrontEndRefused(t *testing.T) {
	h := startHarness(t)
	c := h.connect()
	produceSequence := func(sequence int32) int16 {
		const checksummedStart = 21
		var records kmsg.RecordBatch
		require.NoError(t, records.ReadFrom(buildBatch(10)))
		records.ProducerID, records.ProducerEpoch, records.FirstSequence = 1, 0, sequence
		records.CRC = int32(crc32.Checksum(records.AppendTo(nil)[checksummedStart:], crc32.MakeTable(crc32.Castagnoli)))
		return c.produce(newProduce(11, "late", 0, records.AppendTo(nil))).ErrorCode
	}
	require.NotZero(t, produceSequence(4))
	h.createTopic("late", 1, nil)
	requireCode(t, kerr.NotEnoughReplicas, produceSequence(5))
	requireCode(t, kerr.NotEnoughReplicas, produceSequence(6))
	for sequence := int32(4); sequence <= 6; sequence++ {
		requireCode(t, nil, produceSequence(sequence))
	}
}

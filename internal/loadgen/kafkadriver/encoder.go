package kafkadriver

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"

	"github.com/twmb/franz-go/pkg/kbin"
	"github.com/twmb/franz-go/pkg/kmsg"
)

// Positions in a record batch.
const (
	batchLengthEnd = 12
	checksumStart  = 17
	checksumEnd    = 21
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// encoder builds Produce requests in buffers that it reuses.
type encoder struct {
	request                    kmsg.ProduceRequest
	records, batchBytes, frame []byte
	compressed                 bytes.Buffer
}

// encodeRequest returns a request with one batch, valid until the next call.
func (e *encoder) encodeRequest(b *batch) []byte {
	s := b.stream
	e.records = e.records[:0]
	var offsetDelta int32
	for _, request := range b.appends {
		for _, content := range request.Records {
			const fixedBytes = 3 // attributes, timestamp delta and header count
			length := fixedBytes + kbin.VarintLen(offsetDelta) + getFieldBytes(content.Key) + getFieldBytes(content.Value)
			record := kmsg.Record{Length: int32(length), OffsetDelta: offsetDelta, Key: content.Key, Value: content.Value}
			e.records = record.AppendTo(e.records)
			offsetDelta++
		}
	}
	header := kmsg.RecordBatch{
		PartitionLeaderEpoch: -1, Magic: 2, LastOffsetDelta: b.recordCount - 1,
		FirstTimestamp: b.createTime.UnixMilli(), MaxTimestamp: b.createTime.UnixMilli(),
		ProducerID: s.producerID, ProducerEpoch: s.epoch, FirstSequence: b.baseSequence,
		NumRecords: b.recordCount, Records: e.records,
	}
	if compressor := s.client.driver.compressor; compressor != nil {
		e.compressed.Reset()
		records, codec := compressor.Compress(&e.compressed, e.records)
		header.Records, header.Attributes = records, int16(codec)
	}
	e.batchBytes = header.AppendTo(e.batchBytes[:0])
	binary.BigEndian.PutUint32(e.batchBytes[batchLengthEnd-4:], uint32(len(e.batchBytes)-batchLengthEnd))
	binary.BigEndian.PutUint32(e.batchBytes[checksumStart:], crc32.Checksum(e.batchBytes[checksumEnd:], castagnoli))

	if e.request.Topics == nil {
		d := s.client.driver
		e.request = kmsg.ProduceRequest{
			Version: d.produceVersion, Acks: -1, TimeoutMillis: int32(d.config.RequestTimeout.Milliseconds()),
			Topics: []kmsg.ProduceRequestTopic{{Topic: d.config.Topic, Partitions: make([]kmsg.ProduceRequestTopicPartition, 1)}},
		}
	}
	e.request.Topics[0].Partitions[0] = kmsg.ProduceRequestTopicPartition{Partition: s.partition.index, Records: e.batchBytes}
	e.frame = formatter.AppendRequest(e.frame[:0], &e.request, 0)
	return e.frame
}

func getFieldBytes(field []byte) int { return kbin.VarintLen(int32(len(field))) + len(field) }

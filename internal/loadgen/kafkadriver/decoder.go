package kafkadriver

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"

	"github.com/twmb/franz-go/pkg/kbin"
	"github.com/twmb/franz-go/pkg/kmsg"

	"pacelog/internal/loadgen"
)

var errUnexpectedResponse = errors.New("the Produce response matches no request")

func getResponseSize(prefix []byte) (int, error) {
	size := int(binary.BigEndian.Uint32(prefix))
	if size > maxResponseBytes {
		return 0, fmt.Errorf("response size %d is above %d bytes: the server may use TLS or another protocol", size, maxResponseBytes)
	}
	return size, nil
}

func getResponseBody(frame []byte, correlationID int32, isFlexible bool) ([]byte, error) {
	r := kbin.Reader{Src: frame}
	if received := r.Int32(); received != correlationID {
		return nil, fmt.Errorf("response has correlation ID %d, expected %d", received, correlationID)
	}
	if isFlexible {
		kmsg.SkipTags(&r)
	}
	return r.Src, r.Complete()
}

// decodeProduceResponse allocates nothing for an acknowledgement in a flexible version.
func (d *Driver) decodeProduceResponse(frame []byte, correlationID int32) (reply, error) {
	const minFlexibleVersion = 9
	isFlexible := d.produceVersion >= minFlexibleVersion
	body, err := getResponseBody(frame, correlationID, isFlexible)
	if err != nil {
		return reply{}, err
	}
	if r := (kbin.Reader{Src: body}); isFlexible && r.CompactArrayLen() == 1 && r.UnsafeCompactString() == d.config.Topic && r.CompactArrayLen() == 1 {
		if _, errorCode, offset := r.Int32(), r.Int16(), r.Int64(); errorCode == 0 && r.Ok() {
			return reply{baseOffset: max(offset, loadgen.UnknownOffset)}, nil
		}
	}
	response := kmsg.ProduceResponse{Version: d.produceVersion}
	if err := response.ReadFrom(body); err != nil {
		return reply{}, err
	}
	if len(response.Topics) != 1 || len(response.Topics[0].Partitions) != 1 {
		return reply{}, errUnexpectedResponse
	}
	for _, broker := range response.Brokers {
		d.setAddress(broker.NodeID, broker.Host, broker.Port)
	}
	return d.classify(&response.Topics[0].Partitions[0]), nil
}

// visitPlainBatches visits the records of the leading batches of data that have one uncompressed record and a valid
// CRC, from offset on. It returns the next offset and the remainder of data. Unlike kgo, it allocates nothing.
func visitPlainBatches(data []byte, group int, offset int64, visit loadgen.Visitor) (int64, []byte) {
	for len(data) > batchLengthEnd {
		size := batchLengthEnd + int(binary.BigEndian.Uint32(data[batchLengthEnd-4:]))
		var header kmsg.RecordBatch
		if size > len(data) || size < checksumEnd || header.ReadFrom(data[:size]) != nil {
			break
		}
		if header.Magic != 2 || header.Attributes != 0 || header.NumRecords != 1 || header.LastOffsetDelta != 0 ||
			header.FirstOffset < offset || uint32(header.CRC) != crc32.Checksum(data[checksumEnd:size], castagnoli) {
			break
		}
		fields := kbin.Reader{Src: header.Records}
		length := fields.Varint()
		isWhole := int(length) == len(fields.Src)
		_, _ = fields.Int8(), fields.Varlong() // attributes and timestamp delta
		offsetDelta := fields.Varint()
		record := loadgen.Record{Key: fields.VarintBytes(), Value: fields.VarintBytes()}
		if !isWhole || offsetDelta != 0 || !fields.Ok() {
			break
		}
		visit(group, header.FirstOffset, record)
		offset, data = header.FirstOffset+1, data[size:]
	}
	return offset, data
}

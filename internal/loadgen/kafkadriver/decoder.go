package kafkadriver

import (
	"encoding/binary"
	"hash/crc32"

	"github.com/twmb/franz-go/pkg/kbin"
	"github.com/twmb/franz-go/pkg/kmsg"

	"pacelog/internal/loadgen"
)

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

package batch

import (
	"encoding/binary"
	"math"
)

// The name of an HTTP producer is not part of its batches. They carry a hash of it instead, with the epoch and the sequence,
// as a producer ID from math.MinInt64 up to namedAppendIDEnd. To Kafka's clients, every negative ID means none.
const namedAppendIDEnd = math.MinInt64 / 2

// SetNamedAppendID stores 62 bits of hash, which must be equal for all attempts of one append.
func (b Batch) SetNamedAppendID(hash uint64) {
	binary.BigEndian.PutUint64(b[producerFieldStart:], 1<<63|hash>>2)
	b.finishHeader(b.GetRecordCount(), b.GetMaxTimestamp())
}

// HasNamedAppendID reports whether GetProducerID is from SetNamedAppendID.
func (b Batch) HasNamedAppendID() bool { return b.GetProducerID() < namedAppendIDEnd }

package batch

import "pacelog/internal/wire"

// EncodeRecordFields appends everything that a consumer sees of a record of b, except its offset. The result does
// not depend on how the records are compressed or divided into batches.
func (b Batch) EncodeRecordFields(encoded *wire.Writer, record *Record) {
	putNullable := func(value []byte) {
		encoded.PutBool(value == nil)
		encoded.PutBytes(value)
	}
	encoded.PutInt(int64(b.GetLeaderEpoch()))
	encoded.PutInt(b.GetProducerID())
	encoded.PutInt(record.Timestamp)
	putNullable(record.Key)
	putNullable(record.Value)
	for _, header := range record.Headers {
		encoded.PutString(header.Key)
		putNullable(header.Value)
	}
}

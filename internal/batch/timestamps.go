package batch

import (
	"cmp"
	"encoding/binary"
	"fmt"
)

// ErrInvalidTimestamp is the ErrInvalidRecord of CheckTimestamps.
var ErrInvalidTimestamp = fmt.Errorf("%w timestamp", ErrInvalidRecord)

// HasLogAppendTime reports whether the header's maximum timestamp replaces the timestamp of every record.
func (b Batch) HasLogAppendTime() bool { return b.getAttributes()&attributeLogAppendTime != 0 }

// SetLogAppendTime gives every record the timestamp appendTime, in Unix milliseconds. It changes only the header.
func (b Batch) SetLogAppendTime(appendTime int64) {
	binary.BigEndian.PutUint16(b[attributesPosition:], b.getAttributes()|attributeLogAppendTime)
	b.finishHeader(b.GetRecordCount(), appendTime)
}

func (b Batch) getTimestamp(record *parsedRecord) int64 {
	if b.HasLogAppendTime() {
		return b.GetMaxTimestamp()
	}
	return b.getBaseTimestamp() + record.timestampDelta
}

// CheckTimestamps requires each record that has a timestamp to have one from minTimestamp to maxTimestamp.
func (b Batch) CheckTimestamps(minTimestamp, maxTimestamp int64) error {
	var recordErr error
	err := b.inspectRecords(&fingerprinter{}, func(record parsedRecord) bool {
		timestamp := b.getTimestamp(&record)
		if timestamp != noTimestamp && (timestamp < minTimestamp || timestamp > maxTimestamp) {
			recordErr = fmt.Errorf("%w: record %d has %d, expected %d to %d",
				ErrInvalidTimestamp, record.offsetDelta, timestamp, minTimestamp, maxTimestamp)
		}
		return recordErr == nil
	})
	return cmp.Or(err, recordErr)
}

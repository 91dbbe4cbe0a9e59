package batch

import (
	"encoding/binary"
	"fmt"
)

// ErrInvalidTimestamp is the ErrInvalidRecord of Rules.LimitsTimestamps.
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

package kafka

import (
	"errors"

	"pacelog/internal/batch"
)

// recordErrorBytes is the most memory that one batch.RecordError takes, together with its encoding in the response.
const recordErrorBytes = 320

// limitRecordErrors shortens the list of invalid records in err, so that a request keeps about batch.MaxRecordErrors, and
// only as many as it has memory for. A client reports an unlisted record as refused for the sake of others, which is safe.
func (p *produce) limitRecordErrors(err error) {
	invalid, hasRecords := errors.AsType[*batch.InvalidRecordsError](err)
	if !hasRecords {
		return
	}
	count := max(1, min(len(invalid.Records), batch.MaxRecordErrors-p.recordErrorCount))
	for count > 1 && !p.reserveExpansion(count*recordErrorBytes) { // partitionOverheadBytes covers one
		count /= 2
	}
	p.recordErrorCount += count
	invalid.Records = append([]batch.RecordError(nil), invalid.Records[:count]...)
}

// writeRecordErrors writes the field record_errors of KIP-467, by which clients tell the invalid records from the others.
func (e *encoder) writeRecordErrors(err error) {
	invalid, hasRecords := errors.AsType[*batch.InvalidRecordsError](err)
	if !hasRecords {
		e.writeLength(0)
		return
	}
	e.writeLength(len(invalid.Records))
	for _, record := range invalid.Records {
		e.writeInt32(int32(record.Index))
		e.writeNullableString(&record.Message)
		e.writeNoTags()
	}
}

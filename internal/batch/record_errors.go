package batch

import (
	"fmt"
	"strings"
)

// MaxRecordErrors bounds InvalidRecordsError.Records. It is the most that librdkafka puts into a batch by default.
const MaxRecordErrors = 10_000

// maxIndexesInMessage bounds the indexes that InvalidRecordsError.Error lists.
const maxIndexesInMessage = 20

// RecordError identifies one invalid record by its index in the batch.
type RecordError struct {
	Index   int    `json:"index"`
	Message string `json:"message"`
}

// InvalidRecordsError refuses a well-formed batch because of some of its records. It wraps ErrInvalidTimestamp if only
// timestamps are invalid, and otherwise ErrInvalidRecord.
type InvalidRecordsError struct {
	// Records has the first MaxRecordErrors invalid records in order, and Count is the number of all.
	Records []RecordError
	Count   int

	cause error
}

// addRecord formats the message only for a record that is listed.
func (e *InvalidRecordsError) addRecord(index int64, cause error, format string, arguments ...any) {
	if e.Count++; e.cause != ErrInvalidRecord { // errors.Is would match ErrInvalidTimestamp too
		e.cause = cause
	}
	if len(e.Records) < MaxRecordErrors {
		e.Records = append(e.Records, RecordError{int(index), fmt.Sprintf(format, arguments...)})
	}
}

func (e *InvalidRecordsError) Unwrap() error { return e.cause }

// Error describes the first record, and lists the next ones for clients that cannot receive Records.
func (e *InvalidRecordsError) Error() string {
	var message strings.Builder
	fmt.Fprintf(&message, "%v at index %d: %s", e.cause, e.Records[0].Index, e.Records[0].Message)
	if e.Count > 1 {
		fmt.Fprintf(&message, "; %d records are invalid, at indexes", e.Count)
		listed := e.Records[:min(len(e.Records), maxIndexesInMessage)]
		for _, record := range listed {
			fmt.Fprint(&message, " ", record.Index)
		}
		if e.Count > len(listed) {
			message.WriteString(" ...")
		}
	}
	return message.String()
}

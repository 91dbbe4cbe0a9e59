// Package history records what real clients send to a cluster and receive from it, and checks the record
// against the promises P1 to P4 of docs/guarantees.md. A Recorder runs its own clients and sees every attempt. A
// Ledger takes the outcomes that a stock client library reports.
package history

import (
	"fmt"
	"time"

	"pacelog/internal/ids"
)

// Outcome is what a producer knows about an append.
type Outcome uint8

// The outcomes.
const (
	Refused Outcome = iota // every attempt was answered with "nothing was written"
	Unknown
	Acknowledged
)

// Append is one batch with all of its attempts. Its ID is its index in Partition.Appends, and the appends of
// one producer are sent in the order of their IDs. Times count from the start of the recording.
type Append struct {
	// CallTime is the start of the first attempt that was not refused.
	CallTime, ReturnTime time.Duration
	Offset               int64 // if acknowledged
	Producer             int32
	RecordCount          uint8
	Outcome              Outcome
}

// Retry is a further acknowledgement of an acknowledged append.
type Retry struct {
	Append int32
	Offset int64
}

// RecordID is a record's append and its index in the batch.
type RecordID struct {
	Append, Index int32
}

// foreignRecord stands for a key or value that no producer sent.
var foreignRecord = RecordID{Append: -1}

// Record is a record as a reader received it.
type Record struct {
	Offset int64
	RecordID
}

// Read is an answered fetch, HTTP read or latest-offset query.
type Read struct {
	CallTime, ReturnTime time.Duration
	// Records is everything that the answer holds of the offsets [StartOffset, NextOffset).
	Records                 []Record
	StartOffset, NextOffset int64
	LogEnd                  int64 // the answer's high watermark or label
	LogStart                int64
	HasLogStart             bool // a latest-offset query has none
	// Only an HTTP read has a label with these.
	AppliedIndex    uint64
	CompactionPoint int64
	IsLabelled      bool
	Node            ids.Node
	IsLinearizable  bool
	// IsOutOfRange means that the answer only says that StartOffset is outside the log. Readers ask only for
	// offsets up to a log end that they have seen.
	IsOutOfRange bool
}

// Partition is the history of one log group, which nobody else writes to.
type Partition struct {
	Appends []Append
	Retries []Retry
	Reads   []Read
	// FatalErrors are answers to appends that make a standard client give up or renumber its batches.
	FatalErrors []string
	// The log's bounds after the last append and the last read.
	LogStart, LogEnd, CompactionPoint int64
}

// History is the record of one topic.
type History struct {
	Partitions []*Partition
	// IsCompacted and HasRetention say which removals the topic's settings permit.
	IsCompacted, HasRetention bool
	// MinRetainedRecordCount is how many offsets retention must leave in a partition.
	MinRetainedRecordCount int64
}

// Kind names a promise and the way in which it was broken.
type Kind string

// The kinds of violation.
const (
	Lost            Kind = "P1 lost"
	Diverged        Kind = "P2 diverged"
	Gap             Kind = "P2 gap"
	Reordered       Kind = "P2 reordered"
	Corrupted       Kind = "P2 corrupted"
	NotLinearizable Kind = "P3 not linearizable"
	WrongLabel      Kind = "P3 wrong label"
	OutOfRange      Kind = "P3 valid offset out of range"
	Duplicated      Kind = "P4 duplicated"
	HalfApplied     Kind = "P4 half-applied"
	RefusedWritten  Kind = "P4 refused but written"
	FatalError      Kind = "P4 fatal error"
)

// Violation is one broken promise.
type Violation struct {
	Kind      Kind
	Partition int
	Detail    string
}

func (v Violation) Error() string {
	return fmt.Sprintf("%s: partition %d: %s", v.Kind, v.Partition, v.Detail)
}

func (r *Read) String() string {
	return fmt.Sprintf("the read of [%d, %d) at node %d (%v to %v, log end %d)", r.StartOffset, r.NextOffset, r.Node, r.CallTime, r.ReturnTime, r.LogEnd)
}

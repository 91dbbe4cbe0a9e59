package loadgen

import (
	"context"
	"time"
)

// Offsets with a special meaning.
const (
	EarliestOffset int64 = -2 // as a read position: the oldest record that the group still holds
	UnknownOffset  int64 = -1 // in an acknowledgement: written, but the server did not say where
)

// Stream is one producer's ordered traffic to one group. Producers and clients are numbered from 0.
type Stream struct {
	Producer int
	Client   int // streams with the same client share their connections
	Group    int
	Library  string // of the client; see Workload
}

// Record is a key and a value. The verifier needs only the value, so a driver may drop the key.
type Record struct {
	Key, Value []byte
}

// Visitor receives a record that is valid until it returns. Calls for one group are sequential and in
// the order of the log; calls for different groups may be concurrent.
type Visitor func(group int, offset int64, record Record)

// Driver adapts a system under test. A group is a partition, a stream or a shard, numbered from 0. An
// offset is any position that increases within a group, by one within an Append.
type Driver interface {
	GetGroupCount() int
	// Prepare is called once, before the clock starts, to connect and to register producers.
	Prepare(ctx context.Context, streams []Stream) error
	// Send writes the records at most once, after the stream's earlier appends. It does not block, and
	// calls for one stream are sequential. The driver retries until about Append.Deadline, then calls
	// Acknowledge or Fail exactly once, from any goroutine.
	Send(request *Append)
	// GetEndOffsets returns, for every group, the offset that follows its last acknowledged record.
	GetEndOffsets(ctx context.Context) ([]int64, error)
	// Read is one consumer. It follows each group in positions from that offset until ctx ends, and
	// retries whatever can be retried. It returns once no call to visit is in progress.
	Read(ctx context.Context, positions map[int]int64, visit Visitor) error
}

// Outcome is what is known about an append that was not acknowledged.
type Outcome uint8

// The outcomes.
const (
	Refused   Outcome = iota // certainly not written; the verifier fails if it appears
	Uncertain                // possibly written
)

// Append is a batch of records of one workload key; a payload file replaces the records' own keys. It is recycled
// by Acknowledge and Fail.
type Append struct {
	Stream   int // index into the argument of Prepare
	Group    int
	Records  []Record
	Deadline time.Time

	source        *source
	key           int
	firstSequence uint32
	scheduled     time.Duration // since the start of the run
	isMeasured    bool
	buffer        []byte
}

// Acknowledge reports that the records are stored from baseOffset on, which may be UnknownOffset.
func (a *Append) Acknowledge(baseOffset int64) {
	runner := a.source.runner
	if a.isMeasured {
		runner.acknowledgedBytes.Add(a.source.getBatchBytes())
		runner.recorder.recordAcknowledgement(a.source.index, a.Group, len(a.Records), a.scheduled, runner.GetElapsed())
	}
	if runner.verifier != nil {
		runner.verifier.recordAcknowledgement(a.getID(), len(a.Records), baseOffset)
	}
	a.source.release(a, true)
}

// Fail reports that the driver has given up.
func (a *Append) Fail(outcome Outcome) {
	runner := a.source.runner
	if a.isMeasured {
		runner.recorder.recordFailure(a.Group)
	}
	if runner.verifier != nil && outcome == Refused {
		runner.verifier.recordRefusal(a.getID(), len(a.Records))
	}
	a.source.release(a, false)
}

// CountRetry reports an attempt that did not succeed, by cause. isRefusal marks an overload refusal.
func (a *Append) CountRetry(cause string, isRefusal bool) {
	if a.isMeasured {
		a.source.runner.recorder.recordRetry(a.source.index, a.Group, len(a.Records), a.scheduled, cause, isRefusal)
	}
}

// IsMergeable reports whether a driver may send this append in one batch with its predecessor. A preload, and a
// workload with a batch size of its own, keep their batches.
func (a *Append) IsMergeable() bool { return a.isMeasured && len(a.Records) == 1 }

// CountMerge reports that the driver sent this append in one batch with its predecessor.
func (a *Append) CountMerge() {
	if a.isMeasured {
		a.source.runner.recorder.mergedCount.Add(int64(len(a.Records)))
	}
}

func (a *Append) getID() recordID {
	return recordID{workload: a.source.index, key: a.key, sequence: a.firstSequence}
}

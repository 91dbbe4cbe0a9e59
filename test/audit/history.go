package main

import (
	"compress/gzip"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"sync"
	"time"
)

// Group identifies a log group, which is a Kafka partition.
type Group struct {
	Topic      string
	Partition  int32
	Generation int `json:",omitempty"` // Distinguishes topics that had the same name.
}

var metadataGroup = Group{}

func (g Group) String() string {
	if g == metadataGroup {
		return "metadata"
	}
	return fmt.Sprintf("%s:%d", g.Topic, g.Partition)
}

// Interval spans a request and its response, measured from the start of the run.
type Interval struct{ Start, End time.Duration }

// Record is a sent or received record. ID travels in a header, so tombstones have one too, or else is the key.
type Record struct {
	Offset      int64
	ID          string
	Key         string
	IsTombstone bool `json:",omitempty"`
	IsCorrupt   bool `json:",omitempty"` // The received value differs from the one that ID determines.
}

// Outcomes of an append attempt.
const (
	outcomeAcknowledged = "acknowledged"
	outcomeUnwritten    = "unwritten"
	outcomeUnknown      = "unknown"
)

// Append is one attempt to write Records atomically. Attempts of one append share their record IDs.
type Append struct {
	Group
	Interval
	Client    string
	IsOrdered bool // The client's appends must be stored in Sequence order.
	Sequence  int64
	Records   []Record
	Outcome   string
	Offset    int64 // Of the first record; -1 if the response has none.
}

// Read is a response that accounts for the offsets in [From, Next).
type Read struct {
	Group
	Interval
	Client          string
	IsLinearizable  bool
	IsFinal         bool // Part of a scan of one replica after the load has ended.
	IsOutOfRange    bool
	From, Next      int64
	LogStart        int64 // 0 if the response has no label.
	LogEnd          int64 // -1 if the response has no label.
	CompactionPoint int64 // -1 if the response has no label.
	MinLogEnd       int64 // Implied by the request's min_offset.
	Node            int
	Term            int64
	IsLeader        bool
	AppliedIndex    int64
	Records         []Record
}

// Lookup is an answer to a request for the latest record of Key. Record is nil for unknown_key.
type Lookup struct {
	Group
	Interval
	Key    string
	Record *Record
}

// Transaction is one transaction of a producer. Its Outcome is outcomeAcknowledged if its commit succeeded, and
// outcomeUnwritten if its producer never requested a commit.
type Transaction struct {
	Interval
	Outcome string
	Appends []Append // One record each.
}

// OffsetOperation is a commit or a fetch of a consumer group's offset. One client commits increasing values.
type OffsetOperation struct {
	Interval
	ConsumerGroup  string
	IsCommit       bool
	IsAcknowledged bool
	Value          int64
}

// Assertion is an observation whose expected value the documentation fixes.
type Assertion struct {
	Time                               time.Duration
	Promise, Subject, Expected, Actual string
}

// LeaderChange is an election as the admin API reports it.
type LeaderChange struct {
	Group  string    `json:"group"`
	Term   int64     `json:"term"`
	Leader int       `json:"leader"`
	Reason string    `json:"reason"`
	Detail string    `json:"detail"`
	Time   time.Time `json:"time"`
}

// Fault is the time during which an injected fault was active.
type Fault struct {
	Interval
	Name string
}

// History holds everything that the clients of one run sent and received.
type History struct {
	mutex     sync.Mutex
	StartTime time.Time
	// HasStrictLeadership means that the faults never force a second election within a minute.
	HasStrictLeadership bool
	ConsumerGroups      []string // Each must receive all of consumerGroupTopic, in reads with its name as Client.
	Appends             []Append
	Reads               []Read
	Lookups             []Lookup
	Transactions        []Transaction
	CommittedReads      []Read // Of the transactions' topics, with the isolation read_committed.
	OffsetOperations    []OffsetOperation
	Assertions          []Assertion
	LeaderChanges       []LeaderChange
	Faults              []Fault
	StartAndExitTimes   []time.Duration // of the nodes' processes
}

func (h *History) getTime() time.Duration { return time.Since(h.StartTime) }

func (h *History) endInterval(start time.Duration) Interval { return Interval{start, h.getTime()} }

func addEvent[T any](h *History, events *[]T, event T) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	*events = append(*events, event)
}

func (h *History) addAssertion(promise, subject string, expected, actual any) {
	addEvent(h, &h.Assertions, Assertion{h.getTime(), promise, subject, fmt.Sprint(expected), fmt.Sprint(actual)})
}

func (h *History) saveFile(path string) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	writer, _ := gzip.NewWriterLevel(file, gzip.BestSpeed) // Fails only for an invalid level.
	return errors.Join(json.NewEncoder(writer).Encode(h), writer.Close(), file.Close())
}

func loadHistory(path string) (*History, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	reader, err := gzip.NewReader(file)
	if err != nil {
		return nil, err
	}
	history := &History{}
	return history, json.NewDecoder(reader).Decode(history)
}

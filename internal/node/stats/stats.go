// Package stats holds a node's counters and rate meters.
package stats

import (
	"sort"
	"time"
)

// LatencyBounds are the upper bounds of the buckets of Counters.AppendLatency.
var LatencyBounds = [...]time.Duration{
	500 * time.Microsecond, time.Millisecond, 2 * time.Millisecond, 3 * time.Millisecond, 5 * time.Millisecond,
	7 * time.Millisecond, 10 * time.Millisecond, 15 * time.Millisecond, 20 * time.Millisecond, 30 * time.Millisecond,
	40 * time.Millisecond, 50 * time.Millisecond, 75 * time.Millisecond, 100 * time.Millisecond,
	250 * time.Millisecond, 500 * time.Millisecond, time.Second, 5 * time.Second,
}

// Counters count from the start of the process.
type Counters struct {
	AppendCount    int64 `json:"append_count"` // batches
	RecordCount    int64 `json:"record_count"`
	AppendBytes    int64 `json:"append_bytes"`
	DuplicateCount int64 `json:"duplicate_count"`
	RefusalCount   int64 `json:"refusal_count"` // by admission control
	ReadBytes      int64 `json:"read_bytes"`
	// These count the transactions that this node has ended as their coordinator. Timeouts are part of the aborts.
	TransactionCommitCount  int64 `json:"transaction_commit_count"`
	TransactionAbortCount   int64 `json:"transaction_abort_count"`
	TransactionTimeoutCount int64 `json:"transaction_timeout_count"`
	// AppendLatency counts acknowledged appends per bucket, not cumulatively. The last is unbounded.
	AppendLatency          [len(LatencyBounds) + 1]int64 `json:"append_latency"`
	AppendLatencySum       time.Duration                 `json:"append_latency_sum_ns"`
	SlowAppendCount        int64                         `json:"slow_append_count"` // above the latency target
	CheckpointInstallCount int64                         `json:"checkpoint_install_count"`
	LeaderWithGapCount     int64                         `json:"leader_with_gap_count"`
	DamagedRangeCount      int64                         `json:"damaged_range_count"`
	ReusedBytes            int64                         `json:"reused_bytes"`            // of quarantined segments
	CompressionSavedBytes  int64                         `json:"compression_saved_bytes"` // of the entries in the WAL
	LeaderChanges          map[string]int64              `json:"leader_changes"`          // elections won here, by reason
	HeldTransfers          map[string]int64              `json:"held_transfers"`          // decisions not to move, by reason
}

// Traffic counts appended records and their size.
type Traffic struct {
	RecordCount int64 `json:"record_count"`
	Bytes       int64 `json:"bytes"`
}

// Add increases t by other.
func (t *Traffic) Add(other Traffic) {
	t.RecordCount += other.RecordCount
	t.Bytes += other.Bytes
}

func (c *Counters) ObserveAppend(appended Traffic, latency, latencyTarget time.Duration) {
	c.AppendCount++
	if latency > latencyTarget {
		c.SlowAppendCount++
	}
	c.RecordCount += appended.RecordCount
	c.AppendBytes += appended.Bytes
	c.AppendLatencySum += latency
	c.AppendLatency[sort.Search(len(LatencyBounds), func(i int) bool { return latency <= LatencyBounds[i] })]++
}

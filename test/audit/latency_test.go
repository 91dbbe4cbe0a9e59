package main

import (
	"strings"
	"testing"
	"time"
)

func TestLatencyIncludesRetriesAndNamesTheFault(t *testing.T) {
	buildAttempt := func(id string, start, end time.Duration, outcome string) Append {
		return Append{Interval: Interval{start * time.Second, end * time.Second}, Records: []Record{{ID: id}}, Outcome: outcome}
	}
	history := &History{
		Faults: []Fault{{Interval{10 * time.Second, 21 * time.Second}, "kill"}, {Interval{20 * time.Second, 30 * time.Second}, "pause"}},
		Appends: []Append{
			buildAttempt("a", 1, 2, outcomeAcknowledged),
			buildAttempt("a", 40, 45, outcomeAcknowledged), // A duplicate.
			buildAttempt("b", 11, 12, outcomeAcknowledged),
			buildAttempt("b", 9, 11, outcomeUnknown),
			buildAttempt("c", 19, 21, outcomeAcknowledged),
			buildAttempt("d", 31, 35, outcomeAcknowledged),
			buildAttempt("e", 50, 60, outcomeUnknown),
		},
	}
	var output strings.Builder
	writeLatencies(&output, history)
	expected := "latency with kill: 1 appends, p50 3000 ms, p99 3000 ms, max 3000 ms " +
		"latency with no fault: 1 appends, p50 1000 ms, p99 1000 ms, max 1000 ms " +
		"latency with pause: 1 appends, p50 4000 ms, p99 4000 ms, max 4000 ms " +
		"latency with several faults: 1 appends, p50 2000 ms, p99 2000 ms, max 2000 ms"
	if actual := strings.Join(strings.Fields(output.String()), " "); actual != expected {
		t.Errorf("got %q, expected %q", actual, expected)
	}
}

package main

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"time"
)

const (
	// faultAftermath is how long a fault is held responsible after its end, for restarts and catch-up.
	faultAftermath = 2 * time.Second

	noFault       = "no fault"
	severalFaults = "several faults"
)

// listAcknowledgedAppends returns the time from each append's first attempt to its first acknowledgement.
func listAcknowledgedAppends(history *History) (intervals []Interval) {
	attempts := slices.SortedFunc(slices.Values(history.Appends), func(a, b Append) int { return cmp.Compare(a.Start, b.Start) })
	startTimes, isAcknowledged := map[string]time.Duration{}, map[string]bool{}
	for _, attempt := range attempts {
		id := attempt.Records[0].ID
		if _, isStarted := startTimes[id]; !isStarted {
			startTimes[id] = attempt.Start
		}
		if attempt.Outcome == outcomeAcknowledged && !isAcknowledged[id] {
			isAcknowledged[id] = true
			intervals = append(intervals, Interval{startTimes[id], attempt.End})
		}
	}
	return intervals
}

// findCause names the kind of fault that overlaps interval.
func findCause(faults []Fault, interval Interval) string {
	cause := noFault
	for _, fault := range faults {
		if fault.Start > interval.End || fault.End+faultAftermath < interval.Start {
			continue
		}
		if cause != noFault && cause != fault.Name {
			return severalFaults
		}
		cause = fault.Name
	}
	return cause
}

// writeLatencies reports and checks nothing: most producers are closed-loop, and the disks are emulated.
func writeLatencies(output io.Writer, history *History) {
	latenciesByCause := map[string][]time.Duration{}
	for _, interval := range listAcknowledgedAppends(history) {
		cause := findCause(history.Faults, interval)
		latenciesByCause[cause] = append(latenciesByCause[cause], interval.End-interval.Start)
	}
	for _, cause := range slices.Sorted(maps.Keys(latenciesByCause)) {
		latencies := slices.Sorted(slices.Values(latenciesByCause[cause]))
		getPercentile := func(percent int) int64 { return latencies[(len(latencies)*percent-1)/100].Milliseconds() }
		fmt.Fprintf(output, "latency with %-16s %7d appends, p50 %5d ms, p99 %5d ms, max %5d ms\n",
			cause+":", len(latencies), getPercentile(50), getPercentile(99), getPercentile(100))
	}
}

package main

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"time"
)

// The promises that a history is checked against.
const (
	promiseDurable       = "P1 acknowledged appends survive"
	promiseSameOrder     = "P2 one record per offset"
	promiseNoGaps        = "P2 no gaps"
	promiseIntact        = "P2 records are intact"
	promiseReplicasEqual = "P2 cluster verify finds equal replicas"
	promiseLinearizable  = "P3 leader reads reflect acknowledgements"
	promiseLabelled      = "P3 local reads are labelled"
	promiseAtMostOnce    = "P4 at most once"
	promiseAtomic        = "P4 never half applied"
	promiseUnwritten     = "P4 refused appends write nothing"
	promiseAppendOrder   = "appends keep their order"
	promiseNamedProducer = "named producer responses"
	promiseCompaction    = "compaction keeps the latest record"
	promiseTombstones    = "deleted keys stay deleted"
	promiseOffsets       = "consumer group offsets"
	promiseDelivery      = "consumers receive every record"
	promiseOneLeader     = "one leader per term"
	promiseOneMinute     = "S3 one-minute rule"
	promiseInflightCap   = "S1 catch-up bytes in flight are capped"
	promiseShutdown      = "SIGTERM hands over and exits with 0"
	promiseDrain         = "drain, safe-to-stop and rolling restart"
	promiseDecommission  = "decommission empties the node"
	promiseRetention     = "old retention settings delete nothing"
	promiseFullDisk      = "shorter retention frees full disks"
	promiseKafkaProducer = "Kafka producer responses"
	promiseKafkaMetadata = "Kafka metadata is consistent"
	promiseTopicID       = "Metadata names no deleted topic"
	promiseUnconfirmed   = "an unconfirmed topic is not described"
	promiseRetentionAge  = "retention by age"
	promiseRetentionSize = "retention by size"
	promiseDeleteRecords = "DeleteRecords sets the log start"
	promiseOffsetByTime  = "ListOffsets finds offsets by time"
	promiseExpiry        = "an expired producer is not forgotten"
	promiseProducerLimit = "the producer limit refuses and forgets nobody"
	promiseAccess        = "logins and rights"
	promiseLimits        = "invalid requests are refused"
	promiseFullStart     = "a start on a full disk"
	promiseAvailability  = "a majority accepts appends"
	promisePlacement     = "replica placement"
	promiseLogBound      = "S3 the uncompacted log is bounded"
	promiseMemory        = "memory stays within the limit"
	promiseDeferral      = "a congested disk defers its flush"
	promiseCompression   = "leaders compress small batches"
	promiseReuse         = "a repair reuses quarantined segments"
	promiseErasure       = "replaced values are erased by the deadline"
	promiseBackup        = "a backup restores acknowledged appends"
	promiseUpgrade       = "rollback until the upgrade is finalized"
	promiseFetchSession  = "P3 fetch sessions reflect acknowledgements"
	promiseLookup        = "a lookup returns the latest record"
	promiseTransaction   = "a transaction is durable and atomic"
	promiseIsolation     = "read_committed returns committed records"
	promiseExactlyOnce   = "a transactional copy has each record once"
	promiseFencing       = "an earlier transactional producer is fenced"
	promiseDirectories   = "a missing or foreign directory is refused"
	promiseDeletion      = "a deleted topic acknowledges no append"
	promiseRecovery      = "the cluster recovers"
)

type verdict struct {
	checkCounts map[string]int
	violations  map[string][]string
}

func (v *verdict) require(promise string, isMet bool, format string, arguments ...any) {
	v.checkCounts[promise]++
	if !isMet {
		v.violations[promise] = append(v.violations[promise], fmt.Sprintf(format, arguments...))
	}
}

func (v *verdict) writeReport(output io.Writer) {
	for _, promise := range slices.Sorted(maps.Keys(v.checkCounts)) {
		violations := v.violations[promise]
		fmt.Fprintf(output, "%-45s %9d checks %7d violations\n", promise, v.checkCounts[promise], len(violations))
		for _, violation := range violations[:min(5, len(violations))] {
			fmt.Fprintf(output, "    VIOLATION %s\n", violation)
		}
	}
}

func checkHistory(history *History) *verdict {
	v := &verdict{map[string]int{}, map[string][]string{}}
	groups := map[Group]bool{}
	for _, attempt := range history.Appends {
		groups[attempt.Group] = true
	}
	for _, read := range history.Reads {
		groups[read.Group] = true
	}
	recordGroups := map[string]Group{}
	for group := range groups {
		for id := range checkGroup(v, history, group) {
			other, isStored := recordGroups[id]
			v.require(promiseAtMostOnce, !isStored, "%s is in %v and in %v", id, other, group)
			recordGroups[id] = group
		}
	}
	checkOffsets(v, history.OffsetOperations)
	checkLeaderChanges(v, history)
	checkTransactions(v, history)
	for _, a := range history.Assertions {
		v.require(a.Promise, a.Expected == a.Actual, "%v %s: expected %s, got %s", a.Time, a.Subject, a.Expected, a.Actual)
	}
	return v
}

// checkOffsets requires each fetch to return a committed value that no acknowledged commit had replaced when
// the fetch started. A commit of unknown outcome may take effect at any later time.
func checkOffsets(v *verdict, operations []OffsetOperation) {
	commits := map[string]map[int64]OffsetOperation{}
	acknowledged := map[string]timeline{}
	for _, operation := range operations {
		name := operation.ConsumerGroup
		if commits[name] == nil {
			commits[name] = map[int64]OffsetOperation{-1: {IsAcknowledged: true}} // -1 is the initial value.
		}
		if operation.IsCommit {
			commits[name][operation.Value] = operation
			if operation.IsAcknowledged {
				acknowledged[name] = append(acknowledged[name], sample{operation.End, operation.Value})
			}
		}
	}
	for _, fetch := range operations {
		if fetch.IsCommit {
			continue
		}
		commit, exists := commits[fetch.ConsumerGroup][fetch.Value]
		latest := acknowledged[fetch.ConsumerGroup].getMaxBefore(fetch.Start)
		v.require(promiseOffsets, exists && commit.Start <= fetch.End && (fetch.Value >= latest || !commit.IsAcknowledged),
			"%s %v: fetched offset %d after offset %d was acknowledged", fetch.ConsumerGroup, fetch.Interval, fetch.Value, latest)
	}
}

// isChangeExplained reports whether a command caused change, or it is near a start, an exit or a fault. Load and slow
// disks are no such fault.
func isChangeExplained(history *History, change LeaderChange) bool {
	const margin = 15 * time.Second
	changeTime := change.Time.Sub(history.StartTime)
	return change.Reason == "operator" || strings.Contains(change.Reason, "recover") ||
		slices.ContainsFunc(history.StartAndExitTimes, func(eventTime time.Duration) bool { return (changeTime - eventTime).Abs() < margin }) ||
		slices.ContainsFunc(history.Faults, func(fault Fault) bool {
			isNear := fault.Start <= changeTime && changeTime <= fault.End+margin
			isLoad := slices.Contains([]string{"overload", "congestion", "slow-disk"}, fault.Name)
			return isNear && !isLoad || fault.Name == "wrong-clock" // which may have dated the change
		})
}

// checkLeaderChanges requires a minute before each transfer and each unexplained election, and with HasStrictLeadership
// between any two changes. A group's first election is not a change.
// The tolerance covers the duration of the elections.
func checkLeaderChanges(v *verdict, history *History) {
	const minimumInterval = time.Minute - time.Second
	changes := slices.SortedFunc(slices.Values(history.LeaderChanges), func(a, b LeaderChange) int {
		return cmp.Or(cmp.Compare(a.Group, b.Group), cmp.Compare(a.Term, b.Term))
	})
	var previous LeaderChange
	for _, change := range changes {
		if change.Group == previous.Group {
			isExplained := isChangeExplained(history, change)
			if change.Leader == previous.Leader && (isExplained || change.Term == previous.Term) {
				continue
			}
			isTransfer := slices.Contains([]string{"balance", "overload", "gap", "drain", "replica removal", "slow link", "latency", "appends failing"}, change.Reason)
			if (isTransfer || !isExplained || history.HasStrictLeadership) && previous.Reason != "first election" {
				interval := change.Time.Sub(previous.Time)
				v.require(promiseOneMinute, interval >= minimumInterval, "%s at %v: node %d (%s) to node %d (%s) after %v", change.Group,
					change.Time.Sub(history.StartTime), previous.Leader, previous.Reason, change.Leader, change.Reason, interval)
			}
		}
		previous = change
	}
}

type sample struct {
	time  time.Duration
	value int64
}

// timeline is a series in which time and value never decrease.
type timeline []sample

func buildTimeline(samples []sample) timeline {
	slices.SortFunc(samples, func(a, b sample) int { return cmp.Compare(a.time, b.time) })
	for i := 1; i < len(samples); i++ {
		samples[i].value = max(samples[i].value, samples[i-1].value)
	}
	return samples
}

// getMaxBefore returns the largest value before limit, or -1.
func (t timeline) getMaxBefore(limit time.Duration) int64 {
	index, _ := slices.BinarySearchFunc(t, limit, func(s sample, limit time.Duration) int { return cmp.Compare(s.time, limit) })
	if index == 0 {
		return -1
	}
	return t[index-1].value
}

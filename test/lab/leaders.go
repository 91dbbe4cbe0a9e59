package lab

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"pacelog/internal/ids"
	"pacelog/internal/loadgen"
	"pacelog/internal/node"
)

// flapSeconds is the period in which a group should change its leader at most once.
const flapSeconds = 60

// LeaderChange is an election during the load.
type LeaderChange struct {
	Seconds        float64   `json:"seconds"`
	Group          ids.Group `json:"group_id"`
	Term           uint64    `json:"term"`
	PreviousLeader ids.Node  `json:"previous_leader"`
	Leader         ids.Node  `json:"leader"`
	Reason         string    `json:"reason"`
	Detail         string    `json:"detail,omitempty"`
	// IsFirstFailure marks the change that replaced a leader after the first fault of its node.
	IsFirstFailure bool `json:"is_first_failure"`
}

// Failover is what a fault did to the groups that its nodes led, until the next step on those nodes.
type Failover struct {
	Event      Event `json:"event"`
	LedCount   int   `json:"led_count"`
	MovedCount int   `json:"moved_count"`
	// The times from the fault until the first and the last new leader was elected.
	FirstElection loadgen.Millis `json:"first_election_ms"`
	LastElection  loadgen.Millis `json:"last_election_ms"`
}

// Leadership summarizes the elections of the topic's groups.
type Leadership struct {
	CountByReason map[string]int64 `json:"count_by_reason"`
	// The most changes of one group in any 60 s, with and without those that are marked IsFirstFailure.
	MaxPerMinute                    int             `json:"max_per_minute"`
	MaxPerMinuteWithoutFirstFailure int             `json:"max_per_minute_without_first_failure"`
	Failovers                       []Failover      `json:"failovers"`
	Changes                         []*LeaderChange `json:"changes"`
}

// summarizeLeadership needs the elections from before startTime too, for the leaders at that time.
func summarizeLeadership(elections map[election]node.LeaderChange, events []Event, startTime time.Time) Leadership {
	summary := Leadership{CountByReason: map[string]int64{}}
	histories := map[ids.Group][]*LeaderChange{}
	for _, key := range slices.SortedFunc(maps.Keys(elections), func(a, b election) int { return cmp.Compare(a.term, b.term) }) {
		record, history := elections[key], histories[key.group]
		change := &LeaderChange{
			Seconds: record.Time.Sub(startTime).Seconds(), Group: key.group, Term: key.term,
			PreviousLeader: ids.NoNode, Leader: record.Leader, Reason: record.Reason, Detail: record.Detail,
		}
		if len(history) > 0 {
			change.PreviousLeader = history[len(history)-1].Leader
		}
		histories[key.group] = append(history, change)
		if change.Seconds >= 0 {
			summary.Changes = append(summary.Changes, change)
			summary.CountByReason[change.Reason]++
		}
	}
	slices.SortFunc(summary.Changes, func(a, b *LeaderChange) int {
		return cmp.Or(cmp.Compare(a.Seconds, b.Seconds), cmp.Compare(a.Group, b.Group))
	})
	hasFailed := map[ids.Node]bool{}
	for index, event := range events {
		if event.isFault {
			summary.Failovers = append(summary.Failovers, findFailover(histories, event, events[index+1:], hasFailed))
		}
	}
	for _, history := range histories {
		history = slices.DeleteFunc(history, func(change *LeaderChange) bool { return change.Seconds < 0 })
		summary.MaxPerMinute = max(summary.MaxPerMinute, getMaxPerMinute(history))
		history = slices.DeleteFunc(history, func(change *LeaderChange) bool { return change.IsFirstFailure })
		summary.MaxPerMinuteWithoutFirstFailure = max(summary.MaxPerMinuteWithoutFirstFailure, getMaxPerMinute(history))
	}
	return summary
}

// findFailover also marks first failures, and adds the event's nodes to hasFailed.
func findFailover(histories map[ids.Group][]*LeaderChange, event Event, later []Event, hasFailed map[ids.Node]bool) Failover {
	// An election that the fault caused may end shortly after the fault does.
	const graceSeconds = 1
	isTarget := func(id int) bool { return slices.Contains(event.Nodes, id) }
	next := slices.IndexFunc(later, func(other Event) bool { return slices.ContainsFunc(other.Nodes, isTarget) })
	failover := Failover{Event: event}
	for _, history := range histories {
		index, _ := slices.BinarySearchFunc(history, event.Seconds, func(change *LeaderChange, seconds float64) int {
			return cmp.Compare(change.Seconds, seconds)
		})
		if index == 0 || !isTarget(int(history[index-1].Leader)) {
			continue
		}
		failover.LedCount++
		if index == len(history) || next >= 0 && history[index].Seconds > later[next].Seconds+graceSeconds {
			continue
		}
		change := history[index]
		change.IsFirstFailure = change.IsFirstFailure || !hasFailed[change.PreviousLeader]
		delay := loadgen.Millis(1000 * (change.Seconds - event.Seconds))
		if failover.MovedCount++; failover.MovedCount == 1 || delay < failover.FirstElection {
			failover.FirstElection = delay
		}
		failover.LastElection = max(failover.LastElection, delay)
	}
	for _, id := range event.Nodes {
		hasFailed[ids.Node(id)] = true
	}
	return failover
}

func getMaxPerMinute(history []*LeaderChange) (maxCount int) {
	first := 0
	for last, change := range history {
		for change.Seconds-history[first].Seconds >= flapSeconds {
			first++
		}
		maxCount = max(maxCount, last-first+1)
	}
	return maxCount
}

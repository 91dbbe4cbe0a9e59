// Package load holds the two inputs that a node's admission, disk and network controllers share: the division of the
// latency target, and the load that the node measured in its latest tick.
package load

import "time"

// Budget divides the latency target. Commit, Disk and twice Network add up to about half of it. The rest is left
// for the client's own link and for the distance between a mean and a p99.
type Budget struct {
	Target time.Duration
	// Commit is the mean time from admission to commit that the admission window allows under overload.
	Commit time.Duration
	// Disk is what background I/O may add to a WAL write.
	Disk time.Duration
	// Network is what bulk transfers may add to a message, in each direction.
	Network time.Duration
	// Stall is the longest recurring pause of the WAL, the event loop or all commits. An append can meet two.
	Stall time.Duration
	// Queue is the wait for admission from which a sender is backlogged. Such a sender misses the target anyway.
	Queue time.Duration
}

// DivideTarget returns the budget for the p99 append latency target.
func DivideTarget(target time.Duration) Budget {
	return Budget{
		Target:  target,
		Commit:  target / 5,
		Disk:    target / 6,
		Network: target / 12,
		Stall:   target / 2,
		Queue:   target,
	}
}

// Load is what a node measured in its latest tick.
type Load struct {
	Budget Budget
	// LoopDelay is how late the tick ran.
	LoopDelay time.Duration
	// QueueDelay is how long appends have waited for admission without interruption. It is 0 while none waits.
	QueueDelay time.Duration
	// Backlog is the deferred work as a share of the bound at which appends stop. Admission slows from BacklogThreshold.
	Backlog float64
	// RoundTrip is the typical one to a peer without queueing, or 0 without live traffic.
	RoundTrip time.Duration
	// LinkDelay is what queues add to RoundTrip now.
	LinkDelay time.Duration
	// ClientBytes counts the records that the node has appended as a leader or served, and so has sent.
	ClientBytes int64
	Redundancy  Redundancy
	Commits     CommitCounts
	Device      Device
}

// CommitCounts classifies the appends that a node committed as their leader.
type CommitCounts struct {
	Total int
	// Late commits took over NearTargetShare of the latency target. Missed ones, a subset, took over all of it.
	Late, Missed int
}

// NearTargetShare leaves room for the variation of a p99 between windows.
const NearTargetShare = 0.8

// RecordCommit takes the latency of an append as its client sees it.
func (c *CommitCounts) RecordCommit(latency, target time.Duration) {
	c.Total++
	if float64(latency) > NearTargetShare*float64(target) {
		c.Late++
	}
	if latency > target {
		c.Missed++
	}
}

// BacklogThreshold is the Backlog up to which admission ignores it.
const BacklogThreshold = 0.25

// IsSaturated reports that clients offer more than the node commits. Work that can be deferred should yield.
func (l Load) IsSaturated() bool { return l.QueueDelay > l.Budget.Queue }

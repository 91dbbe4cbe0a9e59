package batching

import (
	"time"

	"pacelog/internal/node/process"
	"pacelog/internal/raft"
)

const (
	// A busy node reads its sockets, sends to its peers and starts a WAL write once per cycle: system calls, packets
	// and wakeups, not bytes, are its main cost. See journal/append-path.md and journal/dense-servers.md.
	minInterval = 200 * time.Microsecond
	maxInterval = 4 * time.Millisecond
	// intervalPerMessage, for each message of a tick beyond busyMessagesPerTick, makes a cycle 0.28 ms at 20,000
	// messages a second, and 1 ms at 92,000.
	intervalPerMessage = 400 * time.Nanosecond
	// A commit takes two round trips and about 2.5 cycles. A cycle of a third of a round trip adds 40% to that.
	roundTripDivisor = 3
	// A commit on a pipelined loop takes about 5 cycles, which may use a fifth of the latency target.
	latencyTargetDivisor = 25
	// loadTargetDivisor gives the longest cycle that load alone causes, and that of any independent load, which then costs a
	// fifth less processor time and about 2 ms more latency. A cycle twice as long saves little more. See journal/shards.md
	// and journal/append-cost.md.
	loadTargetDivisor = 50
	// roundTripPeriod is the time over which the shortest round trip is taken.
	roundTripPeriod = 500 * time.Millisecond
	// busyMessagesPerTick is above what one client that waits for each acknowledgement can cause, so such a
	// client is never delayed.
	busyMessagesPerTick = 300
)

// CountMessage skips heartbeats, of which an idle node gets hundreds at once.
func (b *Pacer) CountMessage(kind raft.MessageKind) {
	if kind == raft.MessageAppend || kind == raft.MessageAppendReply {
		b.messageCount++
	}
}

// TickBatching sets the length of a cycle from the load and the round trip.
func (b *Pacer) TickBatching() {
	arrivals := b.Arrivals
	b.Arrivals = process.Arrivals{}
	b.arrivals.Count, b.arrivals.DependentCount = b.arrivals.Count+arrivals.Count, b.arrivals.DependentCount+arrivals.DependentCount
	if b.IsDue(roundTripPeriod, 0) {
		b.roundTrip = b.Peers.TakeMinRoundTrip()
		b.hasIndependentLoad, b.arrivals = 2*b.arrivals.DependentCount < b.arrivals.Count, process.Arrivals{}
	}
	loadInterval := minInterval + time.Duration(b.messageCount-busyMessagesPerTick)*intervalPerMessage
	if maxLoadInterval := b.Load.Budget.Target / loadTargetDivisor; b.hasIndependentLoad || loadInterval > maxLoadInterval {
		loadInterval = maxLoadInterval
	}
	interval := max(loadInterval, b.roundTrip/roundTripDivisor)
	b.interval = max(min(interval, b.Load.Budget.Target/latencyTargetDivisor, maxInterval), minInterval)
	b.isBusy = b.messageCount >= busyMessagesPerTick || (b.isBusy && b.messageCount >= busyMessagesPerTick/2)
	// Groups with one replica cause no messages.
	b.UsesShards = b.isBusy || arrivals.Count >= busyMessagesPerTick || b.Config.Experiments.ShardWorkPerThread > 0
	b.messageCount = 0
}

// getOutputDeadline lets the end of a WAL write start the next cycle at once, whatever was sent during it.
func (b *Pacer) getOutputDeadline() time.Duration {
	if b.WAL.IsWriting() {
		return b.outputTime + b.interval
	}
	return b.cycleStart + b.interval
}

func (b *Pacer) isPaced() bool { return b.isBusy && !b.IsStopped() }

// IsOutputDue reports that this batch of tasks ends a cycle. Otherwise a later batch will.
func (b *Pacer) IsOutputDue() bool { return !b.isPaced() || b.Now() >= b.getOutputDeadline() }

// StartOutput starts the WAL write and sends the frames, if they are due.
func (b *Pacer) StartOutput() {
	isDue := b.IsOutputDue()
	if isDue {
		b.outputTime = b.Now()
		if !b.WAL.IsWriting() {
			b.cycleStart = b.Now()
		}
		if retryDelay := b.WAL.StartWrite(); retryDelay > 0 {
			b.scheduleBatch(b.Now() + retryDelay)
		}
	}
	b.Peers.SendFrames(isDue)
	if deadline := b.getOutputDeadline(); b.isPaced() && deadline != b.inputTime {
		b.inputTime = deadline
		b.Loop.DeferInput(deadline - b.Loop.Now())
	}
}

// scheduleBatch makes sure that a batch of tasks, and so a flush, runs at or soon after deadline.
func (b *Pacer) scheduleBatch(deadline time.Duration) {
	if b.batchDeadline == 0 || deadline < b.batchDeadline-minInterval/4 {
		b.batchDeadline = deadline
		b.Loop.After(deadline-b.Now(), func() { b.batchDeadline = 0 })
	}
}

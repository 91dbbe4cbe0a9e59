package batching

import (
	"time"

	"pacelog/internal/raft"
)

const (
	// A busy node reads its sockets, sends to its peers and starts a WAL write once per batchInterval: system
	// calls and wakeups, not bytes, are its main cost. See journal/append-path.md.
	batchInterval = 200 * time.Microsecond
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

func (b *Pacer) TickBatching() {
	b.isBusy = b.messageCount >= busyMessagesPerTick || (b.isBusy && b.messageCount >= busyMessagesPerTick/2)
	b.messageCount = 0
}

// getOutputDeadline lets the end of a WAL write start the next cycle at once, whatever was sent during it.
func (b *Pacer) getOutputDeadline() time.Duration {
	if b.WAL.IsWriting() {
		return b.outputTime + batchInterval
	}
	return b.cycleStart + batchInterval
}

// StartOutput starts the WAL write and sends the frames, if they are due.
func (b *Pacer) StartOutput() {
	isPaced := b.isBusy && !b.IsStopped()
	isDue := !isPaced || b.Now() >= b.getOutputDeadline()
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
	if deadline := b.getOutputDeadline(); isPaced && deadline != b.inputTime {
		b.inputTime = deadline
		b.Loop.DeferInput(deadline - b.Loop.Now())
	}
}

// scheduleBatch makes sure that a batch of tasks, and so a flush, runs at or soon after deadline.
func (b *Pacer) scheduleBatch(deadline time.Duration) {
	if b.batchDeadline == 0 || deadline < b.batchDeadline-batchInterval/4 {
		b.batchDeadline = deadline
		b.Loop.After(deadline-b.Now(), func() { b.batchDeadline = 0 })
	}
}

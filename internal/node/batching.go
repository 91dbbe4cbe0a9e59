package node

import "time"

const (
	// A busy node sends to each peer, and starts a WAL write, at most once per batchInterval: system calls
	// and wakeups, not bytes, are its main cost. See journal/append-path.md.
	batchInterval = 500 * time.Microsecond
	// busyMessagesPerTick is above what one client that waits for each acknowledgement can cause, so such a
	// client is never delayed.
	busyMessagesPerTick = 300
	// maxDelayedBytes is the frame size from which waiting gains nothing.
	maxDelayedBytes = 32 << 10
)

// batching delays frames and WAL writes while the node is busy.
type batching struct {
	interval      time.Duration
	messageCount  int // received since the last tick
	flushDeadline time.Duration
}

func (b *batching) tick() {
	if b.messageCount >= busyMessagesPerTick {
		b.interval = batchInterval
	} else if b.messageCount < busyMessagesPerTick/2 {
		b.interval = 0
	}
	b.messageCount = 0
}

// flushAt makes sure that a batch of tasks, and so a flush, runs at or soon after deadline.
func (n *Node) flushAt(deadline time.Duration) {
	if b := &n.batching; b.flushDeadline == 0 || deadline < b.flushDeadline-batchInterval/4 {
		b.flushDeadline = deadline
		n.loop.After(deadline-n.now(), func() { b.flushDeadline = 0 })
	}
}

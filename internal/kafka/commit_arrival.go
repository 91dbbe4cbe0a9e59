package kafka

import (
	"time"

	"pacelog/internal/kafka/coordinator"
)

// A commit can wait unread while its node is paused, or behind other requests. Its client may meanwhile close the
// connection, and commit again on another one that is read first. The kernel knows when a socket last received data, which
// tells such a commit from one that was sent after the other, just before its consumer exited.

// arrivalTimeTolerance covers the kernel's clock, which advances in steps of up to 10 ms, and later in a stalled guest.
const arrivalTimeTolerance = 50 * time.Millisecond

// getCommitArrival is called once for each OffsetCommit.
func (c *connection) getCommitArrival() coordinator.CommitArrival {
	readTime := c.server.config.Loop.Now()
	if !c.socket.isClosedByClient() {
		c.lastOpenCommitTime = readTime
		return coordinator.CommitArrival{Time: readTime}
	}
	idleDuration := getInputIdleDuration(c.socket.Socket)
	arrivalTime := c.server.config.Loop.Now() - idleDuration + arrivalTimeTolerance
	// It follows the earlier commits of its own connection, although it may have arrived before those were read.
	return coordinator.CommitArrival{Time: max(arrivalTime, c.lastOpenCommitTime), IsAbandoned: true}
}

// noteDeletionRead is called once for each OffsetDelete and DeleteGroups, and returns its time. The connection's later commits follow it.
func (c *connection) noteDeletionRead() time.Duration {
	c.lastOpenCommitTime = c.server.config.Loop.Now()
	return c.lastOpenCommitTime
}

package kafka

import (
	"errors"
	"io"
	"math"
)

// isProduceAbandoned reports whether the server has delayed the request in frame beyond its timeout, and the client has
// closed the connection. A close alone may be a half-close, after which the client still reads responses.
func (c *connection) isProduceAbandoned(frame []byte) bool {
	if c.serverDelay == 0 {
		return false
	}
	d := skipToAcks(frame)
	_, timeout := d.Int16(), clampTimeout(d.Int32(), minAppendTimeout, math.MaxInt64)
	return c.serverDelay >= timeout && c.socket.isClosedByClient()
}

// discardAbandonedRequests ends the connection. Its requests would hold the memory for which their retries wait, until
// those time out too. No later request may overtake a discarded one, except with acks=0, which is never retried.
func (c *connection) discardAbandonedRequests() error {
	c.server.metrics.countClose(closeTimedOut)
	for {
		c.appendMemory.Release()
		frame, err := c.readNextProduce()
		if err != nil && !errors.Is(err, errResponseNotSent) {
			return io.EOF
		}
		if hasAcksZero(frame) {
			c.socket.expectsNoResponse.Store(true)
			if err := c.admitProduce(frame, c.appendMemory.Detach()); err != nil {
				return err
			}
		}
	}
}

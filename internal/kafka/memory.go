package kafka

import (
	"context"

	"github.com/twmb/franz-go/pkg/kmsg"

	"pacelog/internal/memory"
)

const (
	// unreservedRequestBytes is the size up to which a request other than Produce is part of its connection's fixed
	// cost: a connection has one at a time. Logins, heartbeats and most Metadata requests therefore never wait.
	unreservedRequestBytes = 1 << 10
	// A decoded request and its results take this many times its encoded size. An entry of a name list can be
	// much shorter than that of a partition list.
	partitionListExpansion = 12
	nameListExpansion      = 64
)

// PrepareToWait implements memory.Client. The connection is not read while it waits, which is TCP backpressure.
func (c *connection) PrepareToWait() (context.Context, func()) {
	c.prepareToBlock()
	c.beginServerWait()
	return c.server.ctx, c.endServerWait
}

// AbortTransfer implements memory.Client for responses. It fails only the writes, because the input may hold requests
// with acks=0. The reader then resets the connection. Clients connect again, and retry.
func (c *connection) AbortTransfer() {
	c.reportRevokedTransfer()
	c.socket.resetOnClose()
	c.socket.CloseWrite()
}

func (c *connection) reportRevokedTransfer() {
	c.server.logLimited("closed a Kafka connection", "address", c.clientAddress.String(), "error", memory.ErrRevoked)
	c.countAbort(closeSlowTransfer)
}

// planReservation returns the reservation for a request of frameBytes, and its size once the request is decoded.
func (c *connection) planReservation(key kmsg.Key, frameBytes int) (*memory.Reservation, int) {
	switch {
	case key == kmsg.Produce && c.principal != nil:
		return &c.appendMemory, frameBytes + partitionOverheadBytes
	case frameBytes <= unreservedRequestBytes:
		return nil, 0
	case c.server.apis[key.Int16()].maxBytes == maxNameListBytes:
		return &c.requestMemory, nameListExpansion * frameBytes
	}
	return &c.requestMemory, partitionListExpansion * frameBytes
}

// writeResponse returns once the encoder's content is written.
func (c *connection) writeResponse(e *encoder) error {
	if len(e.shared) > 0 || len(e.data) > maxLoopResponseBytes {
		c.socket.LeaveLoop()
		c.socket.retainInput()
		return c.sendBuffers(&c.responseMemory, cap(e.data)+e.retainedBytes, e.getBuffers()...)
	}
	if _, err := c.output.Write(e.data); err != nil || !c.socket.HasBacklog() {
		return err
	}
	c.socket.LeaveLoop()
	c.socket.retainInput()
	return c.sendBuffers(&c.responseMemory, cap(e.data)+len(e.data))
}

// sendBuffers blocks until the socket's backlog and buffers are written. heldBytes are in use meanwhile.
func (c *connection) sendBuffers(reservation *memory.Reservation, heldBytes int, buffers ...[]byte) error {
	defer reservation.Release()
	if !reservation.ForceResize(heldBytes) {
		c.countAbort(closeResponseMemory)
		c.socket.resetOnClose()
		if c.socket.HasBacklog() { // otherwise the client would see an orderly close before the reset
			c.socket.CloseWrite()
		}
		return memory.ErrExhausted
	}
	return reservation.Send(func(part ...[]byte) error {
		if len(part) == 0 {
			return c.socket.Flush()
		}
		return c.socket.WriteAll(c.output, part...)
	}, buffers...)
}

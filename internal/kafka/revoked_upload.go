package kafka

import (
	"bufio"
	"bytes"
	"errors"
	"io"

	"github.com/twmb/franz-go/pkg/kmsg"

	"pacelog/internal/memory"
)

// skipWindowBytes covers the fields that precede the records of a batch, including the request's header.
const skipWindowBytes = 4 << 10

// errRequestSkipped means that the input is at the start of the next request.
var errRequestSkipped = errors.New("a revoked request with acks=0 was skipped")

// uploadClient is the memory.Client of a connection's requests.
type uploadClient struct{ *connection }

// AbortTransfer interrupts the reader, which continues in handleRevokedUpload.
func (c uploadClient) AbortTransfer() {
	c.socket.isUploadRevoked.Store(true)
	c.socket.expireReadDeadline()
	if c.socket.HasBacklog() { // the reader may be in Flush, which ignores the read deadline
		c.socket.CloseWrite()
	}
}

// handleRevokedUpload resets the connection, so that the client retries the request of size bytes that starts with
// prefix. With acks=0, a reset would discard all that the client has written, so only that request is dropped. Any
// other request of a client that has used acks=0 is skipped too, and drainRequests ends the connection.
func (c *connection) handleRevokedUpload(prefix []byte, size int) error {
	c.reportRevokedTransfer()
	d := skipToAcks(prefix)
	mayHaveAcksZero := getKey(prefix) == kmsg.Produce && d.Int16() == 0 // or acks is unread
	if hasUsedAcksZero := c.socket.expectsNoResponse.Load(); c.principal != nil && (mayHaveAcksZero || hasUsedAcksZero) {
		c.socket.isUploadRevoked.Store(false)
		c.restoreReadDeadline()
		remainder := &io.LimitedReader{R: deadlineExtendingReader{c}, N: int64(size - len(prefix))}
		if mayHaveAcksZero && c.skipProduce(io.MultiReader(bytes.NewReader(prefix), remainder)) {
			if remainder.N == 0 {
				return errRequestSkipped
			}
		} else if hasUsedAcksZero {
			if _, _ = io.Copy(io.Discard, remainder); remainder.N == 0 {
				return errResponseNotSent
			}
		}
	}
	c.abortWithReset(closeSlowTransfer)
	return memory.ErrRevoked
}

// skipProduce reports whether request has acks=0. If so, it reads it to its end or first error with a buffer of
// skipWindowBytes, and drops its batches.
func (c *connection) skipProduce(request io.Reader) bool {
	input := bufio.NewReaderSize(request, skipWindowBytes)
	window, _ := input.Peek(skipWindowBytes) // a read error shortens the window, which fails the decoder
	d := skipToAcks(window)
	if d.Int16() != 0 || !d.Ok() {
		return false
	}
	c.socket.expectsNoResponse.Store(true)
	header, _ := c.readHeader(window)
	advanceWindow := func(skippedBytes int) {
		_, _ = input.Discard(len(window) - len(d.Src) + skippedBytes)
		window, _ = input.Peek(skipWindowBytes)
		d.Src = window
	}
	d.Int32() // timeout
	batchCount := 0
	for topicCount := d.readUncheckedLength(); topicCount > 0 && d.Ok() && batchCount < maxProducePartitions; topicCount-- {
		d.readTopicKey(header.version)
		for partitionCount := min(d.readUncheckedLength(), maxProducePartitions-batchCount); partitionCount > 0 && d.Ok(); partitionCount-- {
			d.Int32() // partition
			batchBytes := max(0, d.readUncheckedLength())
			c.dropRevokedBatch(getDeclaredRecordCount(d.Src[:min(batchBytes, len(d.Src))]))
			batchCount++
			advanceWindow(batchBytes)
			d.skipTags()
		}
		d.skipTags()
	}
	if batchCount == 0 {
		c.dropRevokedBatch(1) // a lower bound
	}
	_, _ = io.Copy(io.Discard, request)
	return true
}

// dropRevokedBatch queues a failed request, because the writer of the responses owns the state of drops.
func (c *connection) dropRevokedBatch(recordCount int32) {
	p := &produce{connection: c, clientID: c.clientID, reserved: c.server.config.Memory.Appends.NewReservation(nil)}
	p.partitions = p.storage[:]
	p.partitions[0].recordCount, p.partitions[0].result.Err = recordCount, memory.ErrRevoked
	p.pendingCount.Store(1)
	c.responses.push(p)
	p.completeOne()
}

// deadlineExtendingReader gives each read stallTimeout.
type deadlineExtendingReader struct{ connection *connection }

func (r deadlineExtendingReader) Read(buffer []byte) (int, error) {
	r.connection.extendDeadline(stallTimeout)
	return r.connection.stream.Read(buffer)
}

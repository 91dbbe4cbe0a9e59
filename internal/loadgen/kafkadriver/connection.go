package kafkadriver

import (
	"context"
	"encoding/binary"
	"errors"
	"net"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"pacelog/internal/loadgen/pipeline"
)

// client is a set of produce connections, one per server.
type client struct {
	driver      *Driver
	mutex       sync.Mutex
	connections map[int32]*connection
}

// attempt is one transmission of a batch.
type attempt struct {
	batch  *batch
	number int
}

// connection pipelines Produce requests. Its queues are bounded by the windows of the client's streams.
// It is never reopened: the client replaces it.
type connection struct {
	client     *client
	node       int32
	dialed     chan struct{} // closed once dialError is set
	dialError  error
	isReplaced atomic.Bool // the client no longer lists it

	mutex         sync.Mutex
	isClosed      bool
	conn          net.Conn  // nil while dialing
	unsent        []byte    // the requests until then
	attempts      []attempt // unanswered, oldest first
	sentCount     int32
	answeredCount int32
	progressTime  time.Time // of the last response, or of the request that ended an idle period

	// These belong to the reader.
	readDeadline time.Time
	partial      []byte // the start of a response

	attemptStorage [2]attempt // backs a short queue, which then costs no cache miss of its own
}

// readBufferBytes holds hundreds of responses.
const readBufferBytes = 32 << 10

var readBuffers = sync.Pool{New: func() any { return new([readBufferBytes]byte) }}

func (c *client) getConnection(node int32) *connection {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	existing := c.connections[node]
	if existing == nil {
		if c.connections == nil {
			c.connections = map[int32]*connection{}
		}
		existing = &connection{client: c, node: node, dialed: make(chan struct{})}
		existing.attempts, c.connections[node] = existing.attemptStorage[:0], existing
		c.driver.goroutines.Go(existing.run)
	}
	return existing
}

// enqueue gives an encoded request a correlation ID and sends a copy. It returns false if the connection is closed.
func (c *connection) enqueue(request []byte, sent attempt, now time.Time) bool {
	const correlationIDPosition = 8
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isClosed {
		return false
	}
	binary.BigEndian.PutUint32(request[correlationIDPosition:], uint32(c.sentCount))
	c.sentCount++
	if len(c.attempts) == 0 {
		c.progressTime = now
	}
	c.attempts = append(c.attempts, sent)
	if c.conn == nil {
		c.unsent = append(c.unsent, request...)
	} else {
		_, _ = c.conn.Write(request) // The reader reports a failure.
	}
	return true
}

func (c *connection) run() {
	d := c.client.driver
	s, err := d.dialNode(d.lifetime, c.node, true)
	c.dialError = err
	close(c.dialed)
	cause := "connect failed"
	if err == nil {
		cause = "connection lost"
		if errors.Is(c.serveSession(s), os.ErrDeadlineExceeded) {
			cause = "request timeout"
		}
	}
	c.client.mutex.Lock()
	delete(c.client.connections, c.node)
	c.isReplaced.Store(true)
	c.client.mutex.Unlock()
	c.mutex.Lock()
	c.isClosed = true
	unanswered := c.attempts
	c.mutex.Unlock()
	d.isMetadataStale.Store(true)
	for _, sent := range unanswered {
		sent.finish(reply{cause: cause, isUncertain: err == nil}, time.Now())
	}
}

// serveSession returns the error that has ended s.
func (c *connection) serveSession(s *session) error {
	defer s.Close()
	defer context.AfterFunc(c.client.driver.lifetime, func() { _ = s.Close() })()
	c.mutex.Lock()
	if len(c.unsent) > 0 {
		_, _ = s.Write(c.unsent) // The reader reports a failure.
	}
	c.conn, c.unsent, s.reader = s.Conn, nil, nil
	c.mutex.Unlock()
	return s.pipelined.RunStacklessReader(c.readResponses)
}

// readResponses returns the error that ends the connection, or pipeline.ErrSuspended.
func (c *connection) readResponses() error {
	buffer := readBuffers.Get().(*[readBufferBytes]byte)
	defer readBuffers.Put(buffer)
	for now := time.Now(); ; {
		if err := c.checkRequestTimeout(now); err != nil {
			return err
		}
		byteCount, err := c.conn.Read(buffer[:])
		if err != nil && (errors.Is(err, pipeline.ErrSuspended) || !errors.Is(err, os.ErrDeadlineExceeded)) {
			return err
		}
		now = time.Now()
		if err := c.handleInput(buffer[:byteCount], now); err != nil {
			return err
		}
	}
}

// checkRequestTimeout also keeps a read deadline ahead. That only paces this check, so it is not reset for each request.
func (c *connection) checkRequestTimeout(now time.Time) error {
	timeout := c.client.driver.config.RequestTimeout
	if c.readDeadline.Sub(now) >= timeout/2 {
		return nil
	}
	c.mutex.Lock()
	if c.readDeadline = now.Add(timeout); len(c.attempts) > 0 {
		c.readDeadline = c.progressTime.Add(timeout)
	}
	c.mutex.Unlock()
	if c.readDeadline.Before(now) {
		return os.ErrDeadlineExceeded
	}
	return c.conn.SetReadDeadline(c.readDeadline)
}

func (c *connection) handleInput(input []byte, now time.Time) error {
	if len(c.partial) > 0 {
		c.partial = append(c.partial, input...)
		input = c.partial
	}
	for len(input) >= 4 {
		size, err := getResponseSize(input)
		if err != nil {
			return err
		}
		if len(input) < 4+size {
			break
		}
		if err := c.handleResponse(input[4:4+size], now); err != nil {
			return err
		}
		input = input[4+size:]
	}
	c.partial = append(c.partial[:0], input...)
	return nil
}

func (c *connection) handleResponse(frame []byte, now time.Time) error {
	result, err := c.client.driver.decodeProduceResponse(frame, c.answeredCount)
	if err != nil {
		return err
	}
	c.mutex.Lock()
	if len(c.attempts) == 0 {
		c.mutex.Unlock()
		return errUnexpectedResponse
	}
	sent := c.attempts[0]
	c.attempts, c.answeredCount, c.progressTime = dropFirst(c.attempts, 1), c.answeredCount+1, now
	c.mutex.Unlock()
	sent.finish(result, now)
	return nil
}

// dropFirst removes the first count elements of a queue. A short queue keeps its capacity, so that it does not allocate.
func dropFirst[T any](queue []T, count int) []T {
	const maxMovedCount = 8
	if len(queue)-count <= maxMovedCount {
		return slices.Delete(queue, 0, count)
	}
	clear(queue[:count])
	return queue[count:]
}

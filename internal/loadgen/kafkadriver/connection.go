package kafkadriver

import (
	"context"
	"encoding/binary"
	"errors"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/twmb/franz-go/pkg/kmsg"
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
	session       *session  // nil while dialing
	unsent        []byte    // the requests until then
	attempts      []attempt // unanswered, oldest first
	sentCount     int32
	answeredCount int32
	progressTime  time.Time // of the last response, or of the request that ended an idle period
}

func (c *client) getConnection(node int32) *connection {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	existing := c.connections[node]
	if existing == nil {
		if c.connections == nil {
			c.connections = map[int32]*connection{}
		}
		existing = &connection{client: c, node: node, dialed: make(chan struct{})}
		c.connections[node] = existing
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
	if c.session == nil {
		c.unsent = append(c.unsent, request...)
	} else {
		_, _ = c.session.Write(request) // The reader reports a failure.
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
		sent.finish(reply{cause: cause, isUncertain: err == nil})
	}
}

// serveSession returns the error that has ended s.
func (c *connection) serveSession(s *session) (err error) {
	defer s.Close()
	defer context.AfterFunc(c.client.driver.lifetime, func() { _ = s.Close() })()
	c.mutex.Lock()
	if len(c.unsent) > 0 {
		_, _ = s.Write(c.unsent) // The reader reports a failure.
	}
	c.session, c.unsent = s, nil
	c.mutex.Unlock()
	s.pipelined.RunReader(func() { err = c.readResponses(s) })
	return err
}

// waitForResponse returns once a response has begun to arrive. The read deadline only paces the check
// for a timeout, so it is not reset for each request.
func (c *connection) waitForResponse(s *session, deadline *time.Time) error {
	timeout := c.client.driver.config.RequestTimeout
	for {
		if now := time.Now(); deadline.Sub(now) < timeout/2 {
			c.mutex.Lock()
			*deadline = now.Add(timeout)
			if len(c.attempts) > 0 {
				*deadline = c.progressTime.Add(timeout)
			}
			c.mutex.Unlock()
			if deadline.Before(now) {
				return os.ErrDeadlineExceeded
			}
			if err := s.SetReadDeadline(*deadline); err != nil {
				return err
			}
		}
		if _, err := s.reader.Peek(1); !errors.Is(err, os.ErrDeadlineExceeded) {
			return err
		}
	}
}

func (c *connection) readResponses(s *session) error {
	d := c.client.driver
	var deadline time.Time
	response := kmsg.ProduceResponse{Version: d.versions[int16(kmsg.Produce)]}
	for {
		if err := c.waitForResponse(s, &deadline); err != nil {
			return err
		}
		response.Brokers = nil
		if err := s.readResponse(c.answeredCount, &response); err != nil {
			return err
		}
		c.mutex.Lock()
		if len(c.attempts) == 0 || len(response.Topics) != 1 || len(response.Topics[0].Partitions) != 1 {
			c.mutex.Unlock()
			return errors.New("the Produce response matches no request")
		}
		sent := c.attempts[0]
		c.attempts = dropFirst(c.attempts, 1)
		c.answeredCount++
		c.progressTime = time.Now()
		c.mutex.Unlock()
		for _, broker := range response.Brokers {
			d.setAddress(broker.NodeID, broker.Host, broker.Port)
		}
		sent.finish(d.classify(&response.Topics[0].Partitions[0]))
	}
}

// dropFirst removes the first count elements of a queue. An emptied queue keeps its capacity, so a queue
// that is mostly short does not allocate.
func dropFirst[T any](queue []T, count int) []T {
	clear(queue[:count])
	if count == len(queue) {
		return queue[:0]
	}
	return queue[count:]
}

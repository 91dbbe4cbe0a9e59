package kafka

import (
	"errors"
	"sync"
	"time"

	"pacelog/internal/replica"
)

// maxWriterCount bounds the goroutines that write Produce responses. A write keeps one busy for about 10 µs, and
// each further one can cost a wakeup per commit.
const maxWriterCount = 4

// maxInlineWriteCount is the most connections that the loop answers itself after a batch, which saves waking a
// writer. More of them mean that the loop is short of time.
const maxInlineWriteCount = 16

// dropGracePeriod is how long a client has to close after it was told of a dropped batch. A client that never
// reads its socket is then reset, once all that it has sent is written or counted.
const dropGracePeriod = 5 * time.Second

// responseQueue holds a connection's Produce requests in order until their responses are written.
type responseQueue struct {
	mutex      sync.Mutex
	changed    sync.Cond // signalled when cost falls
	head, tail *produce
	cost       int  // of the queued requests and of those being written
	isWriting  bool // from scheduleWrite until finishWrite

	// The writer that has the connection owns these. The reader may read them while the queue is empty.
	droppedRecordCount int
	dropCause          error
}

// push reports whether the queue is full afterwards.
func (q *responseQueue) push(p *produce) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.head == nil {
		q.head = p
	} else {
		q.tail.next = p
	}
	q.tail = p
	q.cost += p.getCost()
	return q.cost > maxConnectionInflightBytes
}

// addCost follows the growth of a queued request, and reports whether the queue is full afterwards.
func (q *responseQueue) addCost(cost int) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.cost += cost
	return q.cost > maxConnectionInflightBytes
}

// markComplete reports whether the caller must call scheduleWrite.
func (q *responseQueue) markComplete(p *produce) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	p.isComplete = true
	if q.isWriting || p != q.head {
		return false
	}
	q.isWriting = true
	return true
}

// takeComplete removes the complete requests at the head, of which there is at least one, as a list.
func (q *responseQueue) takeComplete() *produce {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	first, last := q.head, q.head
	for last.next != nil && last.next.isComplete {
		last = last.next
	}
	if q.head, last.next = last.next, nil; q.head == nil {
		q.tail = nil
	}
	return first
}

// finishWrite reports whether the caller must call scheduleWrite again.
func (q *responseQueue) finishWrite(cost int) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.cost -= cost
	q.isWriting = q.head != nil && q.head.isComplete
	q.changed.Signal()
	return q.isWriting
}

func (q *responseQueue) isEmpty() bool { return q.getCost() == 0 }

func (q *responseQueue) getCost() int {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.cost
}

func (q *responseQueue) waitForRoom()    { q.waitForCost(maxConnectionInflightBytes) }
func (q *responseQueue) waitUntilEmpty() { q.waitForCost(0) }

func (q *responseQueue) waitForCost(maxCost int) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for q.cost > maxCost {
		q.changed.Wait()
	}
}

// scheduleWrite has the complete responses of c written after the loop's current batch.
func (s *Server) scheduleWrite(c *connection) {
	s.scheduledMutex.Lock()
	s.scheduledWrites = append(s.scheduledWrites, c)
	isFirst := len(s.scheduledWrites) == 1
	s.scheduledMutex.Unlock()
	if isFirst {
		s.config.Loop.PostOutput(s.startWrites)
	}
}

// startWrites runs on the loop.
func (s *Server) startWrites() {
	s.scheduledMutex.Lock()
	connections := s.scheduledWrites
	s.scheduledWrites, s.spareWrites = s.spareWrites, connections[:0]
	s.scheduledMutex.Unlock()
	isInline := len(connections) <= maxInlineWriteCount && !s.config.Loop.IsPipelined()
	for _, c := range connections {
		if isInline {
			c.writeProduceResponses()
		} else {
			s.writeQueue <- c
		}
	}
	clear(connections)
}

func (s *Server) runWriter() {
	for c := range s.writeQueue {
		s.config.Loop.HelpLoop()
		c.writeProduceResponses()
	}
}

// writeProduceResponses writes all complete responses with one system call. It never blocks: a client that
// does not take them gets a goroutine of its own.
func (c *connection) writeProduceResponses() {
	e := acquireEncoder()
	cost := 0
	for p := c.responses.takeComplete(); p != nil; p = p.next {
		cost += p.getCost()
		if p.acks == 0 {
			c.countDroppedRecords(p)
		} else {
			p.encodeResponse(e)
		}
	}
	var err error
	if len(e.data) > 0 && c.responses.dropCause == nil { // otherwise the output is closed, and a failed write would end dropGracePeriod
		_, err = c.output.Write(e.data)
		c.losses.hasNewResponse.Store(true)
	}
	backlogBytes := len(e.data)
	e.release()
	if err == nil && c.socket.HasBacklog() {
		go c.flushResponses(cost, backlogBytes)
		return
	}
	c.finishWrite(cost, err)
}

func (c *connection) flushResponses(cost, backlogBytes int) {
	reservation := c.server.config.Memory.Responses.NewReservation(c)
	c.finishWrite(cost, c.sendBuffers(&reservation, backlogBytes))
}

func (c *connection) finishWrite(cost int, err error) {
	if err != nil {
		c.stopReading()
	}
	if c.responses.finishWrite(cost) {
		c.server.scheduleWrite(c)
	}
}

// countDroppedRecords handles the errors of a request with acks=0. Closing the connection is the only
// signal that the protocol has, and makes the client refresh its metadata.
func (c *connection) countDroppedRecords(p *produce) {
	for _, partition := range p.partitions {
		err := partition.result.Err
		if err == nil || errors.Is(err, replica.ErrDuplicate) {
			continue
		}
		c.server.metrics.countDroppedRecords(p.clientID, int(partition.recordCount))
		c.responses.droppedRecordCount += int(partition.recordCount)
		if c.responses.dropCause == nil {
			c.responses.dropCause = err
			c.socket.CloseWrite()
			time.AfterFunc(dropGracePeriod, c.stopReading)
		}
	}
}

// reportDroppedRecords runs once the queue is empty for good.
func (c *connection) reportDroppedRecords() {
	if c.responses.dropCause != nil {
		c.server.logLimited("dropped records that were sent with acks=0", "record_count", c.responses.droppedRecordCount,
			"address", c.clientAddress.String(), "client_id", c.clientID, "user", c.principal.Name, "error", c.responses.dropCause)
	}
}

package transport

import (
	"context"
	"net"
	"sync"

	"pacelog/internal/loop"
	"pacelog/internal/wire"
)

const (
	// maxInlineWriteBytes bounds the time that the loop spends in one write. A frame within it has no shared value.
	maxInlineWriteBytes = wire.MinSharedBytes
	// maxIdleBufferBytes is the capacity that a queue keeps when it does not need more.
	maxIdleBufferBytes = 16 << 10
)

// MaxBulkInflightBytes is what a sender may leave unconfirmed on one peer's bulk lane. The rest of the lane's queue is for
// calls and their replies.
const MaxBulkInflightBytes = 12 << 20

// queueLimitBytes is the backlog at which a lane drops frames. Senders bound their bytes in flight
// well below it, so it is reached only if the peer has stopped reading.
var queueLimitBytes = [LaneCount]int{Control: 4 << 20, Live: 32 << 20, Bulk: MaxBulkInflightBytes + 4<<20}

// sendQueue holds the encoded frames for one connection, which may not exist yet.
//
// push writes a small frame itself, without blocking, which saves a goroutine wakeup. The writer
// goroutine takes large frames, those behind a backlog, those of a pipelined loop, and everything on a
// wrapped connection.
type sendQueue struct {
	limitBytes int
	wakeWriter chan struct{}

	mutex     sync.Mutex
	pending   wire.Writer
	writing   wire.Writer // empty, or held by the writer goroutine
	peakBytes int         // the longest that pending.Buffer has been since the last trim
	conn      net.Conn
	socket    *loop.Socket // as in connection
}

func newSendQueue(lane Lane) *sendQueue {
	return &sendQueue{limitBytes: queueLimitBytes[lane], wakeWriter: make(chan struct{}, 1)}
}

func (q *sendQueue) push(kind frameKind, parts ...[]byte) bool {
	return q.pushFrame(kind, nil, parts...)
}

// pushFrame queues parts and then body, which may be nil. It returns false if the queue is full. The frame that crosses
// the limit is accepted, whatever its size.
func (q *sendQueue) pushFrame(kind frameKind, body *wire.Writer, parts ...[]byte) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	backlogBytes := q.pending.GetSize() + q.writing.GetSize()
	if backlogBytes >= q.limitBytes && kind == dataFrame {
		return false
	}
	putFrame(&q.pending, kind, parts, body)
	q.peakBytes = max(q.peakBytes, len(q.pending.Buffer))
	if backlogBytes > 0 {
		return true
	}
	isSmall := q.pending.GetSize() <= maxInlineWriteBytes
	if q.socket != nil && isSmall && !q.socket.HasBacklog() && !q.socket.IsLoopPipelined() {
		if _, err := q.conn.Write(q.pending.Buffer); err == nil { // The writer goroutine meets any error again.
			q.pending.Reset()
			return true
		}
	}
	select {
	case q.wakeWriter <- struct{}{}:
	default:
	}
	return true
}

// runWriter writes the queue to conn until a write fails or ctx ends.
func (q *sendQueue) runWriter(ctx context.Context, conn net.Conn, socket *loop.Socket) {
	q.mutex.Lock()
	q.conn, q.socket = conn, socket
	q.mutex.Unlock()
	var parts [][]byte
	for {
		for parts = q.takePending(parts); len(parts) > 0; parts = q.takePending(parts) {
			var err error
			if socket != nil {
				err = socket.WriteAll(conn, parts...)
			} else {
				buffers := net.Buffers(parts)
				_, err = buffers.WriteTo(conn)
			}
			if err != nil {
				return
			}
		}
		select {
		case <-q.wakeWriter:
		case <-ctx.Done():
			return
		}
	}
}

// takePending takes back the parts that were written, if any, and returns those of the pending frames.
func (q *sendQueue) takePending(written [][]byte) [][]byte {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	clear(written)
	q.writing.Reset()
	if q.pending.GetSize() == 0 {
		return written[:0]
	}
	q.pending, q.writing = q.writing, q.pending
	return q.writing.AppendParts(written[:0])
}

// trim frees buffers that were far larger than needed since the last call, and reports whether the
// queue was unused during that time.
func (q *sendQueue) trim() (isIdle bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	maxCapacity := max(4*q.peakBytes, maxIdleBufferBytes)
	for _, frames := range []*wire.Writer{&q.pending, &q.writing} {
		if cap(frames.Buffer) > maxCapacity && frames.GetSize() == 0 {
			*frames = wire.Writer{}
		}
	}
	isIdle = q.peakBytes == 0 && q.writing.GetSize() == 0
	q.peakBytes = len(q.pending.Buffer)
	return isIdle
}

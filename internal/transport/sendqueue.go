package transport

import (
	"context"
	"net"
	"sync"

	"pacelog/internal/loop"
)

const (
	// maxInlineWriteBytes bounds the time that the loop spends in one write.
	maxInlineWriteBytes = 64 << 10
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

	mutex          sync.Mutex
	pending, spare []byte
	writingBytes   int // held by the writer goroutine
	peakBytes      int // the longest that pending has been since the last trim
	conn           net.Conn
	socket         *loop.Socket // as in connection
}

func newSendQueue(lane Lane) *sendQueue {
	return &sendQueue{limitBytes: queueLimitBytes[lane], wakeWriter: make(chan struct{}, 1)}
}

// push returns false if the queue is full. The frame that crosses the limit is accepted, whatever its size.
func (q *sendQueue) push(kind frameKind, parts ...[]byte) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	backlogBytes := len(q.pending) + q.writingBytes
	if backlogBytes >= q.limitBytes && kind == dataFrame {
		return false
	}
	q.pending = appendFrame(q.pending, kind, parts...)
	q.peakBytes = max(q.peakBytes, len(q.pending))
	if backlogBytes > 0 {
		return true
	}
	isSmall := len(q.pending) <= maxInlineWriteBytes
	if q.socket != nil && isSmall && !q.socket.HasBacklog() && !q.socket.IsLoopPipelined() {
		if _, err := q.conn.Write(q.pending); err == nil { // The writer goroutine meets any error again.
			q.pending = q.pending[:0]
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
	for {
		for buffer := q.swapBuffer(nil); len(buffer) > 0; buffer = q.swapBuffer(buffer) {
			var err error
			if socket != nil {
				err = socket.WriteAll(conn, buffer)
			} else {
				_, err = conn.Write(buffer)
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

// swapBuffer takes back the buffer that was written, if any, and returns the pending frames.
func (q *sendQueue) swapBuffer(written []byte) []byte {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if written != nil {
		q.spare = written[:0]
	}
	if q.writingBytes = len(q.pending); q.writingBytes == 0 {
		return nil
	}
	buffer := q.pending
	q.pending, q.spare = q.spare, nil
	return buffer
}

// trim frees buffers that were far larger than needed since the last call, and reports whether the
// queue was unused during that time.
func (q *sendQueue) trim() (isIdle bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	maxCapacity := max(4*q.peakBytes, maxIdleBufferBytes)
	if cap(q.spare) > maxCapacity {
		q.spare = nil
	}
	if cap(q.pending) > maxCapacity && len(q.pending) == 0 {
		q.pending = nil
	}
	isIdle = q.peakBytes == 0 && q.writingBytes == 0
	q.peakBytes = len(q.pending)
	return isIdle
}

package transport

import (
	"context"
	"net"
	"sync"

	"pacelog/internal/loop"
	"pacelog/internal/wire"
)

const (
	// maxInlineWriteBytes bounds the time that the loop spends in one write. A frame within it is encoded as one buffer.
	maxInlineWriteBytes = maxCopiedPartBytes
	// maxIdleBufferBytes is the capacity that a queue keeps when it does not need more.
	maxIdleBufferBytes = 16 << 10
)

// MaxBulkInflightBytes is what a sender may leave unconfirmed on one peer's bulk lane. The rest of the lane's queue is for
// calls and their replies.
const MaxBulkInflightBytes = 12 << 20

// queueLimitBytes is the backlog at which a lane drops frames. Senders bound their bytes in flight
// well below it, so it is reached only if the peer has stopped reading.
var queueLimitBytes = [LaneCount]int{Control: 4 << 20, Live: 32 << 20, Bulk: MaxBulkInflightBytes + 4<<20}

// sendQueue holds the frames for one connection, which may not exist yet.
//
// push writes a small frame itself, without blocking, which saves a goroutine wakeup. The writer
// goroutine takes large frames, those behind a backlog, those of a pipelined loop, and everything on a
// wrapped connection.
type sendQueue struct {
	limitBytes int
	wakeWriter chan struct{}

	mutex     sync.Mutex
	pending   frameList
	writing   frameList   // empty, or held by the writer goroutine
	encoded   wire.Writer // held by the writer goroutine while writing is
	peakBytes int         // the largest size of pending since the last trim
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
	backlogBytes := q.pending.getSize() + q.writing.getSize()
	if backlogBytes >= q.limitBytes && kind == dataFrame {
		return false
	}
	q.pending.addFrame(kind, parts, body)
	q.peakBytes = max(q.peakBytes, q.pending.getSize())
	if backlogBytes > 0 {
		return true
	}
	isSmall := q.pending.getSize() <= maxInlineWriteBytes
	if q.socket != nil && isSmall && !q.socket.HasBacklog() && !q.socket.IsLoopPipelined() {
		q.pending.encodeFrames(&q.encoded)
		if _, err := q.conn.Write(q.encoded.Buffer); err == nil { // The writer goroutine meets any error again.
			q.pending.reset()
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
		for q.takePending() {
			q.writing.encodeFrames(&q.encoded)
			parts = q.encoded.AppendParts(parts[:0])
			var err error
			if socket != nil {
				err = socket.WriteAll(conn, parts...)
			} else {
				buffers := net.Buffers(parts)
				_, err = buffers.WriteTo(conn)
			}
			if clear(parts); err != nil {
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

// takePending drops the frames that were written, and reports whether it has moved pending ones to writing.
func (q *sendQueue) takePending() bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.writing.reset()
	q.encoded.Reset()
	if q.pending.getSize() == 0 {
		return false
	}
	q.pending, q.writing = q.writing, q.pending
	return true
}

// trim frees buffers that were far larger than needed since the last call, and reports whether the
// queue was unused during that time.
func (q *sendQueue) trim() (isIdle bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	maxCapacity := max(4*q.peakBytes, maxIdleBufferBytes)
	isWriting := q.writing.getSize() > 0
	if !isWriting && cap(q.encoded.Buffer) > maxCapacity {
		q.encoded = wire.Writer{}
	}
	for _, list := range []*frameList{&q.pending, &q.writing} {
		if max(cap(list.payloads.Buffer), cap(list.frames)*frameHeaderBytes) > maxCapacity && list.getSize() == 0 {
			*list = frameList{}
		}
	}
	isIdle = q.peakBytes == 0 && !isWriting
	q.peakBytes = q.pending.getSize()
	return isIdle
}

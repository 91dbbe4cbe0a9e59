package loop

import (
	"fmt"
	"sync"
)

const (
	// maxEventCount bounds the sockets that one system call reports, and maxPollCount those calls in one batch.
	maxEventCount = 512
	maxPollCount  = 128
)

// readiness is what the poller reports once per change of a socket.
type readiness struct {
	isReadable, isWritable bool
	// isInterrupted means that the input ends or has urgent data, so a short read may leave something to report.
	isInterrupted bool
}

// requireSuccess is for calls that fail only if their arguments are wrong.
func requireSuccess(call string, err error) {
	if err != nil {
		panic(fmt.Sprintf("%s: %v", call, err))
	}
}

// socketTable finds a socket by its descriptor. An event may reach a later socket with the same descriptor, which
// then makes one system call too many.
type socketTable struct {
	mutex   sync.Mutex
	sockets []*Socket
}

func (t *socketTable) setSocket(descriptor int, s *Socket) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if missingCount := descriptor + 1 - len(t.sockets); missingCount > 0 {
		t.sockets = append(t.sockets, make([]*Socket, missingCount)...)
	}
	t.sockets[descriptor] = s
}

func (t *socketTable) getSocket(descriptor int) *Socket {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.sockets[descriptor]
}

// readSockets resumes the urgent readers that have input and a part of the others, and reports whether the next batch
// should follow at once. It takes all events, because the kernel would report an urgent socket after thousands of others.
func (l *Realtime) readSockets() bool {
	readers, hasMore := &l.readers, true
	for count := 0; hasMore && count < maxPollCount; count++ {
		hasMore = l.poller.visitEvents(func(descriptor int, ready readiness) {
			switch s := l.sockets.getSocket(descriptor); {
			case s == nil || !s.handleEvent(ready):
			case s.input.isUrgent:
				readers.urgent = append(readers.urgent, s)
			default:
				readers.waiting = append(readers.waiting, s)
				l.pipeline.readerCount++
			}
		})
	}
	return l.resumeReaders() > 0 && len(readers.waiting) > 0 || hasMore
}

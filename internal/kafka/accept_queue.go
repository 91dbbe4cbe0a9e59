package kafka

import (
	"net"
	"os"
	"sync"
	"syscall"

	"golang.org/x/sys/unix"

	"pacelog/internal/kafka/coordinator"
)

// acceptQueue bounds the arrival of the connections in a listener's queue, whose clients may have closed them already.
type acceptQueue struct {
	coordinator *coordinator.Coordinator
	file        *os.File // a duplicate of the listener, which cannot wait for a connection without accepting it
	raw         syscall.RawConn

	mutex         sync.Mutex
	emptySequence uint64 // an arrival sequence after which the queue was empty
}

// openAcceptQueue returns the queue of listener, which Close closes. It returns net.ErrClosed after Close.
func (s *Server) openAcceptQueue(listener *net.TCPListener) (queue *acceptQueue, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.ctx.Err() != nil {
		return nil, net.ErrClosed
	}
	queue = &acceptQueue{coordinator: s.coordinator}
	if queue.file, err = listener.File(); err != nil {
		return nil, err
	}
	if queue.raw, err = queue.file.SyscallConn(); err != nil {
		queue.file.Close()
		return nil, err
	}
	s.acceptQueues = append(s.acceptQueues, queue)
	return queue, nil
}

func (s *Server) listAcceptQueues() []*acceptQueue {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.acceptQueues
}

// pollAcceptQueues precedes the response to a change of offsets, so that the change supersedes no commit of a
// connection that is opened after it.
func (s *Server) pollAcceptQueues() {
	for _, queue := range s.listAcceptQueues() {
		_ = queue.raw.Control(func(descriptor uintptr) { queue.pollDescriptor(descriptor) }) // fails only after Close
	}
}

// pollDescriptor reports whether the queue may have a connection, and advances emptySequence otherwise.
func (q *acceptQueue) pollDescriptor(descriptor uintptr) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	sequence := q.coordinator.AllocateArrivalSequence()
	if readyCount, err := unix.Poll([]unix.PollFd{{Fd: int32(descriptor), Events: unix.POLLIN}}, 0); readyCount > 0 || err != nil {
		return true
	}
	q.emptySequence = sequence
	return false
}

// awaitConnection returns an arrival sequence that precedes the connection that the listener accepts next.
func (q *acceptQueue) awaitConnection() uint64 {
	_ = q.raw.Read(q.pollDescriptor) // fails only after Close
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.emptySequence
}

package kafka

import (
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

const readBufferBytes = 64 << 10

var readBuffers = sync.Pool{New: func() any { return new([readBufferBytes]byte) }}

// socket is a TCP connection, beneath TLS if there is any, that holds no read buffer while it is idle and
// whose Write never blocks, so that one goroutine can write to many connections.
type socket struct {
	net.Conn
	raw syscall.RawConn

	// Only the connection's goroutine reads.
	onInputDrained func()        // called when everything received so far has been consumed
	cpuSlots       chan struct{} // if set, the reader holds a slot, which it releases while it waits for input
	readBuffer     *[readBufferBytes]byte
	unread         []byte
	readTarget     []byte // if set, tryRead bypasses readBuffer
	readErr        error
	tryReadFunc    func(uintptr) bool // the method value, allocated once

	writeMutex   sync.Mutex
	unwritten    []byte // the argument of tryWrite
	writeErr     error
	backlog      []byte // what Write accepted and the kernel did not
	hasBacklog   atomic.Bool
	flushMutex   sync.Mutex
	tryWriteFunc func(uintptr) bool
}

func newSocket(conn *net.TCPConn, onInputDrained func()) *socket {
	raw, _ := conn.SyscallConn() // fails only for a nil connection
	s := &socket{Conn: conn, raw: raw, onInputDrained: onInputDrained}
	s.tryReadFunc, s.tryWriteFunc = s.tryRead, s.tryWrite
	return s
}

func (s *socket) Read(p []byte) (int, error) {
	if len(s.unread) == 0 {
		isDirect := len(p) >= readBufferBytes
		if isDirect {
			s.readTarget = p
		}
		err := s.receive()
		s.readTarget = nil
		if err != nil {
			return 0, err
		}
		if isDirect {
			byteCount := len(s.unread)
			s.unread = nil
			return byteCount, nil
		}
	}
	byteCount := copy(p, s.unread)
	s.unread = s.unread[byteCount:]
	if len(s.unread) == 0 {
		s.releaseReadBuffer()
	}
	return byteCount, nil
}

// receive waits for input and leaves it in unread.
func (s *socket) receive() error {
	s.onInputDrained()
	if s.cpuSlots != nil {
		<-s.cpuSlots
		defer func() { s.cpuSlots <- struct{}{} }()
	}
	// TLS writes while it reads. Flushing here delivers those records and bounds the backlog.
	if err := s.flush(); err != nil {
		return err
	}
	if err := s.raw.Read(s.tryReadFunc); err != nil {
		return err
	}
	return s.readErr
}

func (s *socket) tryRead(descriptor uintptr) bool {
	target := s.readTarget
	if target == nil {
		s.readBuffer = readBuffers.Get().(*[readBufferBytes]byte)
		target = s.readBuffer[:]
	}
	byteCount, err := syscall.Read(int(descriptor), target)
	if byteCount > 0 {
		s.unread = target[:byteCount]
		return true
	}
	s.releaseReadBuffer()
	switch err {
	case syscall.EAGAIN:
		return false
	case nil:
		s.readErr = io.EOF
	default:
		s.readErr = err
	}
	return true
}

func (s *socket) releaseReadBuffer() {
	if s.readBuffer != nil {
		readBuffers.Put(s.readBuffer)
	}
	s.readBuffer, s.unread = nil, nil
}

// Write accepts all of p. What the kernel does not take at once stays in the backlog until flush.
func (s *socket) Write(p []byte) (int, error) {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	s.unwritten = p
	if !s.hasBacklog.Load() {
		if err := s.raw.Write(s.tryWriteFunc); err != nil {
			s.writeErr = err
		}
	}
	unwritten := s.unwritten
	s.unwritten = nil
	if s.writeErr != nil {
		return 0, s.writeErr
	}
	if len(unwritten) > 0 {
		s.backlog = append(s.backlog, unwritten...)
		s.hasBacklog.Store(true)
	}
	return len(p), nil
}

func (s *socket) tryWrite(descriptor uintptr) bool {
	byteCount, err := syscall.Write(int(descriptor), s.unwritten)
	if err == nil {
		s.unwritten = s.unwritten[byteCount:]
	} else if err != syscall.EAGAIN {
		s.writeErr = err
	}
	return true
}

// flush blocks until the backlog is written.
func (s *socket) flush() error {
	if !s.hasBacklog.Load() {
		return nil
	}
	return s.writeBuffers(nil)
}

// writeBuffers blocks until the backlog and then buffers are written, or the client stalls.
func (s *socket) writeBuffers(buffers net.Buffers) error {
	s.flushMutex.Lock()
	defer s.flushMutex.Unlock()
	for {
		s.writeMutex.Lock()
		if len(s.backlog) > 0 {
			buffers, s.backlog = append(net.Buffers{s.backlog}, buffers...), nil
		}
		isDone := len(buffers) == 0 || s.writeErr != nil
		// While it is set, Write only appends, so it cannot wait for the descriptor or pass these bytes.
		s.hasBacklog.Store(!isDone)
		err := s.writeErr
		s.writeMutex.Unlock()
		if isDone {
			return err
		}
		if err := s.writeUntilStalled(buffers); err != nil {
			s.writeMutex.Lock()
			s.writeErr = err
			s.writeMutex.Unlock()
		}
		buffers = nil
	}
}

func (s *socket) writeUntilStalled(buffers net.Buffers) error {
	for {
		if err := s.SetWriteDeadline(time.Now().Add(stallTimeout)); err != nil {
			return err
		}
		byteCount, err := buffers.WriteTo(s.Conn)
		if err == nil {
			return s.SetWriteDeadline(time.Time{})
		}
		if byteCount == 0 || !errors.Is(err, os.ErrDeadlineExceeded) {
			return err
		}
	}
}

// closeWrite tells the client that nothing more will be sent. Input can still be read.
func (s *socket) closeWrite() { _ = s.Conn.(*net.TCPConn).CloseWrite() }

// closeGracefully closes the socket once the client has closed its side, or after lingerTimeout.
func (s *socket) closeGracefully() {
	s.closeWrite()
	if s.SetReadDeadline(time.Now().Add(lingerTimeout)) == nil {
		_, _ = io.Copy(io.Discard, s.Conn)
	}
	s.Close()
}

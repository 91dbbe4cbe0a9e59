package kafka

import (
	"errors"
	"io"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"pacelog/internal/loop"
)

const (
	readBufferBytes = 64 << 10
	// maxRetainedInputBytes bounds the input that connections have read ahead before they had to wait. Past it,
	// sockets read only what is asked for, and the rest stays in the kernel.
	maxRetainedInputBytes = 8 << 20
	// drainPollInterval is how often a closing socket looks for the end of a request with acks=0.
	drainPollInterval = 10 * time.Millisecond
)

var readBuffers = sync.Pool{New: func() any { return new([readBufferBytes]byte) }}

// errReaderSuspended means that the reader must return, and is called again for the next input.
var errReaderSuspended error = suspensionError{}

// suspensionError is a temporary net.Error, after which crypto/tls continues where it was.
type suspensionError struct{}

func (suspensionError) Error() string   { return "the reader is suspended until input arrives" }
func (suspensionError) Timeout() bool   { return true }
func (suspensionError) Temporary() bool { return true }

// socket buffers a connection's input, beneath TLS if there is any. It holds no buffer while it is idle.
type socket struct {
	*loop.Socket
	onInputDrained    func()        // called when everything received so far has been consumed
	cpuSlots          chan struct{} // if set, the reader holds a slot, which it releases while it waits for input
	isBetweenRequests bool
	maySuspend        bool // Read returns errReaderSuspended instead of waiting
	// expectsNoResponse means that the client has used acks=0, so it would not learn of input that a close discards.
	expectsNoResponse atomic.Bool
	isUploadRevoked   atomic.Bool // the read deadline applies despite expectsNoResponse
	readBuffer        *[readBufferBytes]byte
	unread            []byte
	// retainedBytes is the size of the copy that unread is part of, if any. The total is that of all sockets.
	retainedBytes      int64
	totalRetainedBytes *atomic.Int64
}

func (s *socket) Read(p []byte) (int, error) {
	for len(s.unread) == 0 {
		if err := s.waitForInput(); err != nil {
			return 0, err
		}
		if len(p) >= readBufferBytes || len(p) > 0 && s.totalRetainedBytes.Load() > maxRetainedInputBytes {
			if byteCount, err := s.TryRead(p); byteCount > 0 || err != nil {
				return byteCount, err
			}
			continue
		}
		s.readBuffer = readBuffers.Get().(*[readBufferBytes]byte)
		byteCount, err := s.TryRead(s.readBuffer[:])
		if s.setUnread(s.readBuffer[:byteCount]); err != nil {
			return 0, err
		}
	}
	byteCount := copy(p, s.unread)
	s.setUnread(s.unread[byteCount:])
	return byteCount, nil
}

func (s *socket) setUnread(unread []byte) {
	if s.unread = unread; len(unread) > 0 {
		return
	}
	if s.readBuffer != nil {
		readBuffers.Put(s.readBuffer)
	} else {
		s.totalRetainedBytes.Add(-s.retainedBytes)
	}
	s.readBuffer, s.unread, s.retainedBytes = nil, nil, 0
}

// retainInput replaces the read buffer by a counted copy of its content, before the reader waits for the server.
func (s *socket) retainInput() {
	if s.readBuffer != nil {
		s.prependInput(nil)
	}
}

// prependInput makes a counted copy of prefix and the unread input, which the next reads return.
func (s *socket) prependInput(prefix []byte) {
	unread := slices.Concat(prefix, s.unread)
	s.setUnread(nil)
	s.unread, s.retainedBytes = unread, int64(len(unread))
	s.totalRetainedBytes.Add(s.retainedBytes)
}

func (s *socket) waitForInput() error {
	s.onInputDrained()
	if s.cpuSlots != nil {
		<-s.cpuSlots
		defer func() {
			s.LeaveLoop()
			s.cpuSlots <- struct{}{}
		}()
	}
	// TLS writes while it reads. Waiting here bounds that backlog.
	if s.HasBacklog() && !s.isUploadRevoked.Load() {
		s.LeaveLoop()
		if err := s.Flush(); err != nil && !s.expectsNoResponse.Load() {
			return err
		}
	}
	for {
		if s.maySuspend && s.TrySuspendReader() {
			return errReaderSuspended
		}
		err := s.WaitForInput()
		if err == nil || !errors.Is(err, os.ErrDeadlineExceeded) || !s.expectsNoResponse.Load() || s.isUploadRevoked.Load() {
			return err
		}
		// All that has arrived is still written or counted. A reset right after that fails the client's next write.
		if s.hasKernelInput() {
			return nil
		}
		if s.isBetweenRequests {
			s.resetOnClose()
			s.Close()
			return err
		}
		if err := s.SetReadDeadline(time.Now().Add(drainPollInterval)); err != nil {
			return err
		}
	}
}

func (s *socket) expireReadDeadline() { _ = s.SetReadDeadline(time.Unix(1, 0)) }

func (s *socket) hasKernelInput() (hasInput bool) {
	// A closed or failed socket has none.
	_ = s.Control(func(descriptor uintptr) {
		byteCount, _, _ := unix.Recvfrom(int(descriptor), make([]byte, 1), unix.MSG_PEEK|unix.MSG_DONTWAIT)
		hasInput = byteCount > 0
	})
	return hasInput
}

// closeGracefully closes the socket once the client has closed its side, or after lingerTimeout.
//
// A client that has received everything and still holds its side gets a reset. franz-go and sarama do not read idle
// sockets. After an orderly close, their next request to a restarted node would fail and cost a backoff of up to
// 250 ms; a reset makes them connect again before they send it.
func (s *socket) closeGracefully() {
	s.setUnread(nil)
	s.CloseWrite()
	if s.SetReadDeadline(time.Now().Add(lingerTimeout)) == nil {
		if _, err := io.Copy(io.Discard, s.Socket); err != nil && isOutputAcknowledged(s.Socket) {
			s.resetOnClose()
		}
	}
	s.Close()
}

func (s *socket) resetOnClose() {
	// After an error the close is orderly.
	_ = s.Control(func(descriptor uintptr) {
		_ = unix.SetsockoptLinger(int(descriptor), unix.SOL_SOCKET, unix.SO_LINGER, &unix.Linger{Onoff: 1})
	})
}

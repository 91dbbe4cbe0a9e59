package kafka

import (
	"bytes"
	"io"
	"sync"
	"time"

	"pacelog/internal/loop"
)

const readBufferBytes = 64 << 10

var readBuffers = sync.Pool{New: func() any { return new([readBufferBytes]byte) }}

// socket buffers a connection's input, beneath TLS if there is any. It holds no buffer while it is idle.
type socket struct {
	*loop.Socket
	onInputDrained func()        // called when everything received so far has been consumed
	cpuSlots       chan struct{} // if set, the reader holds a slot, which it releases while it waits for input
	readBuffer     *[readBufferBytes]byte
	unread         []byte
}

func (s *socket) Read(p []byte) (int, error) {
	for len(s.unread) == 0 {
		if err := s.waitForInput(); err != nil {
			return 0, err
		}
		if len(p) >= readBufferBytes {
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
	if s.unread = unread; len(unread) == 0 && s.readBuffer != nil {
		readBuffers.Put(s.readBuffer)
		s.readBuffer, s.unread = nil, nil
	}
}

// shrinkBuffer keeps a connection that waits for the server from holding a whole buffer for little input.
func (s *socket) shrinkBuffer() {
	if s.readBuffer != nil && len(s.unread) <= readBufferBytes/4 {
		unread := bytes.Clone(s.unread)
		s.setUnread(nil)
		s.unread = unread
	}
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
	if s.HasBacklog() {
		s.LeaveLoop()
		if err := s.Flush(); err != nil {
			return err
		}
	}
	return s.WaitForInput()
}

// closeGracefully closes the socket once the client has closed its side, or after lingerTimeout.
func (s *socket) closeGracefully() {
	s.CloseWrite()
	if s.SetReadDeadline(time.Now().Add(lingerTimeout)) == nil {
		_, _ = io.Copy(io.Discard, s.Socket)
	}
	s.Close()
}

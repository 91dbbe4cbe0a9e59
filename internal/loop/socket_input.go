package loop

import (
	"io"
	"net"
	"os"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// maxTurnBytes is how much a reader takes on the loop before it continues on a goroutine, so that copying
	// and checksums of bulk data use other cores.
	maxTurnBytes = 64 << 10
	// maxUrgentTurnBytes applies to an urgent reader on a pipelined loop instead. A frame that a goroutine finishes would miss the
	// flush, and wait for a whole cycle. See journal/serial-loop.md.
	maxUrgentTurnBytes = 1 << 20
	// maxSignaledCount is how many signaled readers one batch runs itself. Further ones get a goroutine.
	maxSignaledCount = 4
	// maxTransferBytes bounds one system call, during which the runtime cannot preempt its goroutine.
	maxTransferBytes = 256 << 10
)

// suspension is why a reader has yielded.
type suspension uint8

const (
	notSuspended suspension = iota
	waitsForInput
	waitsForSignal
	leavesLoop
	hasReturned
)

// socketInput is the state of a Socket's single reader.
type socketInput struct {
	// Guarded by the socket's mutex.
	isReadable    bool
	isInterrupted bool
	isExpired     bool
	isSignaled    bool
	suspension    suspension // why nothing runs the coroutine

	// These belong to whatever runs the coroutine.
	isOnLoop     bool
	turnBytes    int
	read         func()
	pool         *ReaderPool           // may be nil
	coroutine    *coroutine            // nil while read is not running
	yield        func(suspension) bool // nil without StartReader
	isRestartDue bool                  // see TrySuspendReader

	isUrgent      bool        // see ReadWithoutDelay
	deadlineTimer *time.Timer // guarded by the socket's mutex
	changed       sync.Cond   // wakes a reader that is not a coroutine
}

// StartReader runs read, which makes all further reads of s, as a coroutine. It starts on a new goroutine. Whenever it
// has waited for input, it continues on the loop, before the tasks of a batch. It must therefore call LeaveLoop
// before it blocks on anything else or computes for long.
func (s *Socket) StartReader(read func()) { s.StartPooledReader(nil, read) }

// StartPooledReader is StartReader with the coroutines of pool.
func (s *Socket) StartPooledReader(pool *ReaderPool, read func()) {
	s.input.read, s.input.pool = read, pool
	go s.runReader(false)
}

// TrySuspendReader reports whether WaitForInput would wait. The calling reader must then return instead, and is called
// again when that wait would end.
func (s *Socket) TrySuspendReader() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.input.isRestartDue = s.mustWaitForInput()
	return s.input.isRestartDue
}

// LeaveLoop moves the calling reader to a goroutine until it next waits for input.
func (s *Socket) LeaveLoop() {
	if s.input.isOnLoop {
		s.input.yield(leavesLoop)
	}
}

// ChargeTurn counts work of the calling reader like byteCount bytes of input. A reader that has used up its turn
// leaves the loop.
func (s *Socket) ChargeTurn(byteCount int) {
	if s.input.turnBytes += byteCount; s.input.turnBytes >= s.getMaxTurnBytes() {
		s.LeaveLoop()
	}
}

func (s *Socket) getMaxTurnBytes() int {
	if s.input.isUrgent && s.loop.IsPipelined() {
		return maxUrgentTurnBytes
	}
	return maxTurnBytes
}

// WaitForSignal suspends the calling reader, which may be on the loop, until SignalReader has been called since its
// last return.
func (s *Socket) WaitForSignal() {
	s.input.yield(waitsForSignal)
	s.mutex.Lock()
	s.input.isSignaled = false
	s.mutex.Unlock()
}

// SignalReader makes WaitForSignal return, normally on the loop, after the flush. Any goroutine may call it.
func (s *Socket) SignalReader() {
	s.mutex.Lock()
	s.input.isSignaled = true
	wasSuspended := s.input.endSuspension(waitsForSignal)
	s.mutex.Unlock()
	if l := s.loop; wasSuspended {
		l.PostOutput(func() {
			if l.signaledCount++; l.signaledCount <= maxSignaledCount && !l.IsPipelined() {
				s.runReader(true)
			} else {
				go s.runReader(false)
			}
		})
	}
}

// runReader runs the coroutine until it ends, has to wait, or leaves the loop.
func (s *Socket) runReader(isOnLoop bool) {
	in := &s.input
	in.isOnLoop, in.turnBytes = isOnLoop, 0
	for isSuspended := false; !isSuspended; {
		if in.coroutine == nil {
			in.coroutine, in.isRestartDue = in.pool.acquireCoroutine(s), false
		}
		reason, _ := in.coroutine.resume() // only releaseCoroutine ends it
		if reason == hasReturned {
			in.pool.releaseCoroutine(in.coroutine)
			if in.coroutine, reason = nil, waitsForInput; !in.isRestartDue {
				return
			}
		}
		if reason == leavesLoop {
			go s.runReader(false)
			return
		}
		s.mutex.Lock()
		if isSuspended = reason == waitsForInput && s.mustWaitForInput() || reason == waitsForSignal && !in.isSignaled; isSuspended {
			in.suspension = reason
		}
		s.mutex.Unlock()
	}
}

// handleInput reports whether the caller must call runReader.
func (s *Socket) handleInput(isInterrupted bool) bool {
	in := &s.input
	s.mutex.Lock()
	defer s.mutex.Unlock()
	in.isReadable, in.isInterrupted = true, in.isInterrupted || isInterrupted
	in.changed.Signal()
	return in.endSuspension(waitsForInput)
}

// endSuspension reports whether the coroutine was suspended for reason. It requires the socket's mutex.
func (in *socketInput) endSuspension(reason suspension) bool {
	if in.suspension != reason {
		return false
	}
	in.suspension = notSuspended
	return true
}

// wakeReader requires the mutex.
func (s *Socket) wakeReader() {
	if s.input.changed.Signal(); s.input.endSuspension(waitsForInput) {
		go s.runReader(false)
	}
}

// mustWaitForInput requires the mutex.
func (s *Socket) mustWaitForInput() bool {
	return !s.input.isReadable && !s.input.isExpired && !s.isClosed
}

// Read implements net.Conn.
func (s *Socket) Read(buffer []byte) (byteCount int, err error) {
	for byteCount == 0 && err == nil && len(buffer) > 0 {
		if err = s.WaitForInput(); err == nil {
			byteCount, err = s.TryRead(buffer)
		}
	}
	return byteCount, err
}

// WaitForInput returns once TryRead is likely to find input. It lets a reader wait without holding a buffer. One
// call of TryRead must follow.
func (s *Socket) WaitForInput() error {
	in := &s.input
	s.mutex.Lock()
	for s.mustWaitForInput() {
		if in.yield == nil {
			in.changed.Wait()
			continue
		}
		s.mutex.Unlock()
		in.yield(waitsForInput)
		s.mutex.Lock()
	}
	var err error
	switch {
	case s.isClosed:
		err = s.describeError("read", net.ErrClosed)
	case in.isExpired:
		err = s.describeError("read", os.ErrDeadlineExceeded)
	default:
		in.isReadable = false // before the read, so that no event is lost
	}
	s.mutex.Unlock()
	s.ChargeTurn(0)
	return err
}

// TryRead reads into buffer, which is not empty, without waiting. It returns 0 and nil if there is no input.
func (s *Socket) TryRead(buffer []byte) (int, error) {
	buffer = buffer[:min(len(buffer), maxTransferBytes)]
	byteCount, err := s.makeSystemCall(func(descriptor int) (int, error) { return readSocket(descriptor, buffer) })
	if err == unix.EAGAIN {
		return 0, nil
	}
	in := &s.input
	in.turnBytes += byteCount
	s.mutex.Lock()
	// A short read has emptied the socket, which saves the read that would return EAGAIN.
	in.isReadable = in.isReadable || in.isInterrupted || byteCount == len(buffer) || byteCount == 0
	s.mutex.Unlock()
	switch {
	case err != nil:
		return 0, s.describeError("read", err)
	case byteCount == 0:
		return 0, io.EOF
	}
	return byteCount, nil
}

// SetReadDeadline implements net.Conn.
func (s *Socket) SetReadDeadline(deadline time.Time) error {
	in := &s.input
	s.mutex.Lock()
	defer s.mutex.Unlock()
	in.clearDeadline()
	switch delay := time.Until(deadline); {
	case s.isClosed:
		return s.describeError("set", net.ErrClosed)
	case deadline.IsZero():
	case delay <= 0:
		in.isExpired = true
		s.wakeReader()
	default:
		var timer *time.Timer
		timer = time.AfterFunc(delay, func() {
			s.mutex.Lock()
			defer s.mutex.Unlock()
			if in.deadlineTimer == timer {
				in.isExpired = true
				s.wakeReader()
			}
		})
		in.deadlineTimer = timer
	}
	return nil
}

func (in *socketInput) clearDeadline() {
	if in.deadlineTimer != nil {
		in.deadlineTimer.Stop()
	}
	in.deadlineTimer, in.isExpired = nil, false
}

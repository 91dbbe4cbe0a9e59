package loop

import (
	"time"

	"golang.org/x/sys/unix"
)

const (
	// minWatchedTurnBytes take the loop longer to read than it takes to wake a thread for them.
	minWatchedTurnBytes = 32 << 10
	// watchPeriod is how long after such a turn the socket has a watcher.
	watchPeriod = 100 * time.Millisecond
	// maxWatcherWait bounds one wait, during which the kernel does not finish closing the socket.
	maxWatcherWait = 10 * time.Millisecond
)

// A watcher is a goroutine that waits for the input of one urgent socket with much traffic, and runs its reader. A pipelined
// loop then finds the frames posted, instead of copying them itself. It still polls the socket, and resumes the reader if the
// watcher is late. See journal/serial-loop.md.

// extendWatch follows a turn of turnBytes of an urgent reader.
func (s *Socket) extendWatch(turnBytes int) {
	if turnBytes < minWatchedTurnBytes || !s.loop.IsPipelined() {
		return
	}
	s.input.watchEnd.Store(int64(s.loop.Now() + watchPeriod))
	if !s.input.hasWatcher.Swap(true) {
		go s.runWatcher()
	}
}

// runWatcher ends if it finds the reader running, because its wait would then return at once, again and again.
func (s *Socket) runWatcher() {
	defer s.input.hasWatcher.Store(false)
	for s.loop.IsPipelined() && s.loop.Now() < time.Duration(s.input.watchEnd.Load()) {
		// If the descriptor is reused before the wait, this socket is closed, and its reader is not suspended.
		polled := [1]unix.PollFd{{Events: unix.POLLIN}}
		if s.Control(func(descriptor uintptr) { polled[0].Fd = int32(descriptor) }) != nil {
			return
		}
		if readyCount, _ := unix.Poll(polled[:], int(maxWatcherWait.Milliseconds())); readyCount <= 0 { // a timeout or a signal
			continue
		}
		if !s.handleInput(false) {
			return
		}
		s.runReader(false)
	}
}

package hrtimer

import (
	"fmt"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// Timer is a timerfd in the runtime's poller, so a waiting goroutine occupies no thread.
type Timer struct {
	descriptor int
	file       *os.File
	buffer     [8]byte
}

// New returns a timer that the caller closes.
func New() (*Timer, error) {
	descriptor, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return nil, fmt.Errorf("create timerfd: %w", err)
	}
	return &Timer{descriptor: descriptor, file: os.NewFile(uintptr(descriptor), "timerfd")}, nil
}

// Set replaces the expiry. It may be called while another goroutine waits.
func (t *Timer) Set(duration time.Duration) {
	setting := unix.ItimerSpec{Value: unix.NsecToTimespec(max(int64(duration), 1))} // 0 would disarm
	if err := unix.TimerfdSettime(t.descriptor, 0, &setting, nil); err != nil {
		panic(fmt.Sprintf("set timerfd %d to %v: %v", t.descriptor, duration, err))
	}
}

// Wait blocks until the timer expires. One goroutine at a time may wait.
func (t *Timer) Wait() {
	if _, err := t.file.Read(t.buffer[:]); err != nil {
		panic(fmt.Sprintf("read timerfd %d: %v", t.descriptor, err))
	}
}

// Close releases the descriptor. No other call may be in progress.
func (t *Timer) Close() { _ = t.file.Close() }

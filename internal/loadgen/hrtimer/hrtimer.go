// Package hrtimer sleeps with an error of tens of microseconds. The Go runtime rounds a sleep in an
// idle process up to a millisecond, which is as large as the latencies that are measured and emulated.
package hrtimer

import (
	"fmt"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// Timer is a timerfd in the runtime's poller, so a sleeping goroutine occupies no thread. One
// goroutine at a time may use it.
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

// Sleep blocks for duration.
func (t *Timer) Sleep(duration time.Duration) {
	if duration <= 0 {
		return
	}
	setting := unix.ItimerSpec{Value: unix.NsecToTimespec(int64(duration))}
	if err := unix.TimerfdSettime(t.descriptor, 0, &setting, nil); err != nil {
		panic(fmt.Sprintf("set timerfd %d to %v: %v", t.descriptor, duration, err))
	}
	if _, err := t.file.Read(t.buffer[:]); err != nil {
		panic(fmt.Sprintf("read timerfd %d: %v", t.descriptor, err))
	}
}

// Close releases the descriptor. No Sleep may be in progress.
func (t *Timer) Close() { _ = t.file.Close() }

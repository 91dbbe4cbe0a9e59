package hrtimer

import (
	"math"
	"time"
)

// Timer is the runtime's timer, because kqueue takes its timeout in nanoseconds.
type Timer struct{ timer *time.Timer }

// New returns a timer that the caller closes.
func New() (*Timer, error) { return &Timer{time.NewTimer(math.MaxInt64)}, nil }

// Set replaces the expiry. It may be called while another goroutine waits.
func (t *Timer) Set(duration time.Duration) { t.timer.Reset(duration) }

// Wait blocks until the timer expires.
func (t *Timer) Wait() { <-t.timer.C }

// Close stops the timer.
func (t *Timer) Close() { t.timer.Stop() }

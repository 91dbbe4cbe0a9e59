// Package hrtimer sleeps with an error of tens of microseconds. On Linux the Go runtime rounds a sleep in
// an idle process up to a millisecond, which is as large as the latencies that are measured and emulated.
package hrtimer

import "time"

// Sleep blocks for duration, which is positive.
func (t *Timer) Sleep(duration time.Duration) {
	t.Set(duration)
	t.Wait()
}

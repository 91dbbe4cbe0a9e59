package iosched

import (
	"fmt"
	"testing"
	"time"

	"pacelog/internal/expectedtest"
)

// The percentiles cover the whole run, including the discovery of the throttle.
func TestUnknownThrottleKeepsTheLatencyTarget(t *testing.T) {
	t.Parallel()
	const duration = 20 * time.Second
	live, throttle := getConstant(15*mebibyte), getConstant(100*mebibyte)
	tests := []struct {
		name            string
		disk            device
		live            func(time.Duration) float64
		maxP99, maxP999 time.Duration
	}{
		{"constant", newThrottledDevice(throttle), live, 12 * time.Millisecond, 40 * time.Millisecond},
		{"halving", newThrottledDevice(getStep(100*mebibyte, 50*mebibyte, duration/2)), live, 20 * time.Millisecond, 50 * time.Millisecond},
		{"slow", newThrottledDevice(getConstant(20 * mebibyte)), getConstant(3 * mebibyte), 20 * time.Millisecond, 40 * time.Millisecond},
		{"tripling traffic", newThrottledDevice(throttle), getStep(15*mebibyte, 45*mebibyte, duration/2), 12 * time.Millisecond, 40 * time.Millisecond},
		{"operations", newOperationThrottledDevice(1000), live, 25 * time.Millisecond, 50 * time.Millisecond},
		{"noise", addNoise(newThrottledDevice(throttle), 20*time.Millisecond, 300*time.Millisecond), live, 35 * time.Millisecond, 45 * time.Millisecond},
	}
	for _, test := range tests {
		t.Run(test.name, func(t *testing.T) {
			node := newTestNode(test.disk, test.live)
			node.saturateClass(BackfillWrite)
			node.clock.RunFor(duration)
			var err error
			if p99, p999 := node.getLatencyQuantile(0.99), node.getLatencyQuantile(0.999); p99 > test.maxP99 || p999 > test.maxP999 {
				err = fmt.Errorf("the WAL stalls: p99 is %v and p99.9 is %v, with limits of %v and %v", p99, p999, test.maxP99, test.maxP999)
			}
			expectedtest.RequireFailure(t, err, "the WAL stalls")
		})
	}
}

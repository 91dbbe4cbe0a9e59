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
	tests := []struct {
		name              string
		getBytesPerSecond func(time.Duration) float64
		maxP99, maxP999   time.Duration
	}{
		{"constant", getConstant(100 * mebibyte), 12 * time.Millisecond, 40 * time.Millisecond},
		{"halving", getStep(100*mebibyte, 50*mebibyte, duration/2), 20 * time.Millisecond, 50 * time.Millisecond},
	}
	for _, test := range tests {
		t.Run(test.name, func(t *testing.T) {
			node := newTestNode(newThrottledDevice(test.getBytesPerSecond), getConstant(15*mebibyte))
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

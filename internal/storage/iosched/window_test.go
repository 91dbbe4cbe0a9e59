package iosched

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/load"
)

// A longer window lengthens the next WAL write, whose duration in turn sizes the window.
func TestLaggingFlushBoundsItsWindowUntilAppendsQueue(t *testing.T) {
	t.Parallel()
	const duration = 5 * time.Second
	node := newTestNode(newQueueDevice(20*mebibyte, 3*time.Millisecond), getConstant(5*mebibyte))
	node.saturateClass(Flush)
	node.scheduler.SetPressure(Flush, 0.9)
	node.reportCommits(duration, load.CommitCounts{Total: 100}, Lateness{})
	node.latencies = nil
	node.reportCommits(duration, load.CommitCounts{Total: 100}, Lateness{})
	require.Less(t, node.getLatencyQuantile(0.99), 50*time.Millisecond)
	require.Greater(t, node.getBytes(Flush)/(2*duration).Seconds(), 10e6)
}

package iosched

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/load"
)

func TestAppendsGiveUpLatencyOnlyToWorkThatLags(t *testing.T) {
	t.Parallel()
	measure := func(class Class, configure func(*Scheduler)) (bytesPerSecond float64, p99 time.Duration) {
		const duration = 5 * time.Second
		node := newTestNode(newQueueDevice(100*mebibyte, 3*time.Millisecond), getConstant(5*mebibyte))
		node.reportCommits(duration, load.CommitCounts{Total: 100}, Lateness{})
		node.saturateClass(class)
		configure(node.scheduler)
		node.latencies = nil
		node.reportCommits(duration, load.CommitCounts{Total: 100}, Lateness{})
		return node.getBytes(class) / duration.Seconds(), node.getLatencyQuantile(0.99)
	}
	for class, addDemand := range map[Class]func(*Scheduler){
		BackfillRead: func(s *Scheduler) { s.ObserveBackfillWait(2 * maxBackfillWait) },
		Compaction:   func(s *Scheduler) { s.SetPressure(Compaction, maxYieldingPressure) },
		Flush:        func(s *Scheduler) { s.SetPressure(Flush, laggingPressure) },
	} {
		restingRate, restingP99 := measure(class, func(s *Scheduler) { s.ObserveBackfillWait(0) })
		laggingRate, laggingP99 := measure(class, addDemand)
		t.Logf("%v: %.0f MB/s at %v, and %.0f MB/s at %v", class, restingRate/1e6, restingP99, laggingRate/1e6, laggingP99)
		require.Less(t, restingP99, 17*time.Millisecond, class)
		require.Greater(t, restingRate, 35e6, class)
		require.Greater(t, laggingRate, 1.1*restingRate, class)
	}
}

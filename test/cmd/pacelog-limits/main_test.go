package main

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/test/testcluster"
)

func TestSmallStepReachesItsAmount(t *testing.T) {
	if testing.Short() {
		t.Skip("starts a cluster")
	}
	var output strings.Builder
	require.NoError(t, runBenchmark(t.Context(), []string{
		"--binary", testcluster.GetBinary(t), "--directory", t.TempDir(), "--limits", "kafka-connections", "--steps", "0", "--memory", "512MiB",
		"--hold", "10ms", "--build-timeout", "3m", "--healthy-timeout", "2s",
	}, &output))
	require.Contains(t, output.String(), "| kafka-connections | 512MiB | 0% | 1 of 1 |")
}

func TestUnfinishedAppendsHaveInfiniteLatency(t *testing.T) {
	b := &bystander{start: time.Now(), latencies: []time.Duration{time.Millisecond, time.Millisecond, infiniteLatency, infiniteLatency}}
	require.Equal(t, time.Millisecond, b.getP99(b.start, b.getScheduledTime(1)))
	require.Equal(t, infiniteLatency, b.getP99(b.start, b.getScheduledTime(3)))
	require.Equal(t, infiniteLatency, b.getP99(b.getScheduledTime(4), b.getScheduledTime(5)), "appends that were never sent")
}

package lab

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// The nodes are this test binary, so under the race detector they check their shards against the real front ends.
func TestParallelShardsKeepEveryRecordThroughARackRestart(t *testing.T) {
	scenario, err := LoadScenario("../../bench/scenarios/rack-restart.yaml", []string{
		"groups=24", "workloads.0.rate=600", "window=1s", "append_timeout=1m",
		"experiments.shard_count=8", "experiments.shard_work_per_thread=1",
		"steps.0.after=1s", "steps.1.after=2s", "steps.1.bytes=32KiB", "steps.2.after=1s", "steps.4.after=1s",
	})
	require.NoError(t, err)
	t.Setenv("GORACE", "halt_on_error=1")
	report, _ := runScenario(t, scenario)
	require.Empty(t, report.Failures)
	require.Equal(t, report.Load.Series[0].GetTotal().ScheduledCount, report.Load.Verification.AcknowledgedCount)
	require.True(t, report.Replicas.IsEqual && report.Replicas.IsComplete)
}

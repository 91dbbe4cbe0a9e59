package lab

import (
	"testing"

	"github.com/stretchr/testify/require"
)

const catchUpScenarios = "../../bench/scenarios/catch-up/"

func TestLongAbsenceSendsOnlyWhatIsMissing(t *testing.T) {
	const capBytes = 512 << 10
	scenario, err := LoadScenario(catchUpScenarios+"long-absence.yaml", []string{
		"payload=random", "workloads.0.keys=100", "window=1s", "append_timeout=1m", "settings.catchup.max.inflight.bytes=524288",
		"steps.0.bytes=10MB", "steps.2.bytes=27MB", "steps.3.bytes=18MB", "steps.4.after=5s", "steps.6.after=0s",
	})
	require.NoError(t, err)
	report, _ := runScenario(t, scenario)
	require.Empty(t, report.Failures)
	total := report.Recoveries[0].Total
	require.NotNil(t, total.InStepSeconds)
	require.LessOrEqual(t, total.PeakInflightBytes, int64(capBytes))
	// Whether or not the sources have finished compacting, nothing from before the absence is sent.
	require.Greater(t, total.ReceivedBytes, total.NeededBytes*9/10)
	require.Less(t, total.ReceivedBytes, total.MissedBytes*11/10)
}

// The fixed rate keeps the backfill running for 20 s, far beyond the second failure.
func TestGroupsCommitThroughGapsAfterASecondFailure(t *testing.T) {
	if testing.Short() {
		t.Skip("takes about half a minute")
	}
	scenario, err := LoadScenario(catchUpScenarios+"second-failure.yaml", []string{
		"nodes=3", "groups=2", "payload=random", "workloads.0.rate=100", "workloads.0.skew=0", "window=1s", "append_timeout=1m",
		"experiments.catch_up.fixed_bytes_per_second=3000000", "settings.catchup.max.inflight.bytes=524288",
		"steps.0.after=1s", "steps.1.bytes=60MB", "steps.2.after=0s", "steps.3.share=0.05", "steps.6.after=0s",
	})
	require.NoError(t, err)
	report, _ := runScenario(t, scenario)
	require.Empty(t, report.Failures)
	inStepSeconds := report.Recoveries[0].Total.InStepSeconds
	require.NotNil(t, inStepSeconds)
	// In order, each group would stop from the kill until its backfill ends.
	require.Less(t, report.Load.GetLongestGap().Length.Seconds(), *inStepSeconds/2)
}

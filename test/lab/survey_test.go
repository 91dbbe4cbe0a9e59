package lab

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestGeneratedScenariosAreValidDistinctAndRepeatable(t *testing.T) {
	t.Parallel()
	const seedCount = 500
	descriptions := map[string]bool{}
	for seed := range uint64(seedCount) {
		content, err := GenerateScenario(seed)
		require.NoError(t, err)
		repeated, err := GenerateScenario(seed)
		require.NoError(t, err)
		require.Equal(t, content, repeated, "seed %d", seed)
		scenario, err := parseScenario(content, nil)
		require.NoError(t, err, "seed %d", seed)
		descriptions[scenario.Description] = true

		workload := scenario.Workloads[0]
		liveRate := workload.Rate * float64(workload.RecordBytes*scenario.ReplicaCount/scenario.NodeCount)
		require.Less(t, liveRate, 0.31*float64(scenario.getLimits().DiskBytesPerSecond), "seed %d", seed)
	}
	require.Len(t, descriptions, seedCount)
}

func TestSurveyVerdictAppliesEveryLimit(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		change   func(*surveyResult)
		expected verdict
	}{
		"at every limit":                {func(*surveyResult) {}, metVerdict},
		"slow catch-up":                 {func(r *surveyResult) { r.inStepSeconds++ }, missedVerdict},
		"slow appends":                  {func(r *surveyResult) { r.p99++ }, missedVerdict},
		"slow delivery":                 {func(r *surveyResult) { r.deliveryP99++ }, missedVerdict},
		"starved replay":                {func(r *surveyResult) { r.hasStarvedReplay = true }, missedVerdict},
		"slow control":                  {func(r *surveyResult) { r.controlP99++ }, excludedVerdict},
		"no roofline":                   {func(r *surveyResult) { r.rooflineSeconds = 0 }, excludedVerdict},
		"failure beside a slow control": {func(r *surveyResult) { r.controlP99, r.failures = 51, []string{"lost"} }, failedVerdict},
	} {
		result := surveyResult{inStepSeconds: 15, rooflineSeconds: 10, controlP99: 50, p99: 50, deliveryP99: 250}
		test.change(&result)
		require.Equal(t, test.expected, result.getVerdict(), name)
	}
}

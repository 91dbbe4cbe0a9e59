package main

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"pacelog/internal/loadgen"
)

func TestAMissIsAttributedToTheTestBedOnlyIfItsTailCoversTheExcess(t *testing.T) {
	w := window{clientEchoes: []int64{5000, 5000, 25000}, peerEchoes: []int64{5000, 5000, 15000}}
	require.Equal(t, "met", w.attributeLatency(50, 40))
	require.Equal(t, "missed: network", w.attributeLatency(70, 1))
	require.Equal(t, "missed: pacelog", w.attributeLatency(71, 1))
	require.Equal(t, "missed: generator", w.attributeLatency(71, 30))
	require.Equal(t, "missed: pacelog", w.attributeLatency(loadgen.Millis(math.Inf(1)), 30))
}

func TestCountersBecomeIncreasesAcrossARestart(t *testing.T) {
	windows := windowsByEndTime{}
	require.NoError(t, windows.addSamples([]byte(`{"end_time":5,"metrics":{"process_cpu_seconds_total":10}}
{"end_time":10,"metrics":{"process_cpu_seconds_total":14}}
{"end_time":15}
{"end_time":20,"metrics":{"process_cpu_seconds_total":2}}
`)))
	for endTime, expected := range map[int64]float64{10: 4, 15: 0, 20: 2} {
		require.InDelta(t, expected, windows[endTime].sumMetric("process_cpu_seconds_total"), 0)
	}
}

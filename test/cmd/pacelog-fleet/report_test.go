package main

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/loadgen"
)

func TestAMissIsAttributedToTheTestBedOnlyIfItsTailCoversTheExcess(t *testing.T) {
	w := window{clientEchoes: []int64{5000, 5000, 25000}, peerEchoes: []int64{5000, 5000, 15000}}
	require.Equal(t, "met", w.attributeLatency(50, 40))
	require.Equal(t, "missed: network", w.attributeLatency(70, 1))
	require.Equal(t, "missed: server", w.attributeLatency(71, 1))
	require.Equal(t, "missed: generator", w.attributeLatency(71, 30))
	require.Equal(t, "missed: server", w.attributeLatency(loadgen.Millis(math.Inf(1)), 30))
}

func TestCountersBecomeIncreasesAcrossARestart(t *testing.T) {
	windows := windowsByEndTime{}
	windows.addSamples(mustParseLines[sample](t, `{"end_time":5,"metrics":{"process_cpu_seconds_total":10}}
{"end_time":10,"metrics":{"process_cpu_seconds_total":14}}
{"end_time":15}
{"end_time":20,"metrics":{"process_cpu_seconds_total":2}}
`))
	for endTime, expected := range map[int64]float64{10: 4, 15: 0, 20: 2} {
		require.InDelta(t, expected, windows[endTime].totals.sumMetric("process_cpu_seconds_total"), 0)
	}
}

func TestPeerTrafficSurvivesClosedConnections(t *testing.T) {
	var usage serverUsage
	require.Equal(t, traffic{1100, 11}, usage.countTraffic(`
0 0 10.0.0.1:9380 10.0.0.2:4000 reno bytes_sent:100 bytes_acked:100 bytes_received:900 segs_out:2 segs_in:8 data_segs_in:7
0 0 10.0.0.1:9380 10.0.0.3:4000 reno bytes_received:100 segs_in:1
`))
	require.Equal(t, traffic{50, 1}, usage.countTraffic("0 0 10.0.0.1:9380 10.0.0.3:4000 reno bytes_received:150 segs_in:2"))
}

func TestARackIsInStepWithItsLastServer(t *testing.T) {
	var all catchUps
	all.addEvents(mustParseLines[catchUp](t, `{"start_time":130}
{"start_time":130,"end_time":134}
{"start_time":160}
`))
	all.addEvents(mustParseLines[catchUp](t, `{"start_time":130.5,"end_time":137.5}`))
	require.Equal(t, "restart at 30 s, server count 2: in step after 7.5 s\nrestart at 60 s, server count 1: never in step\n",
		all.formatLines(time.Unix(100, 0)))
}

func mustParseLines[T any](t *testing.T, text string) []T {
	t.Helper()
	values, err := parseLines[T]([]byte(text))
	require.NoError(t, err)
	return values
}

func TestAReplicaEndsAPhaseWhenItsGaugeStopsFallingBack(t *testing.T) {
	machine := machineRecord{progress: mustParseLines[catchUp](t, `{"start_time":100,"machine":{"time":101}}
{"start_time":100,"machine":{"time":102},"metrics":{"pacelog_replicas":4,"pacelog_replicas_in_step":3}}
{"start_time":100,"machine":{"time":103},"metrics":{"pacelog_replicas":4,"pacelog_replicas_in_step":1}}
{"start_time":100,"machine":{"time":104},"metrics":{"pacelog_replicas":4,"pacelog_replicas_in_step":3}}
`)}
	require.Equal(t, []float64{2, 4, 4, math.Inf(1)}, machine.getPhaseEnds("pacelog_replicas_in_step"))
}

func TestUtilizationCountsARestartedServerFromZero(t *testing.T) {
	start := machineCounters{Time: 100, ServerID: 1, ServerTime: 500, BusyTime: 600, DiskBytes: map[string]float64{"a": 9e9}}
	end := machineCounters{
		Time: 110, CoreCount: 2, ServerID: 2, ServerTime: 10, BusyTime: 614, StealTime: 1, RunQueueTime: 5,
		DiskBusyTimes: map[string]float64{"a": 1, "b": 3}, DiskBytes: map[string]float64{"a": 9e9, "b": 2e8},
	}
	require.Equal(t, "50\t20\t5\t25\t0.5\t30\t20\t0\t", formatUtilization(start, end))
}

package lab

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/api"
	"pacelog/internal/ids"
	"pacelog/internal/node"
	"pacelog/test/lab/throttle"
)

func TestRoofline(t *testing.T) {
	scenario, err := parseScenario([]byte("{nodes: 3, groups: 1, workloads: [{}], duration: 1s}"), nil)
	require.NoError(t, err)
	limits := throttle.Limits{DiskBytesPerSecond: 100e6, SyncLatency: time.Millisecond, NetworkBytesPerSecond: 125e6}
	returning := ReturningNode{Node: 3, NeededBytes: 1720e6}
	recovery := &Recovery{
		Nodes: []*ReturningNode{&returning}, Total: returning, limits: map[int]throttle.Limits{1: limits, 2: limits, 3: limits},
		groups: []api.Group{{Leader: 1, Voters: []ids.Node{1, 2, 3}}},
	}
	// 100 MB/s, less 4% for syncs and 10 MB/s of live records, leave 86 MB/s for 860 MB.
	roofline := recovery.getRoofline(scenario, 10_000, 2, true)
	require.InDelta(t, 10, roofline.Seconds, 0.001)
	require.Equal(t, "disk of node 3", roofline.Bottleneck)

	limits.NetworkBytesPerSecond = 30e6
	recovery.limits[3] = limits
	roofline = recovery.getRoofline(scenario, 10_000, 2, true)
	require.InDelta(t, 43, roofline.Seconds, 0.001)
	require.Equal(t, "network of node 3", roofline.Bottleneck)

	require.Nil(t, recovery.getRoofline(scenario, 200_000, 2, true), "live traffic leaves no capacity")
}

func TestLeadershipSeparatesFirstFailures(t *testing.T) {
	start := time.Unix(1000, 0)
	elections := map[election]node.LeaderChange{}
	for term, change := range []struct {
		leader ids.Node
		millis time.Duration
	}{{1, -5000}, {2, 10_200}, {1, 50_000}, {3, 100_300}} {
		elections[election{2, uint64(term)}] = node.LeaderChange{Time: start.Add(change.millis * time.Millisecond), Leader: change.leader, Reason: "any"}
	}
	summary := summarizeLeadership(elections, []Event{
		{Seconds: 10, Nodes: []int{1}, isFault: true}, {Seconds: 20, Nodes: []int{1}}, {Seconds: 100, Nodes: []int{1}, isFault: true},
	}, start)
	require.Equal(t, map[string]int64{"any": 3}, summary.CountByReason)
	require.Equal(t, []bool{true, false, false}, []bool{summary.Changes[0].IsFirstFailure, summary.Changes[1].IsFirstFailure, summary.Changes[2].IsFirstFailure})
	require.Equal(t, 2, summary.MaxPerMinute)
	require.InDelta(t, 200, float64(summary.Failovers[0].LastElection), 0.01)
	require.InDelta(t, 300, float64(summary.Failovers[1].LastElection), 0.01)
}

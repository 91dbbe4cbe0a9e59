package lab

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOperationsMoveReplicas(t *testing.T) {
	if testing.Short() {
		t.Skip("a decommission may wait a minute for its leaderships")
	}
	scenario, err := parseScenario([]byte(`
nodes: 5
spare_nodes: 1
groups: 6
window: 1s
append_timeout: 1m
workloads: [{rate: 200}]
steps:
  - {action: start, target: node 5}
  - {action: wait_moves}
  - {action: set_replicas, count: 5}
  - {after: 1s, action: wait_moves}
  - {action: set_replicas, count: 3}
  - {action: kill, target: node 1}
  - {action: decommission, target: node 1}
  - {action: wait_moves}
  - {after: 1s}`), nil)
	require.NoError(t, err)
	report, _ := runScenario(t, scenario)
	require.Empty(t, report.Failures)
	require.True(t, report.Replicas.IsEqual && report.Replicas.IsComplete)
	require.Equal(t, 7, report.Nodes[3].Report.ReplicaCount, "node 4 is alone in its rack, and also has the metadata group")
}

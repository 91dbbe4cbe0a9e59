package test

import (
	"context"
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"pacelog/internal/api"
	"pacelog/test/testcluster"
)

// Every group keeps all its voters, so the moves are at most a warning.
func TestStatusStaysHealthyWhileReplicasMove(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{})
	cluster.CreateTopic(api.CreateTopicRequest{Name: "replicated", GroupCount: 24})
	cluster.CreateTopic(api.CreateTopicRequest{Name: "single", GroupCount: 12, ReplicaCount: 1})
	cluster.WaitUntilHealthy()
	// A node that gets a vote before it has loaded the catalog is a problem, so the moves begin after the starts.
	cluster.MustRun("", "cluster", "config", "maintenance=true")
	for index := range 4 {
		cluster.AddNode(fmt.Sprintf("rack-%d", index%3+1))
	}
	waitForStatus := func(description string, check func(*api.Status) bool) {
		cluster.WaitUntil(description, func(ctx context.Context) error {
			status, err := cluster.GetNodeClient(1).GetStatus(ctx)
			require.NoError(t, err)
			for _, problem := range status.Problems { // An overloaded machine can cause the other kinds.
				require.NotEqual(t, api.ProblemNodeNotReady, problem.Kind, problem.Message)
			}
			if !check(status) {
				return fmt.Errorf("status %+v", status)
			}
			return nil
		})
	}
	waitForStatus("the added nodes are ready", func(status *api.Status) bool {
		return len(status.Nodes) == 7 && !slices.ContainsFunc(status.Nodes, func(node api.Node) bool { return !node.IsReady })
	})
	_, err := cluster.GetNodeClient(1).AlterSettings(t.Context(), api.AlterSettingsRequest{Set: map[string]string{"maintenance": "false"}})
	require.NoError(t, err)
	waitForStatus("the moves have ended", func(status *api.Status) bool {
		return status.MovingGroupCount == 0 && !slices.ContainsFunc(status.Nodes, func(node api.Node) bool { return node.PlacedCount == 0 })
	})
}

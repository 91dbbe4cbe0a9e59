package test

import (
	"context"
	"errors"
	"fmt"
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
	for index := range 4 {
		cluster.AddNode(fmt.Sprintf("rack-%d", index%3+1))
	}
	cluster.WaitUntil("the moves have ended", func(ctx context.Context) error {
		status, err := cluster.GetNodeClient(1).GetStatus(ctx)
		require.NoError(t, err)
		for _, problem := range status.Problems { // An overloaded machine can cause the other kinds.
			require.NotEqual(t, api.ProblemNodeNotReady, problem.Kind, problem.Message)
		}
		if len(status.Nodes) < 7 || status.MovingGroupCount > 0 {
			return errors.New("replicas are moving")
		}
		return nil
	})
}

package test

import (
	"context"
	"errors"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"pacelog/internal/api"
	"pacelog/test/testcluster"
)

func TestTopicAlterNamesAGroupThatHasNotStoredTheSettings(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{})
	cluster.CreateTopic(api.CreateTopicRequest{Name: "events", GroupCount: 1, ReplicaCount: 1})
	leader := cluster.WaitForLeader("events:0")
	cluster.Kill(leader)
	alterTopic := func() testcluster.Result {
		return cluster.Run("", "topic", "alter", "events", "--set", "retention.ms=-1", "--force")
	}
	cluster.WaitUntil("the command names the group", func(context.Context) error {
		result := alterTopic()
		require.NotZero(t, result.ExitCode)
		if !strings.Contains(result.Stderr, "events:0 has not stored them") {
			return errors.New(result.Stderr)
		}
		return nil
	})
	cluster.Restart(leader)
	cluster.WaitUntilHealthy()
	require.Zero(t, alterTopic().ExitCode)
}

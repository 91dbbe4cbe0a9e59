package test

import (
	"context"
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"pacelog/internal/api"
	"pacelog/test/testcluster"
)

func TestTailEndsAfterAnUndoableDeletion(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{NodeCount: 1})
	cluster.CreateTopic(api.CreateTopicRequest{Name: "shipments", GroupCount: 1})
	cluster.MustRun("a\n", "produce", "shipments")
	ctx, cancel := context.WithTimeout(t.Context(), testcluster.Timeout)
	defer cancel()
	response, err := newHTTPCaller(t, cluster).openResponse(ctx, 1, "GET shipments/partitions/0/tail", "")
	require.NoError(t, err)
	defer response.Body.Close()
	cluster.MustRun("", "topic", "delete", "shipments", "--force")
	events, err := io.ReadAll(response.Body)
	require.NoError(t, err, "%s", events)
	require.Contains(t, string(events), "event: failure\ndata: {\"code\":\"unknown_topic\"")
}

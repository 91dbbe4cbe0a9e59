package httpapi

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"pacelog/internal/ids"
)

func TestLivenessAndMetricsAnswerAtTheConnectionLimit(t *testing.T) {
	server := newFakeCluster(t).startServer(1, Config{Limits: Limits{MaxConnections: 1}})
	for _, path := range []string{"/", "/healthz", "/metrics"} {
		readSocketResponse(t, server.openSocket("GET "+path+" HTTP/1.1\r\nHost: localhost\r\n\r\n")).requireOK()
	}
	require.Eventually(t, func() bool { return server.connectionCount.Load() == 1 }, conditionTimeout, pollInterval)
}

func TestLeaderlessGroupsAreCountedWithoutALocalReplica(t *testing.T) {
	cluster := newFakeCluster(t)
	server := cluster.startServer(1, Config{})
	require.Contains(t, server.sendGet("/metrics").requireOK(), "\npacelog_cluster_groups_leaderless 0\n")
	cluster.update(func() { cluster.leader = ids.NoNode })
	expected := fmt.Sprintf("\npacelog_cluster_groups_leaderless %d\n", len(cluster.GetCatalog().Groups))
	require.Contains(t, server.sendGet("/metrics").requireOK(), expected)
}

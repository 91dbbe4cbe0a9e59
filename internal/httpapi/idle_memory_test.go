package httpapi

import (
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"pacelog/internal/ids"
	"pacelog/internal/memory"
)

const idleTestLimitBytes = 8 << 20

func TestWaitingReadsLeaveMemoryForOtherReads(t *testing.T) {
	server := newFakeCluster(t).startServer(1, Config{Memory: memory.NewClientBudgets(idleTestLimitBytes)})
	for range idleTestLimitBytes / 8 / requestOverheadBytes {
		response := server.openRequest(http.MethodGet, tailPath, "")
		defer response.Body.Close()
		require.Equal(t, http.StatusOK, response.StatusCode)
	}
	server.sendGet(tailPath).requireError(errOverloaded, "tails")
	server.sendGet(readPath+"?wait_ms=1").requireError(errOverloaded, "wait_ms")
	server.sendGet(readPath + "?max_bytes=1000").requireOK()
}

func TestAppendsWithoutALeaderHoldAtMostHalfOfTheBudget(t *testing.T) {
	const requestCount = 50 // of which 23 fit in half of the small pool
	cluster, budgets := newFakeCluster(t), memory.NewClientBudgets(idleTestLimitBytes)
	server := cluster.startServer(1, Config{Memory: budgets})
	cluster.update(func() { cluster.leader = ids.NoNode })
	for range requestCount {
		server.openSocket("POST " + appendPath + "?timeout_ms=30000 HTTP/1.1\r\nHost: localhost\r\nContent-Length: 1\r\n\r\nv")
	}
	require.Eventually(t, func() bool {
		return strings.Contains(server.sendGet("/metrics").requireOK(), `pacelog_http_errors_total{code="no_leader"} 27`)
	}, conditionTimeout, pollInterval)
	require.LessOrEqual(t, budgets.Appends.GetUsage().UsedBytes, idleTestLimitBytes/64*3)
}

package cli

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"pacelog/internal/api"
	"pacelog/internal/version"
)

func TestFinalizationThroughAnEarlierReleaseFails(t *testing.T) {
	finalizeUpgrade := func(serverVersion version.Cluster) (exitCode int, stdout, stderr string) {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			_ = json.NewEncoder(w).Encode(api.FinalizeUpgradeResponse{ClusterVersion: serverVersion})
		}))
		defer server.Close()
		return runCommand(t, "", "cluster", "finalize-upgrade", "--server", server.URL)
	}
	exitCode, stdout, stderr := finalizeUpgrade(version.Cluster3)
	require.Equal(t, exitError, exitCode)
	require.Empty(t, stdout)
	require.Contains(t, stderr, "the cluster version is 3, not 6")

	exitCode, stdout, _ = finalizeUpgrade(version.NewestCluster)
	require.Zero(t, exitCode)
	require.Equal(t, "The cluster version is 6.\n", stdout)
}

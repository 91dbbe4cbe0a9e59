package cli

import (
	"testing"

	"github.com/stretchr/testify/require"

	"pacelog/internal/controller"
)

func TestEndedRollingRestartLeavesNoDrainBehindADecommission(t *testing.T) {
	for _, flag := range []string{"--abort", "--resume"} {
		f := startCatalogFleet(t, 2, "a", "b", "c", "a")
		f.requireFailure(t, "--exec failed", "--force", "--exec", "false")
		f.setState(1, controller.NodeDecommissioning)
		f.nodes[0].WasDrained = true
		f.requireCompletion(t, flag, "--exec", recordRestart)
		require.Equal(t, controller.NodeDecommissioning, f.nodes[0].State)
		require.False(t, f.nodes[0].WasDrained, flag)
	}
}

package cli

import (
	"testing"

	"github.com/stretchr/testify/require"

	"pacelog/internal/controller"
)

func TestRollingRestartKeepsDrainsAndUndrainsFromBeforeANodesStep(t *testing.T) {
	for _, flag := range []string{"--resume", "--abort"} {
		f := startCatalogFleet(t, 3, "a", "b", "b", "c")
		f.setState(3, controller.NodeDrained)
		f.requireFailure(t, "--exec failed for node 1", "--force", "--exec", "false")
		f.setState(2, controller.NodeDrained)
		f.setState(3, controller.NodeActive)
		f.requireFailure(t, "--exec failed for node 2", "--resume", "--exec", `[ "$PACELOG_NODE_ID" != 2 ] && `+recordRestart)

		exitCode, stderr := f.restart(t, flag, "--exec", recordRestart)
		require.Zero(t, exitCode, stderr)
		f.requireState(t, false, 2)
	}
}

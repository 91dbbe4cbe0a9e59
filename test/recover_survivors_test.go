package test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"pacelog/internal/controller"
)

// Node 2 has the only copy of the last records, and gets no CPU time.
func TestForcedRecoveryRefusesToIgnoreARunningSurvivor(t *testing.T) {
	t.Parallel()
	c := startWithRecords(t)
	c.Kill(1)
	c.WaitForLeader("t:0")
	c.MustRun(formatNumberedLines(100, 200), "produce", "t")
	c.Wipe(3)
	c.Pause(2)
	c.Restart(1)
	arguments := []string{"group", "recover", controller.MetadataGroupName, "--server", c.GetURL(1)}
	result := c.Run("", append(arguments, "--force")...)
	require.NotZero(t, result.ExitCode)
	require.Contains(t, result.Stderr, "running nodes (2) have not reported")
	require.Contains(t, c.MustRun("", append(arguments, "--dry-run", "--abandon-nodes", "2")...), "Unreachable voters (2, 3)")

	c.Resume(2)
	c.WaitForLeader("t:0")
	require.Equal(t, formatNumberedLines(0, 200), c.MustRun("", "consume", "t"))
}

package test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"pacelog/test/testcluster"
)

func TestSafeToStopNeedsAConfirmedCatalog(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{NodeCount: 3})
	c.Kill(2, 3)
	result := c.Run("", "node", "safe-to-stop", "1")
	require.Equal(t, 2, result.ExitCode)
	require.Contains(t, result.Stdout, "topics may be missing from this answer")
}

package test

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"pacelog/internal/api"
	"pacelog/internal/ids"
	"pacelog/test/testcluster"
)

// releasedCommit is the latest release, from which a cluster must be able to upgrade while it runs.
const releasedCommit = "3d63ece"

func buildReleasedBinary(t *testing.T) string {
	if exec.Command("git", "cat-file", "-e", releasedCommit+"^{commit}").Run() != nil {
		t.Skipf("needs a git clone that has commit %s", releasedCommit)
	}
	directory := t.TempDir()
	build := exec.Command("sh", "-ec", `git -C .. archive "$1" | tar -x -C "$2"; cd "$2"; go build -trimpath -buildvcs=false ./cmd/pacelog`, "sh", releasedCommit, directory)
	output, err := build.CombinedOutput()
	require.NoError(t, err, "%s", output)
	return filepath.Join(directory, "pacelog")
}

// With each mix of versions, a replica backfills, the catalog changes and the replicas are compared.
func TestRollingUpgradeFromTheRelease(t *testing.T) {
	if testing.Short() {
		t.Skip("builds the released version")
	}
	t.Parallel()
	link := filepath.Join(t.TempDir(), "pacelog")
	install := func(binary string) {
		require.NoError(t, os.RemoveAll(link))
		require.NoError(t, os.Symlink(binary, link))
	}
	released, current := buildReleasedBinary(t), testcluster.GetBinary(t)
	install(released)
	c := startLoad(t, testcluster.Start(t, testcluster.Options{Command: []string{link, "serve"}}))
	restartWithBacklog := func(id ids.Node, binary string) {
		c.Terminate(id)
		require.NoError(t, c.load.Preload(t.Context(), "history", 48<<20))
		install(binary)
		c.Restart(id)
		c.WaitUntilHealthy()
	}
	getIncarnation := func(id ids.Node) ids.Incarnation {
		report, err := c.GetNodeClient(id).GetNodeReport(t.Context(), id, false)
		require.NoError(t, err)
		return report.Incarnation
	}
	for id := ids.Node(1); id <= 3; id++ {
		incarnation := getIncarnation(id)
		restartWithBacklog(id, current)
		restartWithBacklog(id, released) // a rollback keeps the data
		require.Equal(t, incarnation, getIncarnation(id))
		restartWithBacklog(id, current)
		if id < 3 {
			_, err := c.GetNodeClient(1).FinalizeUpgrade(t.Context())
			require.ErrorContains(t, err, "supports cluster version 2, not 4")
			restartWithBacklog(3, released) // it fetches from upgraded nodes
		}
		topic := fmt.Sprint("after-", id)
		c.CreateTopic(api.CreateTopicRequest{Name: topic, GroupCount: 6})
		c.MustRun(formatNumberedLines(0, 100), "produce", topic, "--group", "0")
		require.Equal(t, formatNumberedLines(0, 100), c.MustRun("", "consume", topic))
		c.RequireEqualReplicas()
	}
	require.Equal(t, "The cluster version is 4.\n", c.MustRun("", "cluster", "finalize-upgrade"))
	restartWithBacklog(1, current)
	c.finishLoad()
}

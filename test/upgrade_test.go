package test

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kgo"

	"pacelog/internal/api"
	"pacelog/internal/ids"
	"pacelog/internal/version"
	"pacelog/test/testcluster"
)

// releasedCommits holds a commit of each release, by the newest cluster version that it supports.
var releasedCommits = map[version.Cluster]string{
	version.Cluster2: "3d63ece", version.Cluster3: "ec953b9", version.Cluster4: "3c06bf10", version.Cluster5: "68409b15",
}

func buildRelease(t *testing.T, clusterVersion version.Cluster) string {
	releasedCommit := releasedCommits[clusterVersion]
	if exec.Command("git", "cat-file", "-e", releasedCommit+"^{commit}").Run() != nil {
		t.Skipf("needs a git clone that has commit %s", releasedCommit)
	}
	directory := t.TempDir()
	build := exec.Command("sh", "-ec", `git -C .. archive "$1" | tar -x -C "$2"; cd "$2"; go build -trimpath -buildvcs=false ./cmd/pacelog`, "sh", releasedCommit, directory)
	output, err := build.CombinedOutput()
	require.NoError(t, err, "%s", output)
	return filepath.Join(directory, "pacelog")
}

func TestEveryReleaseBuilds(t *testing.T) {
	if testing.Short() {
		t.Skip("builds the released versions")
	}
	for clusterVersion := range releasedCommits {
		require.FileExists(t, buildRelease(t, clusterVersion))
	}
}

// startRelease starts a cluster of the released binary. A node runs the binary last passed to install when it starts.
func startRelease(t *testing.T, released string) (c *testcluster.Cluster, install func(binary string)) {
	link, install := linkRelease(t, released)
	return testcluster.Start(t, testcluster.Options{Command: []string{link, "serve"}}), install
}

// linkRelease returns a symbolic link to released, which install redirects.
func linkRelease(t *testing.T, released string) (link string, install func(binary string)) {
	link = filepath.Join(t.TempDir(), "pacelog")
	install = func(binary string) {
		require.NoError(t, os.RemoveAll(link))
		require.NoError(t, os.Symlink(binary, link))
	}
	install(released)
	return link, install
}

// With each mix of versions, a replica backfills, the catalog and memberships change, and the replicas are compared.
func TestRollingUpgradeFromTheRelease(t *testing.T) {
	if testing.Short() {
		t.Skip("builds the released version")
	}
	t.Parallel()
	for _, releasedVersion := range []version.Cluster{version.Cluster4, version.Cluster5} {
		t.Run(fmt.Sprint("version ", releasedVersion), func(t *testing.T) {
			t.Parallel()
			checkRollingUpgrade(t, releasedVersion)
		})
	}
}

func checkRollingUpgrade(t *testing.T, releasedVersion version.Cluster) {
	released, current := buildRelease(t, releasedVersion), testcluster.GetBinary(t)
	cluster, install := startRelease(t, released)
	c := startLoad(t, cluster)
	restartWithBacklog := func(id ids.Node, binary string) {
		c.Terminate(id)
		require.NoError(t, c.load.Preload(t.Context(), "history", 48<<20))
		install(binary)
		c.Restart(id)
		c.WaitUntilHealthy()
	}
	for id := ids.Node(1); id <= 3; id++ {
		incarnation := waitForIncarnation(t, cluster, id)
		restartWithBacklog(id, current)
		restartWithBacklog(id, released) // a rollback keeps the data
		require.Equal(t, incarnation, waitForIncarnation(t, cluster, id))
		restartWithBacklog(id, current)
		if id < 3 {
			_, err := c.GetNodeClient(1).FinalizeUpgrade(t.Context())
			require.ErrorContains(t, err, fmt.Sprintf("supports cluster version %d, not 6", releasedVersion))
			restartWithBacklog(3, released) // it fetches from upgraded nodes
		}
		topic := fmt.Sprint("after-", id)
		c.CreateTopic(api.CreateTopicRequest{Name: topic, GroupCount: 6})
		c.MustRun(formatNumberedLines(0, 100), "produce", topic, "--group", "0")
		for _, replicaCount := range []int{1, 3} {
			c.MustRun("", "topic", "alter", topic, "--replicas", fmt.Sprint(replicaCount), "--force")
			for partition := range 6 {
				c.WaitUntil("the replicas have moved", func(ctx context.Context) error {
					group, err := c.GetClient().DescribeGroup(ctx, fmt.Sprint(topic, ":", partition))
					if err == nil && (len(group.Voters) != replicaCount || len(group.InStep) != replicaCount) {
						err = fmt.Errorf("the voters are %v, and %v are in step", group.Voters, group.InStep)
					}
					return err
				})
			}
		}
		if releasedVersion < version.Cluster5 {
			require.Error(t, newTransactionalClient(cluster, "id", topic, kgo.RetryTimeout(time.Second)).BeginTransaction())
		} else {
			runTransaction(t, newTransactionalClient(cluster, "id", topic, kgo.RecordPartitioner(kgo.ManualPartitioner())), kgo.TryAbort, "k=aborted")
		}
		require.Equal(t, formatNumberedLines(0, 100), c.MustRun("", "consume", topic))
		c.RequireEqualReplicas()
	}
	require.Equal(t, "The cluster version is 6.\n", c.MustRun("", "cluster", "finalize-upgrade"))
	// The groups of after-1 were created while two nodes ran the release.
	transactional := newTransactionalClient(cluster, "id", "after-1", kgo.RecordPartitioner(kgo.ManualPartitioner()))
	runTransaction(t, transactional, kgo.TryAbort, "k=aborted")
	writeTransaction(t, transactional, "k=committed")
	restartWithBacklog(1, current)
	require.NoError(t, transactional.EndTransaction(t.Context(), kgo.TryCommit))
	waitForOutput(cluster, formatNumberedLines(0, 100)+"committed\n", "consume", "after-1")
	c.finishLoad()
}

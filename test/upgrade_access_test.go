package test

import (
	"errors"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"pacelog/internal/api"
	"pacelog/internal/auth"
	"pacelog/internal/expectedtest"
	"pacelog/internal/ids"
	"pacelog/internal/version"
	"pacelog/test/testcluster"
)

// startPartlyUpgraded returns a cluster with TLS in which only node 1 runs this release, and node 2 leads group.
// The user "truck" may produce.
func startPartlyUpgraded(t *testing.T, releasedVersion version.Cluster, group string) securedCluster {
	link, install := linkRelease(t, buildRelease(t, releasedVersion))
	cluster := startSecuredCluster(t, testcluster.Options{Command: []string{link, "serve"}})
	require.NoError(t, cluster.GetClient().CreateUser(t.Context(), api.Login{Name: "truck", Password: getTestPassword("truck")}))
	require.NoError(t, cluster.GetClient().AddACL(t.Context(), api.ACL{User: "truck", Right: auth.Produce, TopicPrefix: "tele"}))
	install(testcluster.GetBinary(t))
	cluster.Terminate(1)
	cluster.Restart(1)
	cluster.WaitUntilHealthy()
	if cluster.WaitForLeader(group) != 2 {
		cluster.MustRun("", "group", "transfer-leader", group, "--to", "2", "--force")
	}
	return cluster
}

// The forwarded request ends with its caller, which those releases must ignore.
func TestLeaderOfAnEarlierReleaseTakesTheForwardedAppendsOfAUser(t *testing.T) {
	if testing.Short() {
		t.Skip("builds the released versions")
	}
	t.Parallel()
	for _, releasedVersion := range []version.Cluster{version.Cluster4, version.Cluster5} {
		t.Run(fmt.Sprint("version ", releasedVersion), func(t *testing.T) {
			t.Parallel()
			cluster := startPartlyUpgraded(t, releasedVersion, "telemetry:0")
			caller := cluster.newCaller("truck")
			for _, node := range cluster.Nodes {
				caller.waitForCode(node.ID, "GET telemetry", "")
			}
			caller.sendUntilAnswered(1, "POST telemetry/records?key=k", "plain", "")
			for range 2 {
				caller.sendUntilAnswered(1, "POST telemetry/records?key=k&producer=p&sequence=0", "named", "")
			}
			require.Equal(t, "plain\nnamed\n", cluster.MustRun("", "consume", "telemetry"))
		})
	}
}

// The request reaches no code of this release.
func TestRevocationAtANodeOfRelease4NamesAnUnreachableNode(t *testing.T) {
	if testing.Short() {
		t.Skip("builds the released version")
	}
	t.Parallel()
	const releasedNode, unreachableNode ids.Node = 2, 3
	cluster := startPartlyUpgraded(t, version.Cluster4, "metadata")
	cluster.Kill(unreachableNode)
	var err error
	if cluster.GetNodeClient(releasedNode).RevokeUser(t.Context(), "truck") == nil {
		err = errors.New("the revocation succeeds without the node")
	}
	expectedtest.RequireFailure(t, err, "succeeds without the node")
}

package test

import (
	"errors"
	"fmt"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"pacelog/internal/api"
	"pacelog/internal/expectedtest"
	"pacelog/internal/ids"
	"pacelog/internal/version"
	"pacelog/test/testcluster"
)

func TestVersionsHoldUnderEitherReleaseOfTheMetadataLeader(t *testing.T) {
	if testing.Short() {
		t.Skip("builds the released version")
	}
	t.Parallel()
	const upgradedNode, releasedNode ids.Node = 1, 3
	cluster, install := startRelease(t, buildRelease(t, version.Cluster4))
	install(testcluster.GetBinary(t))
	for _, id := range []ids.Node{1, 2} {
		cluster.Terminate(id)
		cluster.Restart(id)
		cluster.WaitUntilHealthy()
	}
	upgradedURL := cluster.GetURL(upgradedNode)
	for _, leader := range []ids.Node{releasedNode, 2} {
		if cluster.WaitForLeader("metadata") != leader {
			cluster.MustRun("", "group", "transfer-leader", "metadata", "--to", fmt.Sprint(leader), "--force")
		}
		for _, id := range []ids.Node{upgradedNode, releasedNode} {
			client := cluster.GetNodeClient(id)
			cluster.CreateTopic(api.CreateTopicRequest{Name: "events", Config: map[string]string{"cleanup.policy": "delete"}})
			_, outdatedTag, _ := sendAdminRequest(t, upgradedURL, "GET /topics/events", "", "")
			_, err := client.AlterTopic(t.Context(), api.AlterTopicRequest{Name: "events"}) // it has no effect
			require.NoError(t, err)
			for entityTag, expectedStatus := range map[string]int{outdatedTag: http.StatusPreconditionFailed, "": http.StatusPreconditionRequired} {
				status, _, body := sendAdminRequest(t, upgradedURL, "DELETE /topics/events", "", entityTag)
				require.Equal(t, expectedStatus, status, "leader %d, node %d: %s", leader, id, body)
			}
			require.NoError(t, client.DeleteTopic(t.Context(), "events"))
		}
	}
}

// The request reaches no code of this release.
func TestNodeOfRelease4RefusesAnOutdatedVersion(t *testing.T) {
	if testing.Short() {
		t.Skip("builds the released version")
	}
	t.Parallel()
	const upgradedNode, releasedNode ids.Node = 1, 3
	cluster, install := startRelease(t, buildRelease(t, version.Cluster4))
	install(testcluster.GetBinary(t))
	cluster.Terminate(upgradedNode)
	cluster.Restart(upgradedNode)
	cluster.WaitUntilHealthy()
	cluster.CreateTopic(api.CreateTopicRequest{Name: "events"})
	_, outdatedTag, _ := sendAdminRequest(t, cluster.GetURL(upgradedNode), "GET /topics/events", "", "")
	require.NotEmpty(t, outdatedTag)
	_, err := cluster.GetNodeClient(upgradedNode).AlterTopic(t.Context(), api.AlterTopicRequest{Name: "events"})
	require.NoError(t, err)
	if status, _, _ := sendAdminRequest(t, cluster.GetURL(releasedNode), "DELETE /topics/events", "", outdatedTag); status < http.StatusMultipleChoices {
		err = errors.New("the node ignores If-Match")
	}
	expectedtest.RequireFailure(t, err, "ignores If-Match")
}

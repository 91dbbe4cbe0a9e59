package test

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"pacelog/test/testcluster"
)

func TestDenialCoversTheHiddenNameOfADeletedTopic(t *testing.T) {
	t.Parallel()
	cluster := startSecuredCluster(t, testcluster.Options{NodeCount: 1})
	caller := cluster.createUser("clerk", "admin")
	cluster.MustRun("", "acl", "add", "clerk", "admin", "telemetry", "--deny")
	cluster.MustRun("", "topic", "delete", "telemetry", "--force")
	groups, err := cluster.GetClient().ListGroups(t.Context(), "")
	require.NoError(t, err)
	hiddenName := groups.Groups[1].Topic
	require.Regexp(t, "^telemetry~deleted-", hiddenName)
	for path, method := range map[string]string{hiddenName: http.MethodGet, hiddenName + "/compact": http.MethodPost} {
		request, err := http.NewRequestWithContext(t.Context(), method, cluster.GetURL(1)+"/v1/admin/topics/"+path, nil)
		require.NoError(t, err)
		request.SetBasicAuth(caller.user, caller.password)
		response, err := caller.client.Do(request)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		require.Equal(t, http.StatusForbidden, response.StatusCode, path)
	}
}

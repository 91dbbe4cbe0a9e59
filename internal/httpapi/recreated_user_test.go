package httpapi

import (
	"testing"

	"github.com/stretchr/testify/require"

	"pacelog/internal/auth"
	"pacelog/internal/controller"
)

func TestForwardedAppendNamesOnlyARecreatedUser(t *testing.T) {
	cluster := newFakeCluster(t)
	cluster.PutUser("recreated", "secret")
	cluster.Execute(controller.Command{DeleteUser: &controller.DeleteUser{Name: "recreated"}})
	for _, user := range []string{"new", "recreated"} {
		cluster.PutUser(user, "secret")
		cluster.AddACL(user, auth.Produce, "")
	}
	cluster.startServer(1, Config{})
	follower := cluster.startServer(2, Config{Authenticator: cluster.StartAuthenticator()})
	for _, user := range []string{"new", "recreated"} {
		follower.withLogin(user, "secret").sendSequence("key", 1).requireOK()
	}
	require.Empty(t, cluster.appendRequests[0].Producer.RecreatedUser)
	require.Equal(t, "recreated", cluster.appendRequests[1].Producer.RecreatedUser)
}

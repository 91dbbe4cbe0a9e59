package httpapi

import (
	"context"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"pacelog/internal/auth"
	"pacelog/internal/controller"
	"pacelog/internal/ids"
)

func TestUnconfirmedTopicHasNoDescriptionAndNoMinOffset(t *testing.T) {
	cluster := newFakeCluster(t)
	server := cluster.startServer(1, Config{})
	server.sendPost(appendPath, "v").requireOK()
	cluster.confirmCatalog.Store(new(func() bool { return false }))
	server.sendGet("/v1/topics/events").requireError(errUnavailable, "no leader has confirmed")
	server.sendGet(readPath+"?consistency=local&min_offset=0").requireError(errUnavailable, "no leader has confirmed")
	server.sendGet(readPath + "?consistency=local").requireOK()

	cluster.update(func() { cluster.leader = ids.NoNode })
	server.sendGet(readPath + "?consistency=local&min_offset=0").requireOK()
	cluster.arePeersSilent.Store(true)
	server.sendGet(readPath+"?consistency=local&min_offset=0").requireError(errUnavailable, "no leader has confirmed")
}

func TestTopicIsNotAbsentBeforeItsDeletionIsConfirmed(t *testing.T) {
	cluster := newFakeCluster(t)
	cluster.KeepsNamesReserved = true
	cluster.Execute(controller.Command{DeleteTopic: &controller.DeleteTopic{Name: "events"}})
	cluster.startServer(1, Config{}).sendGet("/v1/topics/events").requireError(errUnavailable, "may still acknowledge appends")
}

func TestNodeThatStartedIsolatedAdmitsNoPassword(t *testing.T) {
	cluster := newFakeCluster(t)
	cluster.PutUser("operator", "secret")
	cluster.AddACL("operator", auth.Admin, "")
	server := cluster.startServer(1, Config{Authenticator: cluster.StartAuthenticator()}).withLogin("operator", "secret")
	cluster.areUsersOld.Store(true)
	cluster.isMetadataDown.Store(true)
	for _, path := range []string{"topics/events", "admin/users", "admin/backup/catalog", "admin/cluster/status"} {
		server.sendGet("/v1/"+path).requireError(errUnavailable, "revocations")
	}
}

func TestRequestOfAClosedConnectionIsRecognized(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	client, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	socket, err := listener.Accept()
	require.NoError(t, err)
	defer socket.Close()
	_, err = client.Write([]byte("unread input"))
	require.NoError(t, err)
	request := httptest.NewRequestWithContext(attachConnection(t.Context(), &connection{Conn: socket}), http.MethodDelete, "/", nil)
	require.False(t, isClosedByClient(request))
	require.NoError(t, client.Close())
	require.Eventually(t, func() bool { return isClosedByClient(request) }, conditionTimeout, pollInterval)
}

func TestRevocationClosesAConnectionThatAnotherUserShares(t *testing.T) {
	cluster, server := startSecuredServer(t)
	socket, _ := net.Pipe()
	shared := &connection{Conn: socket, server: server.Server}
	ctx, cancel := context.WithCancel(attachConnection(t.Context(), shared))
	defer cancel()
	for _, user := range []string{"reader", "writer"} {
		request := httptest.NewRequestWithContext(ctx, http.MethodGet, "/", nil)
		request.ProtoMajor = 2
		request.SetBasicAuth(user, "secret")
		_, failure := server.authenticateRequest(request)
		require.Nil(t, failure)
	}
	cluster.Execute(controller.Command{DeleteUser: &controller.DeleteUser{Name: "reader"}})
	require.Eventually(t, func() bool {
		shared.mutex.Lock()
		defer shared.mutex.Unlock()
		return shared.isClosed
	}, conditionTimeout, pollInterval)
}

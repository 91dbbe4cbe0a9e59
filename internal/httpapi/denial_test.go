package httpapi

import (
	"net"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"pacelog/internal/auth"
)

func TestUnconfirmedDenialIsRetriable(t *testing.T) {
	cluster, server := startSecuredServer(t)
	cluster.AddACL("writer", auth.Admin, "events")
	cluster.confirmCatalog.Store(new(func() bool { return false }))
	unknown, writer := server.withLogin("unknown", "secret"), server.withLogin("writer", "secret")
	for _, fault := range []*atomic.Bool{&cluster.mayHaveMissedChanges, &cluster.arePeersSilent} {
		fault.Store(true)
		unknown.sendPost(appendPath, "v").requireError(errUnavailable, "wrong password")
		unknown.sendGet("/").requireError(errUnauthenticated, "wrong password")
		writer.sendPost("/v1/topics/fleet/records", "v").requireError(errUnavailable, "lacks the produce right")
		for _, path := range []string{"/v1/topics/fleet", "/v1/admin/nodes", "/v1/admin/topics/fleet", "/debug/pprof/heap"} {
			writer.sendGet(path).requireError(errUnavailable, `user "writer"`)
		}
		writer.sendPost(appendPath, "v").requireOK()
		writer.sendGet("/v1/admin/topics/events").requireOK()
		writer.sendPost("/v1/admin/topics/events/compact", "").requireOK()
		fault.Store(false)
	}
}

func TestDenialIsFinalIfEveryMissingNodeHasStopped(t *testing.T) {
	cluster, server := startSecuredServer(t)
	cluster.confirmCatalog.Store(new(func() bool { return false }))
	server.withLogin("writer", "wrong").sendPost(appendPath, "v").requireError(errUnauthenticated, "wrong password")
	server.withLogin("reader", "secret").sendPost(appendPath, "v").requireError(errForbidden, "produce right")
}

func TestRequestWaitsForACommittedUserAndRight(t *testing.T) {
	for _, user := range []string{"added", "reader"} {
		cluster, server := startSecuredServer(t)
		cluster.confirmCatalog.Store(new(func() bool {
			cluster.confirmCatalog.Store(nil)
			cluster.PutUser("added", "secret")
			cluster.AddACL(user, auth.Produce, "events")
			return true
		}))
		server.withLogin(user, "secret").sendPost(appendPath, "v").requireOK()
	}
}

func TestReplacedPasswordGainsNoRightFromTheConfirmedCatalog(t *testing.T) {
	cluster, server := startSecuredServer(t)
	cluster.confirmCatalog.Store(new(func() bool {
		cluster.PutUser("reader", "replaced")
		cluster.AddACL("reader", auth.Admin, "")
		return true
	}))
	socket, _ := net.Pipe()
	ctx := attachConnection(t.Context(), &connection{Conn: socket, server: server.Server})
	request := httptest.NewRequestWithContext(ctx, http.MethodGet, "/", nil)
	request.SetBasicAuth("reader", "secret")
	_, _, failure := server.authorizeRequest(request, operatorAccess)
	require.NotNil(t, failure)
	require.Equal(t, errUnauthenticated, failure.kind)
}
